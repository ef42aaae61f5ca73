package rules

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/leaders"
	"github.com/shardline/shardline/internal/storage/state"
)

// A backup has no watches. But an alert that was open then has an episode with no end, so a group begins with those alerts.
// Its first round judges them like any that are open, before anyone hears of them, and before history can end their episodes.

func (r *round) mustRecall() bool { return r.Alert != nil && r.spec.IsCurrent() && !r.watch.Recalled }

// recallAlerts adds them to the round's holdings.
func (r *round) recallAlerts(ctx context.Context) error {
	if !r.mustRecall() {
		if r.recallRestored(ctx) != nil { // their marks stay for the next round, and other alerts go on
			r.watch.Silences = nil
		}
		return nil
	}
	checked, known := r.group.State.Stats().Applied, r.group.State.KnownDevices(r.Name)
	for _, h := range r.watch.Holdings {
		delete(known, h.Device)
	}
	return r.recall(ctx, checked, known)
}

// recallRestored is for the silences whose episodes a partial restore has brought, where no point is left that could open them.
func (r *round) recallRestored(ctx context.Context) error {
	if len(r.watch.Silences) == 0 || !r.spec.IsCurrent() {
		return nil
	}
	checked, dead := r.group.State.Stats().Applied, map[series.Device]bool{}
	for _, m := range r.watch.Silences {
		if r.hasNoPoints(m.Device) {
			dead[m.Device] = true
		}
	}
	for _, h := range r.watch.Holdings {
		delete(dead, h.Device)
	}
	if len(dead) == 0 {
		return nil
	}
	known := r.group.State.KnownDevices(r.Name)
	maps.DeleteFunc(known, func(device series.Device, names []string) bool {
		return !dead[device] || len(names) == 0 && !r.group.State.HasLostFrom(r.Name, device, math.MinInt64)
	})
	return r.recall(ctx, checked, known)
}

// recall is for some devices that the group had at an index. Each has the names of its series that have left the group's index.
func (r *round) recall(ctx context.Context, checked uint64, known map[series.Device][]string) error {
	if r.recalled == nil {
		r.recalled = map[series.Device]bool{}
	}
	for devices := range slices.Chunk(slices.Sorted(maps.Keys(known)), batchSeries) {
		open, err := r.unendedOn(ctx, devices)
		if err != nil {
			return err
		}
		var gone []rule.Given // their series enter the index, so that a delete finds them
		for _, h := range open {
			if r.recalled[h.Device] = true; len(known[h.Device]) > 0 {
				gone = append(gone, rule.Given{Device: h.Device, Names: slices.Sorted(slices.Values(known[h.Device]))})
			}
		}
		if len(gone) > 0 {
			if err := r.group.Commit(ctx, &state.HandOver{Checked: checked, Name: r.Name, Devices: gone, ID: r.spec.ID}); err != nil {
				return err
			}
		}
		r.watch.Holdings = append(r.watch.Holdings, open...)
		r.noteSilent(open)
	}
	return nil
}

// unendedOn returns an alert for each of some devices whose last stored episode has no end.
func (r *round) unendedOn(ctx context.Context, devices []series.Device) (open []rule.Holding, _ error) {
	if err := r.alerting.Acquire(ctx, r.Runtime); err != nil {
		return nil, err
	}
	defer r.alerting.Release()
	ctx, cancel := r.Runtime.WithTimeout(ctx, 2*callLimit)
	defer cancel()
	results := make([]result, len(devices))
	for i, device := range devices {
		results[i] = result{series: episodesOf(r.Name, device), source: job{device: device}}
	}
	results = r.own(results)
	probes := make([]probe, len(results))
	for i, res := range results {
		probes[i] = probe{res.series, math.MaxInt64}
	}
	lasts, err := r.nearest(ctx, access.Unlimited, probes, chart.Last)
	if err == nil {
		err = r.addExpiredStarts(ctx, results, lasts)
	}
	for i, last := range lasts {
		if last != nil && last.V == 1 {
			open = append(open, rule.Holding{Device: results[i].source.device, Since: last.T, Open: true, Stale: true})
		}
	}
	return open, err
}

// addExpiredStarts gives the results that have no last point the one that has expired. A later end may have been too old to store, so
// that only counts where the round can judge the condition.
func (r *round) addExpiredStarts(ctx context.Context, results []result, lasts []*chart.Point) error {
	var names []series.Series
	for i, res := range results {
		isUnknown := false
		if r.patient != nil {
			_, isUnknown = r.unknownUntil(res.source.device, math.MinInt64)
		}
		if lasts[i] == nil && !isUnknown {
			names = append(names, res.series)
		}
	}
	expired, err := r.lastExpired(ctx, names)
	for i, res := range results {
		lasts[i] = cmp.Or(lasts[i], expired[res.series])
	}
	return err
}

// lastExpired returns the spared or recorded values of some series of episodes.
func (r *round) lastExpired(ctx context.Context, names []series.Series) (map[series.Series]*chart.Point, error) {
	lasts := map[series.Series]*chart.Point{}
	if len(names) == 0 {
		return lasts, nil
	}
	pick := leaders.SparedRequest{Selectors: []string{"{" + series.NameLabel + "=" + series.Quote(r.Name) + "}"}, First: math.MinInt64, Last: math.MaxInt64}
	for _, name := range names {
		pick.Devices = append(pick.Devices, name.Device)
	}
	slices.Sort(pick.Devices)
	values, err := r.Leaders.ListSpared(ctx, pick)
	if err != nil {
		return nil, err
	}
	// A spared value may enter the record meanwhile, so that is read second.
	records, err := r.Leaders.ReadLost(ctx, nil, leaders.LostRequest{Exact: names, First: math.MinInt64, Last: math.MaxInt64})
	for _, lost := range records {
		if lost.Value != nil {
			values = append(values, retention.Spared{Series: lost.Series, Value: *lost.Value})
		}
	}
	for _, v := range values {
		if last := lasts[v.Series]; last == nil || last.T < v.Value.T {
			lasts[v.Series] = &chart.Point{T: v.Value.T, V: v.Value.V}
		}
	}
	return lasts, err
}
