package rules

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/home"
	"github.com/shardline/shardline/internal/storage/state"
)

// Release 0.7.0 kept results that lay beyond their device's points, and may have nothing left to show that those were lost, as
// after a restore. So when a rule first compares such results, it records their times as lost. Then it counts as Adopted.

const adoptEvery = 5 * time.Second

// adoptResults comes before a group logs the spans of results that may be that old.
func (s *Service) adoptResults(ctx context.Context, w home.Watcher, req *handOverRequest) error {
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
			if points = widened(points, []int64{max(1, p.spec.Every)}); p.Alert != nil { // the last values hold on
				points.To = math.MaxInt64
			}
			spans = spans.Without(points.From, points.To-1)
		}
		for _, name := range slices.Concat(g.Names, p.fields) {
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
		isPending := func(p *program) bool { return p != nil && !p.Adopted && !p.Deleted && p.spec.IsCurrent() }
		if s.isIdle() || !slices.ContainsFunc(c.programs, isPending) {
			continue
		}
		brief, cancel := s.Runtime.WithTimeout(access.With(ctx, access.Unlimited), callLimit)
		all, _ := s.List(brief) // the next try may work
		var changed []rule.Rule
		for _, status := range all {
			if p := c.named(status.Name); isPending(p) && status.State == rule.OK {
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
