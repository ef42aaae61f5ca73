package home

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/storage/head"
	"github.com/shardline/shardline/internal/storage/state"
)

// A lost span begins and ends at points. The state knows the ends of whole runs, and holders tell those of their parts.
// The gaps inside a run show only if it is read, which is worth it for a few short ones.
const shortRunPoints, mostShortRuns = 1024, 4

// expiredPart is a stretch of a series' expired points, with what is known of those.
type expiredPart struct {
	series    uint32
	run       Run
	span      retention.Span
	readWhole bool

	known  bool
	points retention.Spans
	count  int64
}

// findLost adds to some records the points in their unread spans. If lenient, it takes the bounds of those that it cannot read.
func (s *Service) findLost(ctx context.Context, group cluster.GroupID, index uint64, losses []state.Loss, lenient bool) error {
	return s.findLostBy(ctx, group, index, losses, &state.LostSelection{Lenient: lenient})
}

func (s *Service) findLostBy(ctx context.Context, group cluster.GroupID, index uint64, losses []state.Loss, how *state.LostSelection) error {
	byLast := map[int64][]*state.Loss{}
	for i := range losses {
		if last, unread := losses[i].Unread.End(); unread {
			byLast[last] = append(byLast[last], &losses[i])
		}
	}
	for _, last := range slices.Sorted(maps.Keys(byLast)) {
		for some := range slices.Chunk(byLast[last], seriesPerSpare) {
			if err := s.readLost(ctx, group, index, some, how); err != nil {
				return err
			}
		}
	}
	return nil
}

// readLost is findLost for records whose unread spans end at one time.
func (s *Service) readLost(ctx context.Context, group cluster.GroupID, index uint64, losses []*state.Loss, how *state.LostSelection) error {
	sel := &Selection{First: math.MaxInt64, Last: losses[0].Unread[0].Last, Expired: true}
	for _, l := range losses {
		sel.IDs, sel.First = append(sel.IDs, l.ID), min(sel.First, l.Unread[0].First)
	}
	reading, err := s.Read(ctx, group, index, sel)
	if err != nil {
		return err
	}
	parts := make([][]*expiredPart, len(losses))
	for i, l := range losses {
		at, _ := slices.BinarySearchFunc(reading.Views, l.ID, func(v View, id uint32) int { return cmp.Compare(v.ID, id) })
		parts[i] = expiredParts(&reading.Views[at], l.Unread[0])
	}
	wanted := slices.DeleteFunc(slices.Concat(parts...), func(p *expiredPart) bool { return how.Local && !p.known && p.run.File.Offloaded() })
	if err := s.readParts(ctx, wanted); err != nil && (!how.Lenient || ctx.Err() != nil) {
		return err
	}
	for i, l := range losses {
		l.Lost, l.Unread = withParts(l.Lost, parts[i]), nil
	}
	return nil
}

func expiredParts(view *View, within retention.Span) (parts []*expiredPart) {
	if from, to := head.Span(view.T, within.First, within.Last); from < to {
		parts = append(parts, &expiredPart{known: true, points: retention.SpansOf(view.T[from:to]), count: int64(to - from)})
	}
	for _, run := range view.Runs {
		for first, last := range view.Hidden.In(run.File.ID).Around(max(within.First, run.First), min(within.Last, run.Last)) {
			part := &expiredPart{series: view.ID, run: run, span: retention.Span{First: first, Last: last}}
			part.readWhole = run.Count <= shortRunPoints && len(view.Runs) <= mostShortRuns && !run.File.Offloaded()
			if first == run.First && last == run.Last && (!part.readWhole || run.Count == 1) {
				part.known, part.points, part.count = true, retention.Spans{part.span}, run.Count
			}
			parts = append(parts, part)
		}
	}
	return parts
}

// withParts joins the parts, and the last point that was lost before, where they follow each other at the series' usual pace.
func withParts(lost retention.Lost, parts []*expiredPart) retention.Lost {
	var (
		points       retention.Spans
		length, gaps uint64
	)
	for _, part := range parts {
		if !part.known {
			lost = lost.WithUnread(part.span, retention.Span{First: part.run.First, Last: part.run.Last})
		}
		for _, span := range part.points {
			length += uint64(span.Last - span.First)
		}
		points, gaps = append(points, part.points...), gaps+uint64(part.count)-uint64(len(part.points))
	}
	if len(points) == 0 {
		return lost
	}
	points = retention.Spans(nil).Union(points)
	if before, has := lost.Undeleted.End(); has && before < points[0].First {
		points = slices.Insert(points, 0, retention.Span{First: before, Last: before})
	}
	return lost.With(points.Smoothed(length / max(gaps, 1)).Bounded(math.MaxInt64))
}

// readParts goes on past the slices that cannot be read.
func (s *Service) readParts(ctx context.Context, parts []*expiredPart) error {
	byFile := map[cluster.FileID][]*expiredPart{}
	for _, part := range parts {
		if !part.known {
			byFile[part.run.File.ID] = append(byFile[part.run.File.ID], part)
		}
	}
	ids := slices.SortedFunc(maps.Keys(byFile), cluster.CompareFileIDs)
	failures := make([]error, len(ids))
	_ = sched.Each(s.Runtime, len(ids), filesAtOnce, func(i int) error {
		for some := range slices.Chunk(byFile[ids[i]], probesPerCall) {
			ctx, cancel := s.Runtime.WithTimeout(ctx, stepTimeout/2)
			err := s.readShortRuns(ctx, slices.DeleteFunc(slices.Clone(some), func(p *expiredPart) bool { return !p.readWhole }))
			if err == nil {
				err = s.readEnds(ctx, slices.DeleteFunc(slices.Clone(some), func(p *expiredPart) bool { return p.readWhole }))
			}
			if cancel(); err != nil {
				failures[i] = err
				break
			}
		}
		return nil
	})
	return cmp.Or(failures...)
}

// readShortRuns takes parts of one slice, as does readEnds.
func (s *Service) readShortRuns(ctx context.Context, parts []*expiredPart) error {
	if len(parts) == 0 {
		return nil
	}
	probes := make([]manifest.Probe, len(parts))
	for i, part := range parts {
		probes[i].Series = part.series
	}
	runs, err := s.Store.Points(ctx, []cluster.FileRef{*parts[0].run.File}, probes)
	if err != nil {
		return err
	}
	for i, part := range parts {
		from, to := head.Span(runs[i].T, part.span.First, part.span.Last)
		part.known, part.points, part.count = true, retention.SpansOf(runs[i].T[from:to]), int64(to-from)
	}
	return nil
}

func (s *Service) readEnds(ctx context.Context, parts []*expiredPart) error {
	if len(parts) == 0 {
		return nil
	}
	files, probes := []cluster.FileRef{*parts[0].run.File}, make([]manifest.Probe, len(parts))
	for i, part := range parts {
		probes[i] = manifest.Probe{Series: part.series, Times: []int64{part.span.First, part.span.Last + 1}}
	}
	ranks, err := s.Store.Ranks(ctx, files, probes)
	if err != nil {
		return err
	}
	for i, ends := range ranks {
		if probes[i].Times = nil; ends[0] < ends[1] {
			probes[i].Times = []int64{int64(ends[0]), int64(ends[1] - 1)}
		}
	}
	times, err := s.Store.TimesAt(ctx, files, probes)
	if err != nil {
		return err
	}
	for i, part := range parts {
		if part.known = true; len(times[i]) == 2 {
			part.points, part.count = retention.Spans{{First: times[i][0], Last: times[i][1]}}, int64(ranks[i][1]-ranks[i][0])
		}
	}
	return nil
}
