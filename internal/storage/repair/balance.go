package repair

import (
	"context"
	"maps"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/replication/route"
)

const (
	// The disks are weighed every weighEvery, or once weighRest for each window, and six for each group, have passed if that is later.
	weighEvery, weighRest = 5 * time.Second, 5 * time.Millisecond
	weighWidth            = 32
	// settledGrowth is the change between two weighings above which a backfill is under way. It evens out by itself in part.
	settledGrowth = 0.01
)

// Weigh describes the files of a group. Those that only old snapshots need are about to go, and count as empty.
// So do offloaded slices, and the copy of its state, whose size keeps changing. Slices count without the devices that have left the group.
func (l *Leader) Weigh() *Weights {
	layout, group, s, lacking := l.Layout(), l.Group, l.State, l.Lacking.Files(l.Runtime.Now())
	bytes, striped, w := map[int64]int64{}, map[int64][cluster.Stripes]int64{}, new(Weights)
	if int(group) < len(layout.SharedBefore) {
		if window, found := s.OneSided(layout.SharedBefore[group]); found {
			w.Apart = []int64{window}
		}
	}
	staying := 1.0
	if layout.Generation() != 0 {
		_, staying = s.DeviceSizes(layout.Homes(), new(cluster.Map))
	}
	for _, f := range s.Files() {
		w.Moving = w.Moving || Misplaced(layout, f, lacking)
		size := f.Ref.Size
		if !f.Live || f.Ref.Offloaded() || f.Ref.ID.Kind() == cluster.StateFile {
			size = 0
		}
		bytes[f.Window] += size
		if stripe := layout.StripeOf(f.Ref, f.Window, f.Extent); stripe != 0 {
			of := striped[f.Window]
			of[stripe-1] += size
			striped[f.Window] = of
		}
	}
	if !w.Moving {
		w.Confining = l.confining(layout)
	}
	w.Windows = slices.Sorted(maps.Keys(bytes))
	for _, window := range w.Windows {
		w.Bytes = append(w.Bytes, int64(staying*float64(bytes[window])))
		for i := 0; i < cluster.Stripes && len(striped) > 0; i++ {
			w.Striped = append(w.Striped, int64(staying*float64(striped[window][i])))
		}
	}
	return w
}

// Balance keeps the disks even while this node leads the control group, until ctx ends. It only commits
// exceptions to the rule of placement: the groups' Movers do the rest.
func (a *Auditor) Balance(ctx context.Context) {
	cfg := a.cfg
	var before float64
	for rest := weighEvery; sched.Sleep(ctx, cfg.Runtime, rest) == nil; {
		t := cfg.Control.Topology()
		if !cfg.Host.Status(cluster.ControlGroup).Leading || len(t.Nodes) <= cluster.Copies {
			continue
		}
		shares, moving, err := weighAll(ctx, cfg, len(t.Groups))
		rest = max(weighEvery, weighRest*time.Duration(len(shares)+6*len(t.Groups)))
		if err != nil {
			continue
		}
		if spread := placement.Spread(t, shares); !slices.Equal(spread, t.SharedBefore) {
			err := commit(ctx, cfg, t, func(next *cluster.Topology) { next.SharedBefore = spread })
			cfg.Log.Info("spreading windows that may no longer share their holders", "error", err)
			continue
		}
		if placement.CellCount(t) > 0 && slices.ContainsFunc(shares, func(s placement.Share) bool { return s.Confining }) {
			err := commit(ctx, cfg, t, func(next *cluster.Topology) { placement.SendAway(next, shares) })
			cfg.Log.Info("moving windows to another cell, as a node has the whole of a series", "error", err)
			continue
		}
		if moving || t.Gathering() || t.Ended() < t.Version { // devices that are on their way count twice
			continue
		}
		var total float64
		for _, s := range shares {
			total += float64(s.Bytes)
		}
		if total <= before*(1+settledGrowth) {
			commitExceptions(ctx, cfg, t, placement.Balance(t, shares, askRooms(ctx, cfg, t)))
		}
		before = total
	}
}

func weighAll(ctx context.Context, cfg Config, groups int) (all []placement.Share, moving bool, err error) {
	ctx, cancel := cfg.Runtime.WithTimeout(ctx, weighEvery)
	defer cancel()
	shares := make([][]placement.Share, groups)
	var unsettled atomic.Bool
	err = sched.Each(cfg.Runtime, groups, weighWidth, func(g int) error {
		group := cluster.GroupID(g)
		w, err := route.Call(ctx, cfg.Control.Router(), group, WeighMethod, &Group{group})
		if err != nil {
			return err
		}
		for i := range min(len(w.Windows), len(w.Bytes)) {
			shares[g] = append(shares[g], placement.Share{
				Group: group, Window: w.Windows[i], Bytes: w.Bytes[i],
				Apart: slices.Contains(w.Apart, w.Windows[i]), Confining: slices.Contains(w.Confining, w.Windows[i]),
			})
			copy(shares[g][i].Striped[:], w.Striped[min(len(w.Striped), i*cluster.Stripes):])
		}
		if w.Moving {
			unsettled.Store(true)
		}
		return nil
	})
	return slices.Concat(shares...), unsettled.Load(), err
}

// askRooms leaves out the nodes that do not answer.
func askRooms(ctx context.Context, cfg Config, t *cluster.Topology) placement.Rooms {
	if !t.Has(cluster.Version7) {
		return nil
	}
	ctx, cancel := cfg.Runtime.WithTimeout(ctx, time.Second)
	defer cancel()
	replies := make([]*room, len(t.Nodes))
	_ = sched.Each(cfg.Runtime, len(t.Nodes), weighWidth, func(i int) error {
		if t.Nodes[i].Stores() {
			replies[i], _ = roomMethod.Call(ctx, cfg.Net, t.Nodes[i].ID, &rpc.Empty{})
		}
		return nil
	})
	rooms := placement.Rooms{}
	for i, reply := range replies {
		if reply != nil {
			rooms[t.Nodes[i].ID] = reply.Bytes
		}
	}
	return rooms
}

func commitExceptions(ctx context.Context, cfg Config, t *cluster.Topology, exceptions []cluster.Exception) {
	if len(exceptions)+len(t.Exceptions) == 0 || reflect.DeepEqual(exceptions, t.Exceptions) {
		return
	}
	err := commit(ctx, cfg, t, func(next *cluster.Topology) { next.Exceptions = exceptions })
	cfg.Log.Info("evening out the disks", "exceptions", len(exceptions), "before", len(t.Exceptions), "error", err)
}

// commit changes nothing if the topology is no longer t, which the change was planned for.
func commit(ctx context.Context, cfg Config, t *cluster.Topology, change func(next *cluster.Topology)) error {
	ctx, cancel := cfg.Runtime.WithTimeout(ctx, weighEvery)
	defer cancel()
	return cfg.Control.Edit(ctx, func(next *cluster.Topology) error {
		if next.Version == t.Version+1 {
			change(next)
		}
		return nil
	})
}
