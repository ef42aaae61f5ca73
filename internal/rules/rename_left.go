package rules

import (
	"context"
	"iter"
	"slices"

	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/leaders"
	"github.com/shardline/shardline/internal/storage/state"
)

// A rename of points without their statistics leaves the final ones under the old name, and the rule erases the others. Nobody has
// deleted those, so where the next rule's window has both kinds, one of them is recorded as lost. That window then stays whole.

// leaving returns the span for a statistic that is about to go so. It is longer than that of a left-out one by a nanosecond, so
// that it stays in the record while the statistic is still stored. Until then it makes nothing final.
func leaving(t int64) retention.Span { return retention.Span{First: t, Last: t + 1} }

func isLeaving(span retention.Span) bool { return span == leaving(span.First) }

// LeaveBehind comes before a step of a rename erases the points that it picks.
func (s *Service) LeaveBehind(ctx context.Context, pick leaders.SparedRequest, renaming series.Renaming) error {
	if len(pick.Devices) == 0 || !s.Control.Topology().HasRules {
		return nil
	}
	c, err := s.readCatalog(ctx)
	if err != nil || !slices.ContainsFunc(c.programs, c.isRead) {
		return err
	}
	picks, err := selector.ParseAll(pick.Selectors)
	if err != nil {
		return err
	}
	records, err := s.Leaders.LostOf(ctx, nil, pick)
	if err != nil {
		return err
	}
	var (
		running = c.runningClaims()
		probes  = map[chart.Function][]probe{}
		windows = map[chart.Function][]rule.Span{} // of the next rule, for each probe
		descend func(source series.Series, stays retention.Spans, depth int)
	)
	descend = func(source series.Series, stays retention.Spans, depth int) {
		for statistic, every := range statisticsOf(running, source) {
			if depth > len(running) || slices.ContainsFunc(picks, func(sel selector.Selector) bool { return sel.Matches(statistic) }) {
				continue
			}
			var final retention.Spans
			for _, span := range finalTimes(stays, every, 0) {
				final = append(final, retention.Span{First: span.From, Last: span.To - 1})
				for _, next := range windowLengths(running, statistic) {
					around := widened(span, []int64{next})
					probes[chart.First], windows[chart.First] = append(probes[chart.First], probe{statistic, span.To}), append(windows[chart.First], around)
					probes[chart.Last], windows[chart.Last] = append(probes[chart.Last], probe{statistic, span.From}), append(windows[chart.Last], around)
				}
			}
			descend(statistic, final, depth+1)
		}
	}
	for _, lost := range records {
		if to, err := renaming.Apply(lost.Series); err == nil && to != lost.Series && len(lost.Spans) > 0 {
			descend(lost.Series, lost.Spans, 0)
		}
	}
	asker, entry := evaluator{Service: s, program: new(program)}, state.Bestow{}
	for _, end := range []chart.Function{chart.First, chart.Last} {
		points, err := asker.nearest(ctx, access.Unlimited, probes[end], end)
		if err != nil {
			return err
		}
		for i, p := range points {
			if p != nil && (times{windows[end][i]}).has(p.T) {
				entry.Lost = append(entry.Lost, retention.Lost{Series: probes[end][i].series, Spans: retention.Spans{leaving(p.T)}})
			}
		}
	}
	return s.Leaders.Bestow(ctx, entry, nil)
}

// statisticsOf yields those of a series, each with the length of its windows.
func statisticsOf(running []claimed, source series.Series) iter.Seq2[series.Series, int64] {
	return func(yield func(series.Series, int64) bool) {
		for _, c := range running {
			for i := 0; i < len(c.Functions) && c.Measurement == source.ValueOf(series.MeasurementLabel) && source == source.Numbers(); i++ {
				statistic := series.Series{Name: source.Name + "_" + c.Functions[i], Device: movedTo(c.Into, source.Device)}
				if len(statistic.Name) <= series.MaxNameBytes && c.has(statistic) && !yield(statistic, c.Every) {
					return
				}
			}
		}
	}
}

// windowLengths returns those of the rules that read a series.
func windowLengths(running []claimed, source series.Series) (all []int64) {
	for _, every := range statisticsOf(running, source) {
		all = append(all, every)
	}
	return slices.Compact(all)
}

// withoutLeaving returns a record's spans, but for those of statistics whose points an earlier rename has moved.
func withoutLeaving(lost retention.Lost, running []claimed) retention.Spans {
	if levelOf(running, lost.Series) == 0 {
		return lost.Spans
	}
	return slices.DeleteFunc(slices.Clone(lost.Spans), isLeaving)
}
