package rules

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/series"
)

const (
	trialTime     = 15 * time.Second // for all rules of a file
	trialSeries   = 200_000
	trialEpisodes = 20 // that are listed
)

// try works out what rules would have done since yesterday began, in UTC. It stores nothing.
func (s *Service) try(ctx context.Context, c *catalog, programs []*program, results []rule.Applied) error {
	now := s.Runtime.Wall()
	day := rule.Span{From: now.Truncate(24*time.Hour).AddDate(0, 0, -1).UnixNano(), To: now.UnixNano()}
	for i, p := range programs {
		t := trial{evaluator: evaluator{Service: s, program: p, horizon: day.To}, deadline: s.Runtime.Now() + trialTime/time.Duration(len(programs))}
		if p.spec.SkipsResults {
			t.skipped = outputsOf(slices.Concat(c.programs, programs)...)
		}
		span := day
		if p.Store != nil {
			span = t.wholeWindows(day)
			span.To, _ = (&chart.Windows{Every: p.Store.Every}).Of(day.To)
		}
		t.Trial = rule.Trial{Kind: p.Kind(), Start: span.From, End: span.To}
		if err := t.run(ctx, span); err != nil {
			return err
		}
		slices.SortStableFunc(t.Episodes, func(a, b rule.Episode) int { return cmp.Compare(a.Start, b.Start) })
		results[i].Trial = &t.Trial
	}
	return nil
}

type trial struct {
	evaluator
	rule.Trial
	deadline time.Duration
	skipped  []rule.Spec
}

func (t *trial) run(ctx context.Context, span rule.Span) error {
	names, count := map[series.Device][]string{}, 0
	scope := chart.Scope{Selectors: t.reads, Start: math.MinInt64, End: span.To}
	if t.Alert != nil {
		scope.Kinds = series.NumbersAndText
	}
	err := t.eachPage(access.With(ctx, t.caller), scope, func(page []series.Series) (more bool, _ error) {
		for _, s := range page {
			if s.ValueOf(series.MeasurementLabel) != rule.EpisodeMeasurement && !rule.IsResult(t.skipped, s.Name, s.Device) {
				names[s.Device] = append(names[s.Device], s.Name)
			}
		}
		count += len(page)
		t.Partial = count > trialSeries
		return !t.Partial, nil
	})
	if err != nil || span.Empty() {
		return err
	}
	for devices := range slices.Chunk(slices.Sorted(maps.Keys(names)), 16) {
		if t.Devices > 0 && t.Runtime.Now() > t.deadline {
			t.Partial = true
			break
		}
		var batch []job
		for _, device := range devices {
			batch = append(batch, job{span, device, names[device]})
		}
		if t.Store != nil {
			err = t.countStatistics(ctx, batch, map[series.Series]bool{})
		} else {
			err = t.findEpisodes(ctx, batch, span)
		}
		if t.Devices += len(batch); err != nil {
			return err
		}
	}
	return nil
}

func (t *trial) countStatistics(ctx context.Context, batch []job, seen map[series.Series]bool) error {
	halves, err := t.divide(ctx, batch)
	for i := 0; i < len(halves) && err == nil; i++ {
		err = t.countStatistics(ctx, halves[i], seen)
	}
	if err != nil || halves != nil {
		return err
	}
	results, err := t.statistics(ctx, batch)
	for _, res := range results {
		if t.Points += len(res.points); len(res.points) > 0 && !seen[res.series] {
			seen[res.series] = true
			t.Series++
		}
	}
	return err
}

func (t *trial) findEpisodes(ctx context.Context, batch []job, day rule.Span) error {
	found, err := t.holds(ctx, batch, rule.Span{From: day.From - t.Alert.For, To: day.To})
	for _, j := range batch {
		for _, s := range found[j.device] {
			if s.To <= day.From || !t.isEpisode(s) {
				continue
			}
			if t.EpisodeCount++; len(t.Episodes) < trialEpisodes {
				t.Episodes = append(t.Episodes, rule.Episode{Labels: labelsOf(j.device), Start: max(shownSince(&t.spec, s.From), day.From), End: s.To})
			}
		}
	}
	return err
}
