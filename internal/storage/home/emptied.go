package home

import (
	"context"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/state"
)

// findEmptied returns the floats among some series that have no sealed point outside some spans, or nil if there are none.
func (r *replica) findEmptied(ctx context.Context, ids []uint32, spans []state.Replaced) (*state.Emptied, error) {
	if len(ids) == 0 || !r.svc.Control.Topology().Has(cluster.Release61) {
		return nil, nil
	}
	census, err := r.state.TakeCensus(slices.Compact(slices.Sorted(slices.Values(ids))), spans)
	if err != nil {
		return nil, cluster.Errorf(cluster.Unavailable, "%v", err) // a write has no snapshot that could expire
	}
	points, err := r.svc.countSealed(ctx, census.Hollow, math.MaxInt64)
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
	entry, err := r.findEmptied(ctx, ids, nil)
	if entry != nil {
		_, _, err = r.propose(ctx, entry, nil)
	}
	return err
}
