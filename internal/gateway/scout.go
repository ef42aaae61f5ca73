package gateway

import (
	"context"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/scatter"
	"github.com/shardline/shardline/internal/query/labels"
	"github.com/shardline/shardline/internal/query/wire"
)

// A gateway can keep label lists only by calling every group. In a large cluster that is hundreds of
// connections for each gateway, so a few nodes, the scouts, keep the lists for all, and each query asks one.
// The scouts are the replicas of the first few groups: these lie in different failure domains, and are
// replaced when they die. A gateway that is busy soon copies their lists.
const (
	nodesPerScoutGroup = 512
	// listsPerScouting is how many lists are as dear as asking a scout, which adds a round to a query.
	listsPerScouting = 64
	// scoutEvery is how often a scout that nobody asks looks for groups that have gained labels.
	scoutEvery = 5 * time.Second
)

func scoutGroups(t *cluster.Topology) int {
	return min(1+len(t.Nodes)/nodesPerScoutGroup, len(t.Groups))
}

func isScout(t *cluster.Topology, node cluster.NodeID) bool {
	return t != nil && t.IsLarge() &&
		slices.ContainsFunc(t.Groups[:scoutGroups(t)], func(g cluster.Group) bool { return slices.Contains(g.Replicas, node) })
}

// Run has a scout fetch its lists before a query waits for them, as that may take a hundred handshakes. Gateways keep to
// the scout that they are connected to, so the others' would otherwise be old just when they are needed. It ends with ctx.
func (gw *Gateway) Run(ctx context.Context) {
	var dueAt time.Duration
	for sched.Sleep(ctx, gw.rt, sched.Beat(gw.rt, time.Second)) == nil {
		if t := gw.cfg.Control.Topology(); isScout(t, gw.cfg.Net.Self()) && (gw.rt.Now() >= dueAt || gw.labels.Unlisted(len(t.Groups))) {
			dueAt = gw.rt.Now() + scoutEvery
			patience, cancel := gw.rt.WithTimeout(ctx, time.Second)
			if _, err := gw.cfg.Control.ReadCut(patience); err == nil {
				gw.labels.RefreshAsScout(gw.cfg.Control.Labeled())
			}
			cancel()
		}
	}
}

// scouting is the round that asks a scout.
type scouting struct {
	req     wire.ScoutRequest
	choices []labels.Choice
}

// scouts returns those that this node asks. A scout is among its own.
func (q *query) scouts() []cluster.NodeID {
	self, groups := q.gw.cfg.Net.Self(), q.topo.Groups[:min(scoutGroups(q.topo), len(q.cut))]
	if own := slices.IndexFunc(groups, func(g cluster.Group) bool { return slices.Contains(g.Replicas, self) }); own >= 0 {
		return groups[own].Replicas
	}
	return groups[int(self)%len(groups)].Replicas
}

// askScout returns nil if no scout answers in half of the query's time.
func (q *query) askScout(ctx context.Context, req wire.ScoutRequest) []labels.Choice {
	ctx, cancel := q.gw.rt.WithTimeout(ctx, q.timeout()/2)
	defer cancel()
	s := &scouting{req: req}
	_ = q.runRound(ctx, s, []scatter.Task{{Sites: scatter.AnyOf(q.scouts()), Work: resolveWork}})
	return s.choices
}

func (s *scouting) request([]int32) (string, []byte) {
	body, _ := s.req.MarshalMsg(nil) // generated code fails only on types that these messages lack
	return wire.ScoutMethod, body
}

func (s *scouting) accept(_ int32, data []byte) (err error) {
	s.choices, err = labels.DecodeChoices(data, len(s.req.Labeled), len(s.req.Selectors))
	return err
}

func (*scouting) withdraw(int32) bool { return true }

// selectGroups says which selectors may match in each group, and whether this node should refresh its lists from the
// replicas that the query is about to use.
func (q *query) selectGroups(ctx context.Context, selectors []string) (choices []labels.Choice, stale bool) {
	if len(selectors) == 0 {
		return make([]labels.Choice, len(q.cut)), false
	}
	gw := q.gw
	labeled, wanted := q.labeled(), labels.Needs(selectors)
	if labeled == nil || !slices.ContainsFunc(wanted, func(n labels.Need) bool { return n != nil }) {
		return slices.Repeat([]labels.Choice{labels.Every(len(selectors))}, len(q.cut)), false
	}
	choices, lacking := gw.labels.Match(wanted, q.cut, labeled)
	if lacking <= 1 || !q.topo.IsLarge() {
		return choices, lacking > 0
	}
	if gw.scoutings.Add(1)*listsPerScouting > int64(max(lacking, 4*listsPerScouting)) {
		gw.scoutings.Store(0)
		gw.labels.RefreshFromScouts(labeled, q.scouts())
	}
	if scouted := q.askScout(ctx, wire.ScoutRequest{Selectors: selectors, Labeled: labeled, Choices: true, Cut: q.cut}); scouted != nil {
		return scouted, false
	}
	return choices, false
}

// labeled is control.Client.Labeled, for the groups of the query's cut.
func (q *query) labeled() cluster.Cut {
	if all := q.gw.cfg.Control.Labeled(); len(all) >= len(q.cut) {
		return all[:len(q.cut)]
	}
	return nil
}

// refreshFrom refreshes the lists from the replicas that the query has just used, as their connections are open.
func (q *query) refreshFrom(asks []wire.GroupAsk, tasks []scatter.Task) {
	used := make([][]cluster.NodeID, len(q.cut))
	for i, ask := range asks {
		used[ask.Group] = []cluster.NodeID{tasks[i].Last}
	}
	q.gw.labels.Refresh(q.labeled(), func(g int) []cluster.NodeID { return used[g] })
}
