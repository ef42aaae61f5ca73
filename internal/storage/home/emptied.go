package home

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/state"
)

// storePatience is how long a write waits for an offload store to tell a type.
const storePatience = 250 * time.Millisecond

type counter func(ctx context.Context, views []View, last int64) ([]int64, error)

// findEmptied returns the floats among some series that have no sealed point outside some spans, or nil if there are none.
func (r *replica) findEmptied(ctx context.Context, ids []uint32, spans []state.Replaced, count counter) (*state.Emptied, error) {
	if len(ids) == 0 {
		return nil, nil
	}
	census, err := r.state.TakeCensus(slices.Compact(slices.Sorted(slices.Values(ids))), spans)
	if err != nil {
		return nil, cluster.Errorf(cluster.Unavailable, "%v", err) // a write has no snapshot that could expire
	}
	points, err := count(ctx, census.Hollow, math.MaxInt64)
	if err != nil {
		return nil, err
	}
	if entry := census.Finish(points); len(entry.Series) > 0 {
		return entry, nil
	}
	return nil, nil
}

// retypeEmptied comes before integers are logged for some series.
func (r *replica) retypeEmptied(ctx context.Context, ids []uint32) error {
	entry, err := r.findEmptied(ctx, ids, nil, r.countPromptly)
	if entry != nil {
		_, _, err = r.propose(ctx, entry, nil)
	}
	return err
}

var errTypeNeedsStore = cluster.Errorf(cluster.Overloaded, "the offload store has yet to show whether a series that gets integers has any float left: send them again, or as floats")

// countPromptly is countSealed for a live write, which shares its part, its bundle and its lane with others.
// A count that takes too long goes on, to fill the cache for the write's repeat, and no other begins meanwhile.
func (r *replica) countPromptly(ctx context.Context, views []View, last int64) ([]int64, error) {
	s := r.svc
	if !slices.ContainsFunc(views, func(v View) bool { return v.Runs[0].File.Offloaded() }) {
		return s.countSealed(ctx, views, last)
	}
	if r.overdueCounts.Load() > 0 {
		return nil, errTypeNeedsStore
	}
	var (
		points []int64
		err    error
		done   = make(chan struct{})
	)
	s.Runtime.Go(func() {
		defer close(done)
		ctx, cancel := s.Runtime.WithTimeout(context.Background(), 3*stepTimeout)
		defer cancel()
		points, err = s.countSealed(ctx, views, last)
	})
	if s.Runtime.Wait(ctx, done, storePatience) != nil {
		r.overdueCounts.Add(1)
		s.Runtime.Go(func() {
			_ = s.Runtime.Wait(context.Background(), done, sched.Forever) // the count has a deadline
			r.overdueCounts.Add(-1)
		})
		return nil, errTypeNeedsStore
	}
	if err != nil {
		return nil, cluster.Errorf(cluster.Overloaded, "%v: %v", errTypeNeedsStore, err)
	}
	return points, nil
}
