package home

import (
	"context"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/state"
)

// countOrphans returns how many spared values a batch of a dry run would take by leaving their devices with no point. It leaves out
// those that countSpared has.
func (e *erasure) countOrphans(ctx context.Context, batch *state.Delete) (int64, error) {
	kin, picked := e.state.SparingKin(batch.Series), map[uint32]bool{}
	for _, id := range batch.Series {
		picked[id] = true
	}
	lives := map[series.Device]bool{}
	ids := func(counts func(state.Numbered) bool) (some []uint32) {
		for _, one := range kin {
			if !lives[one.Series.Device] && counts(one) {
				some = append(some, one.ID)
			}
		}
		return some
	}
	isPicked := func(one state.Numbered) bool { return picked[one.ID] }
	stays := []Selection{{IDs: ids(func(one state.Numbered) bool { return !isPicked(one) }), First: math.MinInt64, Last: math.MaxInt64}}
	if batch.Last < math.MaxInt64 {
		stays = append(stays, Selection{IDs: ids(isPicked), First: batch.Last + 1, Last: math.MaxInt64})
	}
	if batch.First > math.MinInt64 {
		stays = append(stays, Selection{IDs: ids(isPicked), First: math.MinInt64, Last: batch.First - 1})
	}
	for i := range stays {
		if err := e.findLiving(ctx, batch.Checked, &stays[i], lives); err != nil {
			return 0, err
		}
	}
	forever := e.heldForever()
	goes := func(one state.Numbered) bool { return !slices.Contains(forever, series.Field(one.Series.Name)) }
	all := Selection{IDs: ids(goes), First: math.MinInt64, Last: math.MaxInt64}
	if len(all.IDs) == 0 {
		return 0, nil
	}
	orphans, err := e.svc.countSpared(ctx, e.group, batch.Checked, all)
	named := Selection{IDs: ids(func(one state.Numbered) bool { return goes(one) && isPicked(one) }), First: batch.First, Last: batch.Last}
	if err != nil || len(named.IDs) == 0 || e.req.Narrowing != nil {
		return orphans, err
	}
	counted, err := e.svc.countSpared(ctx, e.group, batch.Checked, named)
	return max(0, orphans-counted), err
}

// findLiving notes the devices that have a point in a selection. It asks the holders only where no run's end shows that.
func (e *erasure) findLiving(ctx context.Context, index uint64, sel *Selection, lives map[series.Device]bool) error {
	if len(sel.IDs) == 0 {
		return nil
	}
	reading, err := e.svc.Read(ctx, e.group, index, sel)
	if err != nil {
		return err
	}
	for _, v := range reading.Views {
		showsAnEnd := func(run Run) bool {
			return slices.ContainsFunc([]int64{run.First, run.Last}, func(t int64) bool {
				return max(v.First, sel.First) <= t && t <= sel.Last && !v.Hidden.In(run.File.ID).Cover(t, t)
			})
		}
		if len(v.T) > 0 || slices.ContainsFunc(v.Runs, showsAnEnd) {
			lives[v.Series.Device] = true
		}
	}
	doubtful := slices.DeleteFunc(reading.Views, func(v View) bool { return lives[v.Series.Device] })
	counts, err := e.svc.countSealed(ctx, doubtful, sel.Last)
	for i, points := range counts {
		if points > 0 {
			lives[doubtful[i].Series.Device] = true
		}
	}
	return err
}
