// Package regroup is the control leader's part in placing devices by a label. It weighs them, has package placement
// choose better homes, and takes the groups through the rounds that transfer them. Package state says why that is safe.
package regroup

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/replication/control"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/replication/route"
	"github.com/shardline/shardline/internal/storage/leaders"
)

const (
	// lookEvery bounds how long a new control leader leaves the devices of its predecessor's round halted.
	lookEvery = 500 * time.Millisecond
	// Devices are weighed every weighEvery, or once weighRest for each of them has passed if that is later. A group counts as a hundred.
	weighEvery, weighRest = 5 * time.Second, 200 * time.Microsecond
	mostBackoff           = 5 * time.Minute
	callTimeout           = 10 * time.Second
	callWidth             = 64
)

// Regrouper begins rounds while its node leads the control group, and finishes them whoever leads it.
type Regrouper struct {
	Runtime sched.Runtime
	Net     rpc.Network
	Control *control.Client
	Leaders *leaders.Client
	Log     *slog.Logger
	Leading func() bool
	// LeastBytes is the size of a group below which no device moves to even out the disks.
	LeastBytes int64

	groups     int    // at the last weighing
	width      int    // of the next round of a change of label
	version    uint64 // of the topology at the last step of one
	drift      drift
	running    atomic.Uint64      // the Runner of its round, or zero
	haltsUntil atomic.Int64       // a time.Duration by which that must get further, or zero while it halts nothing
	gaveAt     []time.Duration    // for each group of its latest rounds
	passed     [][]cluster.Region // the maps since the last that was in balance
}

// Run returns when ctx ends.
func (r *Regrouper) Run(ctx context.Context) {
	runningMethod.Handle(r.Net, r.serveRunning)
	var (
		dueAt, backoff time.Duration
		label          string
	)
	for ctx.Err() == nil {
		t, changed := r.Control.Watch()
		if t.Cells == nil {
			_ = r.Runtime.Wait(ctx, changed, time.Hour)
			continue
		}
		if label != t.Cells.PlaceBy {
			label, dueAt, backoff = t.Cells.PlaceBy, 0, 0
		}
		if !r.Leading() || t.Cells.Round == 0 && r.Runtime.Now() < dueAt {
			_ = sched.Sleep(ctx, r.Runtime, sched.Beat(r.Runtime, lookEvery))
			continue
		}
		rest, err := r.step(ctx, t)
		if backoff = min(max(2*backoff, time.Second), mostBackoff); err == nil {
			backoff = 0
		} else if ctx.Err() == nil {
			r.Log.Warn("devices could not be placed, and that will be tried again", "error", err)
			_ = sched.Sleep(ctx, r.Runtime, lookEvery)
		}
		dueAt = r.Runtime.Now() + max(rest, backoff)
	}
}

// step returns how long to rest after it.
func (r *Regrouper) step(ctx context.Context, t *cluster.Topology) (rest time.Duration, _ error) {
	cells := t.Cells
	switch growing := r.groups != len(t.Groups); {
	case cells.Round != 0:
		return 0, r.endOrphan(ctx, t)
	case cells.Placement != nil && cells.Placement.Waiting > 0:
		return r.gather(ctx, t)
	case !t.Gathering() && cells.Placement.Map.ByHash():
		return weighEvery, r.noteFailure(ctx, t, "")
	case growing || t.Splitting || t.Restore.Unfinished && (t.Gathering() || cells.KeptFor == t.Restore.Run):
		r.groups = len(t.Groups)
		return weighEvery, nil
	}
	chunks, w, err := r.weigh(ctx, t)
	rest = max(weighEvery, weighRest*time.Duration(w.devices+100*int64(len(t.Groups))))
	switch {
	case err != nil:
		return rest, nil // a group without a leader shows elsewhere
	case t.Gathering():
		if placement.RoomToGather(chunks) {
			return 0, r.beginGathering(ctx, t, chunks)
		}
		return rest, r.noteFailure(ctx, t, "a group needs memory for its old series and its new ones at once: raise --memory or add nodes")
	}
	plan := placement.Regroup(t, chunks, float64(r.LeastBytes), r.drift.steady(r.Runtime.Now(), chunks, w.unfinished))
	if len(plan.Transfers) == 0 {
		r.passed = nil
	} else if r.leadsOn(cells.Placement.Map.Regions, plan.Placement.Map.Regions) {
		return rest / 4, r.transfer(ctx, t, plan)
	}
	return rest, r.noteFailure(ctx, t, "")
}

// leadsOn reports whether a change of the map is no step back. A device's weight is an estimate that depends on
// the others of its group, so it could go to and fro for ever.
func (r *Regrouper) leadsOn(from, to []cluster.Region) bool {
	const remembered = 64
	has := func(regions []cluster.Region) bool {
		return slices.ContainsFunc(r.passed, func(old []cluster.Region) bool { return slices.Equal(old, regions) })
	}
	if !has(from) {
		r.passed = append(r.passed[max(0, len(r.passed)-remembered):], from)
	}
	return !has(to)
}

func (r *Regrouper) noteFailure(ctx context.Context, t *cluster.Topology, why string) error {
	if t.Cells.Failure == why {
		return nil
	}
	return r.edit(ctx, func(next *cluster.Topology) {
		if next.Version == t.Version+1 {
			next.Cells.Failure = why
		}
	})
}

// totals are those of all groups' Weights.
type totals struct{ devices, unfinished int64 }

func (r *Regrouper) weigh(ctx context.Context, t *cluster.Topology) (chunks [][]placement.Chunk, _ totals, _ error) {
	ctx, cancel := r.Runtime.WithTimeout(ctx, callTimeout)
	defer cancel()
	chunks = make([][]placement.Chunk, len(t.Groups))
	var count, unfinished atomic.Int64
	err := sched.Each(r.Runtime, len(chunks), callWidth, func(g int) error {
		group := cluster.GroupID(g)
		weights, err := route.Call(ctx, r.Control.Router(), group, WeighMethod, &WeighRequest{group, t.Cells.PlaceBy})
		if err != nil {
			return err
		}
		count.Add(int64(weights.Devices))
		unfinished.Add(weights.UnfinishedBytes)
		for _, w := range weights.List {
			load := placement.Load{placement.Index: w.Index, placement.Reads: w.Reads, placement.Bytes: w.Bytes}
			chunks[g] = append(chunks[g], placement.Chunk{First: w.First, Last: w.Last, Group: group, Load: load})
		}
		return nil
	})
	return chunks, totals{count.Load(), unfinished.Load()}, err
}

func (r *Regrouper) beginGathering(ctx context.Context, t *cluster.Topology, chunks [][]placement.Chunk) error {
	if _, err := r.settle(ctx, t.GroupIDs()[1:]); err != nil { // or a group with a long log would refuse the first generation
		return err
	}
	r.Log.Info("placing the devices by a label", "label", t.Cells.PlaceBy)
	return r.edit(ctx, func(next *cluster.Topology) {
		if samePlacing(t, next) && len(next.Groups) == len(t.Groups) {
			placement.FormCells(next)
			placement.BeginGathering(next, placement.DrawMap(next, chunks))
		}
	})
}

func (r *Regrouper) edit(ctx context.Context, change func(next *cluster.Topology)) error {
	ctx, cancel := r.Runtime.WithTimeout(ctx, callTimeout)
	defer cancel()
	return r.Control.Edit(ctx, func(next *cluster.Topology) error {
		if next.Cells != nil {
			change(next)
		}
		return nil
	})
}
