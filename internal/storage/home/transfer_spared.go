package home

import (
	"context"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/storage/regroup"
	"github.com/shardline/shardline/internal/storage/state"
)

// A copy spares the latest of three: what its giver spares, the points that the taker refuses as too old, and those
// that it took and has expired since. It sees to the last as for any series.

// sparedSince returns the spared values of some leavers at an index, unless the pass of an earlier one has brought them.
func (r *replica) sparedSince(ctx context.Context, leaving []state.Leaving, since, index uint64) ([]retention.Spared, error) {
	sel := &Selection{First: math.MinInt64, Last: math.MaxInt64, NamesOnly: true, Spared: true}
	erased := map[uint32]bool{}
	for _, one := range leaving {
		sel.IDs, erased[one.ID] = append(sel.IDs, one.ID), len(one.Erased) > 0
	}
	reading, err := r.svc.Read(ctx, r.group, index, sel)
	if err != nil {
		return nil, err
	}
	err = r.svc.findSpared(ctx, r.group, index, reading.Views, func(expired *View, _ int64) bool {
		return since == 0 || erased[expired.ID] || len(expired.T) > 0 || len(r.state.NewerRuns(slices.Clone(expired.Runs), since)) > 0
	})
	var all []retention.Spared
	for _, v := range reading.Views {
		if v.Expired != nil {
			all = retention.AppendSpared(all, v.Series, v.Expired.Values)
		}
	}
	return all, err
}

// lostSince returns the records of lost spans of some leavers at an index, but for the expired points that the pass of an
// earlier one has brought. The first page also has those of the series that have left the index.
func (r *replica) lostSince(ctx context.Context, req *regroup.ChangesRequest, leaving []state.Leaving, index uint64) ([]retention.Lost, error) {
	if r.state.MayHaveUnrecordedLosses() {
		if err := r.keepLosses(ctx); err != nil {
			return nil, err
		}
	}
	ids := make([]uint32, len(leaving))
	for i, one := range leaving {
		ids[i] = one.ID
	}
	losses, err := r.state.LossesOf(index, ids, math.MinInt64, math.MaxInt64)
	if err != nil {
		return nil, err
	}
	for i := range losses {
		if l := &losses[i]; req.Since != 0 && len(leaving[i].Erased) == 0 && !r.state.MayHaveGained(l, req.Since) {
			l.Unread = nil
		}
	}
	if err := r.svc.findLost(ctx, r.group, index, losses, false); err != nil || req.Index != 0 {
		return recordsOf(losses), err
	}
	return append(recordsOf(losses), r.state.ForgottenLeavers(req.Before, req.After, req.Taker, req.Since)...), nil
}

// offer gives some copies the values that are later than their own.
func (c *copies) offer(ctx context.Context, entry *state.Bestow) error {
	if !c.svc.Control.Topology().Has(cluster.Version7) {
		return nil
	}
	entry.By, entry.Checked = state.CopyWriter(c.index), c.state.Stats().Applied
	return c.bestow(ctx, entry)
}
