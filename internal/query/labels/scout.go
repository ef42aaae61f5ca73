package labels

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/query/wire"
)

const (
	scoutWidth = 32
	// A group without a fresh list may match. A scout stops waiting for lists after scoutPatience, but not while
	// it lacks more than fewStale: when it is slow the cluster is busy, and least able to have all groups asked.
	scoutPatience = 50 * time.Millisecond
	fewStale      = 16
)

// serveScout says which groups may match, for a gateway that keeps no lists of its own.
func (d *Directory) serveScout(ctx context.Context, data []byte) (*wire.Reply, error) {
	var req wire.ScoutRequest
	if _, err := req.UnmarshalMsg(data); err != nil {
		return nil, fmt.Errorf("decode %s: %w", wire.ScoutMethod, err)
	}
	topo := d.cfg.Topology()
	if len(req.Labeled) != len(topo.Groups) {
		return nil, fmt.Errorf("decode %s: it has %d groups, want %d", wire.ScoutMethod, len(req.Labeled), len(topo.Groups))
	}
	wanted := d.Needs(req.Selectors)
	selected, stale := d.Match(wanted, req.Labeled)
	if stale > 0 {
		done, began := d.refreshLabels(req.Labeled, scoutWidth, func(g int) []cluster.NodeID { return d.cfg.Rank(topo.Groups[g].Replicas) })
		for done != nil && (stale > fewStale || d.cfg.Runtime.Now()-began < scoutPatience) {
			if !errors.Is(d.cfg.Runtime.Wait(ctx, done, scoutPatience), sched.ErrTimeout) {
				done = nil
			}
			selected, stale = d.Match(wanted, req.Labeled)
		}
	}
	answer := make([]byte, len(selected))
	for g, may := range selected {
		if may {
			answer[g] = 1
		}
	}
	return &wire.Reply{Results: []wire.Result{{Data: answer}}}, nil
}
