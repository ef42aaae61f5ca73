package regroup

import (
	"context"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/replication/route"
	"github.com/shardline/shardline/internal/storage/space"
)

const (
	// mostGivers is how many groups give up their former devices at once. Each group may take from all of them.
	mostGivers = 4
	// takenTwice allows for the merges of a taker's new slices, whose inputs stay for a while.
	takenTwice   = 2
	diskPatience = 500 * time.Millisecond
)

// gather runs the next round of a change of label, with as many givers as the disks can take the points of a second time.
func (r *Regrouper) gather(ctx context.Context, t *cluster.Topology) (rest time.Duration, _ error) {
	spare, waiting, givers := r.spareBytes(ctx, t), t.Cells.Placement.Waiting, 0
	for ; givers < min(waiting, mostGivers); givers++ {
		bytes, err := r.bytesOf(ctx, t, cluster.GroupID(waiting-1-givers))
		if err != nil {
			return 0, err
		}
		if spare -= takenTwice * bytes; spare < 0 {
			break
		}
	}
	if givers == 0 {
		return weighEvery, r.noteFailure(ctx, t, "the disks lack the space to copy another group's points: if that lasts, free some or add nodes")
	}
	return 0, r.transfer(ctx, t, placement.NextGathering(t, givers))
}

// bytesOf returns the size of one copy of a group's slices that are on disks.
func (r *Regrouper) bytesOf(ctx context.Context, t *cluster.Topology, group cluster.GroupID) (bytes float64, _ error) {
	ctx, cancel := r.Runtime.WithTimeout(ctx, callTimeout)
	defer cancel()
	weights, err := route.Call(ctx, r.Control.Router(), group, WeighMethod, &WeighRequest{group, t.Cells.PlaceBy})
	if err != nil {
		return 0, err
	}
	for _, w := range weights.List {
		bytes += w.Bytes
	}
	return bytes, nil
}

// spareBytes returns the size of the slices that the cluster could take with all their copies, if each disk were like the median.
func (r *Regrouper) spareBytes(ctx context.Context, t *cluster.Topology) float64 {
	nodes := slices.DeleteFunc(slices.Clone(t.Nodes), func(n cluster.Node) bool { return n.State != cluster.Active || n.VoterOnly })
	spare := make([]int64, len(nodes))
	_ = sched.Each(r.Runtime, len(nodes), callWidth, func(i int) error { // the others stand for one that is silent
		ctx, cancel := r.Runtime.WithTimeout(ctx, diskPatience)
		defer cancel()
		report, err := space.AskMethod.Call(ctx, r.Control.Router().Network(), nodes[i].ID, &rpc.Empty{})
		if spare[i] = -1; err == nil {
			spare[i] = max(0, report.Spare)
		}
		return err
	})
	if spare = slices.DeleteFunc(spare, func(bytes int64) bool { return bytes < 0 }); len(spare) == 0 {
		return 0
	}
	slices.Sort(spare)
	return float64(spare[(len(spare)-1)/2]) * float64(len(nodes)) / float64(min(len(nodes), cluster.Copies))
}
