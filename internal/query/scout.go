package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
)

//go:generate go tool msgp -file scout.go -o scout_gen.go -io=false -tests=false -unexported
//msgp:tuple scoutRequest
//msgp:ignore scouting

// A gateway can keep label lists only by calling every group. In a large cluster that is hundreds of
// connections for each gateway, so a few nodes, the scouts, keep the lists for all, and each query asks one.
// The scouts are the replicas of the first few groups: these lie in different failure domains, and are
// replaced when they die.
const (
	scoutMethod = "query.Scout" // scoutRequest; the one result has a byte for each group, 1 if it may match

	// mostNodesUnscouted is the largest cluster in which each gateway keeps lists of its own.
	mostNodesUnscouted = 64
	nodesPerScoutGroup = 512
	scoutWidth         = 32
	// A group without a fresh list may match. A scout stops waiting for lists after scoutPatience, but not while
	// it lacks more than fewStale: when it is slow the cluster is busy, and least able to have all groups asked.
	scoutPatience = 50 * time.Millisecond
	fewStale      = 16
)

type scoutRequest struct {
	Selectors []string
	Labeled   cluster.Cut // the gateway's, as the scout may not have seen the query's cut
}

// scouting is the round that asks a scout.
type scouting struct {
	req      scoutRequest
	selected []bool
}

// askScout returns nil if no scout answers in half of the query's time.
func (q *query) askScout(ctx context.Context, req scoutRequest) []bool {
	ctx, cancel := q.rt.WithTimeout(ctx, q.timeout()/2)
	defer cancel()
	groups := min(1+len(q.topo.Nodes)/nodesPerScoutGroup, len(q.topo.Groups))
	scouts, s := q.topo.Groups[int(q.cfg.Net.Self())%groups].Replicas, &scouting{req: req}
	_ = q.runRound(ctx, s, []task{{sites: &sites{nodes: scouts, near: len(scouts)}, work: resolveWork}})
	return s.selected
}

func (s *scouting) request([]int32) (string, []byte) {
	body, _ := s.req.MarshalMsg(nil) // generated code fails only on types that these messages lack
	return scoutMethod, body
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

func (e *Engine) serveScout(ctx context.Context, data []byte) (*reply, error) {
	var req scoutRequest
	if _, err := req.UnmarshalMsg(data); err != nil {
		return nil, fmt.Errorf("decode %s: %w", scoutMethod, err)
	}
	topo := e.cfg.Control.Topology()
	if len(req.Labeled) != len(topo.Groups) {
		return nil, fmt.Errorf("decode %s: it has %d groups, want %d", scoutMethod, len(req.Labeled), len(topo.Groups))
	}
	wanted := e.needsOfAll(req.Selectors)
	selected, stale := e.labels.match(wanted, req.Labeled)
	if stale > 0 {
		done, began := e.refreshLabels(req.Labeled, scoutWidth, func(g int) []cluster.NodeID { return e.byHealth(topo.Groups[g].Replicas) })
		for done != nil && (stale > fewStale || e.rt.Now()-began < scoutPatience) {
			if !errors.Is(e.rt.Wait(ctx, done, scoutPatience), sched.ErrTimeout) {
				done = nil
			}
			selected, stale = e.labels.match(wanted, req.Labeled)
		}
	}
	answer := make([]byte, len(selected))
	for g, may := range selected {
		if may {
			answer[g] = 1
		}
	}
	return &reply{results: []result{{data: answer}}}, nil
}

// byHealth returns the nodes with the healthiest first.
func (e *Engine) byHealth(nodes []cluster.NodeID) []cluster.NodeID {
	rank := func(id cluster.NodeID) health {
		h, _ := e.peers.assess(id)
		if e.cfg.Silent != nil && e.cfg.Silent(id) {
			return max(h, shunned)
		}
		return h
	}
	return slices.SortedStableFunc(slices.Values(nodes), func(a, b cluster.NodeID) int { return cmp.Compare(rank(a), rank(b)) })
}
