package gateway

import (
	"context"
	"fmt"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/scatter"
	"github.com/shardline/shardline/internal/query/wire"
)

// A gateway can keep label lists only by calling every group. In a large cluster that is hundreds of
// connections for each gateway, so a few nodes, the scouts, keep the lists for all, and each query asks one.
// The scouts are the replicas of the first few groups: these lie in different failure domains, and are
// replaced when they die.
const (
	// mostNodesUnscouted is the largest cluster in which each gateway keeps lists of its own.
	mostNodesUnscouted = 64
	nodesPerScoutGroup = 512
)

// scouting is the round that asks a scout.
type scouting struct {
	req      wire.ScoutRequest
	selected []bool
}

// askScout returns nil if no scout answers in half of the query's time.
func (q *query) askScout(ctx context.Context, req wire.ScoutRequest) []bool {
	ctx, cancel := q.gw.rt.WithTimeout(ctx, q.timeout()/2)
	defer cancel()
	groups := min(1+len(q.topo.Nodes)/nodesPerScoutGroup, len(q.topo.Groups))
	scouts, s := q.topo.Groups[int(q.gw.cfg.Net.Self())%groups].Replicas, &scouting{req: req}
	_ = q.runRound(ctx, s, []scatter.Task{{Sites: scatter.AnyOf(scouts), Work: resolveWork}})
	return s.selected
}

func (s *scouting) request([]int32) (string, []byte) {
	body, _ := s.req.MarshalMsg(nil) // generated code fails only on types that these messages lack
	return wire.ScoutMethod, body
}

func (s *scouting) accept(_ int32, data []byte) error {
	if len(data) != len(s.req.Labeled) {
		return fmt.Errorf("a scout spoke of %d groups, want %d", len(data), len(s.req.Labeled))
	}
	for _, may := range data {
		s.selected = append(s.selected, may != 0)
	}
	return nil
}

func (*scouting) withdraw(int32) bool { return true }

// selectGroups says which groups may have series that the selectors match, and whether this node should
// refresh its lists.
func (q *query) selectGroups(ctx context.Context, selectors []string) (selected []bool, stale bool) {
	labeled, wanted := q.gw.cfg.Control.Labeled(), q.gw.labels.Needs(selectors)
	switch {
	case len(selectors) == 0:
		return make([]bool, len(q.cut)), false
	case wanted == nil || labeled == nil:
	case len(q.topo.Nodes) <= mostNodesUnscouted:
		selected, lacking := q.gw.labels.Match(wanted, labeled)
		return selected, lacking > 0
	default:
		selected = q.askScout(ctx, wire.ScoutRequest{Selectors: selectors, Labeled: labeled})
		if selected != nil {
			return selected, false
		}
	}
	return slices.Repeat([]bool{true}, len(q.cut)), false
}

// refreshFrom refreshes the lists from the replicas that the query has just used, as their connections are open.
func (q *query) refreshFrom(asks []wire.GroupAsk, tasks []scatter.Task) {
	used := make([][]cluster.NodeID, len(q.cut))
	for i, ask := range asks {
		used[ask.Group] = []cluster.NodeID{tasks[i].Last}
	}
	q.gw.labels.Refresh(q.gw.cfg.Control.Labeled(), func(g int) []cluster.NodeID { return used[g] })
}
