package rules

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/home"
	"github.com/shardline/shardline/internal/storage/state"
)

// Release 0.7.0 kept results that have no points, and may have nothing left to show that those were lost, as
// after a restore. So when a rule first compares such results, it records their times as lost. Then it counts as Adopted.

const adoptEvery = 2 * time.Second

func (p *program) isAdopting() bool {
	return p != nil && !p.Adopted && !p.Deleted && p.spec.IsCurrent()
}

// historyStatistics is olderStatistics for times in which no delete is known.
func (r *round) historyStatistics(ctx context.Context, batch []job) error {
	return r.recordStatistics(ctx, batch, true)
}

// adoptStatistics makes final the stored statistics that have no points.
func (r *round) adoptStatistics(ctx context.Context, results []result, stored map[series.Series][]chart.Point) error {
	var lost []retention.Lost
	for i := range results {
		res := &results[i]
		if !res.adopts {
			continue
		}
		var spans retention.Spans
		changes := timesOf(r.group.State.Changes(r.Name, res.source.device)) // which may be deletes
		for _, p := range pointsIn(stored[res.series], res.source.Meet(rule.Span{From: math.MinInt64, To: r.horizon})) {
			if res.final.has(p.T) || res.sent.has(p.T) || len(pointsIn(res.points, r.wholeWindows(rule.Including(p.T, p.T)))) > 0 {
				continue
			}
			if window := r.wholeWindows(rule.Including(p.T, p.T)); slices.ContainsFunc(changes, func(s rule.Span) bool { return !s.Meet(window).Empty() }) {
				continue
			}
			if n := len(spans) - 1; n >= 0 && len(pointsIn(res.points, rule.Including(spans[n].Last, p.T))) == 0 {
				spans[n].Last = p.T
			} else {
				spans = append(spans, retention.Span{First: p.T, Last: p.T})
			}
		}
		if len(spans) > 0 {
			res.final = timesOf(slices.Concat(res.final, finalTimes(spans, r.spec.Every, 0)))
			lost = append(lost, retention.Lost{Series: series.Series{Name: res.source.names[0], Device: res.source.device}, Spans: spans})
		}
	}
	return r.lose(ctx, lost)
}

// adoptEpisodes comes before a group logs the spans of stored ones. It makes final those from before their device's first point.
func (s *Service) adoptEpisodes(ctx context.Context, w home.Watcher, req *handOverRequest) error {
	c, err := s.readCatalog(ctx)
	if err != nil {
		return err
	}
	p := c.named(req.Rule)
	if p == nil || p.spec.ID != req.ID {
		return cluster.Errorf(cluster.Overloaded, "the rule has changed meanwhile")
	}
	if logged := w.State.Watches(); !slices.ContainsFunc(logged, func(sum state.WatchSummary) bool { return sum.Spec.ID == req.ID }) {
		return cluster.Errorf(cluster.Overloaded, "group %d has yet to log the rule", w.Group)
	}
	var lost []retention.Lost
	for _, g := range req.Devices {
		if !g.Stored {
			continue
		}
		var spans retention.Spans
		for _, span := range g.Spans {
			spans = spans.Union(retention.Spans{{First: span.From, Last: span.To - 1}})
		}
		if points := w.State.WatchedExtent(p.Name, g.Device); !points.Empty() {
			spans = spans.Without(points.From, math.MaxInt64)
		}
		for _, name := range p.fields {
			if len(spans) > 0 {
				lost = append(lost, retention.Lost{Series: series.Series{Name: name, Device: g.Device}, Spans: spans})
			}
		}
	}
	return s.Leaders.Bestow(ctx, state.Bestow{Lost: lost}, nil)
}

// noteAdoptions stores which rules have got through all their results.
func (s *Service) noteAdoptions(ctx context.Context) {
	for sched.Sleep(ctx, s.Runtime, adoptEvery) == nil {
		c := s.catalog.Load()
		if s.isIdle() || !slices.ContainsFunc(c.programs, (*program).isAdopting) {
			continue
		}
		brief, cancel := s.Runtime.WithTimeout(access.With(ctx, access.Unlimited), callLimit)
		all, _ := s.list(brief) // the next try may work
		var changed []rule.Rule
		for _, status := range all {
			if p := c.named(status.Name); p.isAdopting() && status.State == rule.OK {
				changed = append(changed, p.Rule)
				changed[len(changed)-1].Adopted = true
			}
		}
		if len(changed) > 0 {
			_, _ = s.save(brief, c, changed, nil)
		}
		cancel()
	}
}
