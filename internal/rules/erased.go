package rules

import (
	"context"
	"slices"

	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/leaders"
)

// A statistic that was erased is not left out while the next rule has a result for its time, since that must follow the erasure.
// Where it has none, as when a device was deleted and only its raw points are back, leaving out still keeps it from storing a part.

// withoutErased takes such statistics out of those that the rule is about to leave out. It comes after they were found missing,
// so it knows of each erasure that took one.
func (r *round) withoutErased(ctx context.Context, lost []retention.Lost) ([]retention.Lost, error) {
	next := r.nextRules()
	if len(lost) == 0 || len(next) == 0 || !r.spec.IsCurrent() {
		return lost, nil
	}
	missing, within := map[series.Series]retention.Spans{}, rule.Span{}
	var names []series.Series
	for _, l := range lost {
		if missing[l.Series] == nil {
			names = append(names, l.Series)
		}
		last, _ := l.Spans.End()
		missing[l.Series], within = missing[l.Series].Union(l.Spans), within.Join(rule.Including(l.Spans[0].First, last))
	}
	records, err := r.Leaders.ReadLost(ctx, nil, leaders.LostRequest{Exact: names, First: within.From, Last: within.To - 1})
	if err != nil {
		return nil, err
	}
	var (
		probes  []probe
		windows []retention.Lost // of each probe, in the series that its result rests on
	)
	for _, record := range records {
		own := missing[record.Series]
		erased := own.Less(own.Less(record.Erased))
		for _, store := range next {
			for _, window := range windowsMeeting(erased, store.Every) {
				for _, f := range store.Functions {
					if name := record.Series.Name + "_" + f; len(name) <= series.MaxNameBytes {
						probes = append(probes, probe{series.Series{Name: name, Device: movedTo(store.Into, record.Series.Device)}, window.First})
						windows = append(windows, retention.Lost{Series: record.Series, Spans: erased.Within(window.First, window.Last)})
					}
				}
			}
		}
	}
	results, err := r.nearest(ctx, access.Unlimited, probes, chart.First)
	if err != nil {
		return nil, err
	}
	for i, p := range results {
		if w := windows[i]; p != nil && p.T == probes[i].t {
			missing[w.Series] = missing[w.Series].Less(w.Spans)
		}
	}
	var left []retention.Lost
	for _, name := range names {
		if len(missing[name]) > 0 {
			left = append(left, retention.Lost{Series: name, Spans: missing[name]})
		}
	}
	return left, nil
}

// noteErased comes before some results replace the stored ones. It records the statistics that go, if a rule may read them.
func (r *round) noteErased(ctx context.Context, results []result, stored map[series.Series][]chart.Point) error {
	if len(results) == 0 || r.Store == nil || len(r.nextRules()) == 0 {
		return nil
	}
	var records []retention.Lost
	for _, res := range results {
		var gone []int64
		for _, p := range stored[res.series] {
			if len(pointsIn(res.points, rule.Including(p.T, p.T))) == 0 {
				gone = append(gone, p.T)
			}
		}
		if len(gone) > 0 {
			records = append(records, retention.Lost{Series: res.series, Erased: retention.SpansOf(gone)})
		}
	}
	return r.lose(ctx, records)
}

// nextRules returns the definitions that may read the rule's statistics. One that is deleted or stopped may yet go on.
func (r *round) nextRules() (all []*rule.Store) {
	for _, p := range r.catalog.Load().programs {
		if p.Store != nil && p.Store.Measurement == r.Store.Into {
			all = append(all, p.Store)
		}
	}
	return all
}

// windowsMeeting returns the windows of some length that meet some spans.
func windowsMeeting(spans retention.Spans, every int64) (all []retention.Span) {
	windows := chart.Windows{Every: every}
	for _, span := range spans {
		for t := span.First; ; t++ {
			first, last := windows.Of(t)
			if all, t = append(all, retention.Span{First: first, Last: last}), last; t >= span.Last {
				break
			}
		}
	}
	return slices.Compact(all)
}
