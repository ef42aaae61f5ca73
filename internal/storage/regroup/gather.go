package regroup

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/replication/route"
	"github.com/shardline/shardline/internal/storage/leaders"
	"github.com/shardline/shardline/internal/storage/space"
)

// A change of label moves the former devices of some groups in each round. Every group takes part in every round, and
// then stores a copy of its state, so rounds should be few. But one that fails is wasted, and its points lie on the
// disks twice until the floor has passed its end.
const (
	// A round has firstWidth groups at first, and then twice or half as many, so that it takes about roundTime.
	firstWidth, roundTime = 4, 2 * time.Minute
	// A round moves up to roundShare of all bytes. It waits until the disks, with it, hold at most surplusShare more than those.
	roundShare, surplusShare = 1.0 / 8, 1.0 / 2
	// A round's surplus is gone after surplusLasts. One that the rounds of that time cannot explain has other causes, such
	// as steady deletes, and may never go.
	surplusLasts = 2 * time.Minute
	// triflingBytes of surplus for each group hold up no round.
	triflingBytes = 256 << 10
	// takenTwice allows for the merges of a taker's new slices, whose inputs stay for a while.
	takenTwice   = 2
	diskPatience = 500 * time.Millisecond
)

// gather runs the next round of a change of label, if it is time.
func (r *Regrouper) gather(ctx context.Context, t *cluster.Topology) (rest time.Duration, _ error) {
	// A taker whose leader changes begins again. So replicas go to their cells first, for as long as they get on with it.
	moving := t.Version != r.version && slices.ContainsFunc(t.Groups, func(g cluster.Group) bool { return len(g.Leaving) > 0 })
	if r.version = t.Version; moving && placement.CellCount(t) > 0 {
		return weighEvery, nil
	}
	sizes, err := r.sizes(ctx, t)
	if err != nil {
		return 0, err
	}
	r.gaveAt = slices.DeleteFunc(r.gaveAt, func(at time.Duration) bool { return r.Runtime.Now()-at > surplusLasts })
	if float64(len(r.gaveAt)) <= 2*roundShare*float64(len(sizes)) {
		for i := range sizes {
			sizes[i].Surplus = 0
		}
	}
	r.width = cmp.Or(r.width, firstWidth)
	next := placement.ToGather(t)
	width, fits := roundWidth(sizes, next[:min(len(next), r.width)], t.Cells.Placement.Waiting, r.spareBytes(ctx, t))
	switch {
	case !fits:
		return weighEvery, r.noteFailure(ctx, t, "the disks lack the space to copy another group's points: if that lasts, free some or add nodes")
	case width == 0 && len(next) > 0:
		return weighEvery, r.noteFailure(ctx, t, "")
	}
	began := r.Runtime.Now()
	err = r.transfer(ctx, t, placement.NextGathering(t, width))
	r.gaveAt = append(r.gaveAt, slices.Repeat([]time.Duration{r.Runtime.Now()}, width)...)
	if took := r.Runtime.Now() - began; err != nil || took > 2*roundTime {
		r.width = max(1, width/2)
	} else if took < roundTime/2 {
		r.width = max(r.width, 2*width)
	}
	return 0, err
}

// roundWidth returns how many of the next groups a round may have now, and whether the disks have the space for the first.
func roundWidth(sizes []Sizes, next []cluster.GroupID, waiting int, spare float64) (width int, fits bool) {
	var all Sizes
	for _, s := range sizes {
		all = Sizes{all.Home + s.Home, all.Offloaded + s.Offloaded, all.Surplus + s.Surplus}
	}
	total, moved := all.Home+all.Offloaded, 0.0
	share, trifle := total/float64(len(sizes)), triflingBytes*float64(len(sizes))
	taken := share * float64(len(sizes)-waiting) / float64(len(sizes)) // by each group so far
	for i, group := range next {
		moved += max(share, sizes[group].Home+sizes[group].Offloaded-taken)
		if takenTwice*moved > spare {
			return i, i > 0
		}
		if all.Surplus+moved > trifle && (all.Surplus > (surplusShare-roundShare)*total || i > 0 && moved > roundShare*total) {
			return i, true
		}
	}
	return len(next), true
}

func (r *Regrouper) sizes(ctx context.Context, t *cluster.Topology) ([]Sizes, error) {
	ctx, cancel := r.Runtime.WithTimeout(ctx, callTimeout)
	defer cancel()
	sizes := make([]Sizes, len(t.Groups))
	return sizes, sched.Each(r.Runtime, len(sizes), callWidth, func(g int) error {
		group := cluster.GroupID(g)
		reply, err := route.Call(ctx, r.Control.Router(), group, SizesMethod, &leaders.Question{Group: group})
		if err == nil {
			sizes[g] = *reply
		}
		return err
	})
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
