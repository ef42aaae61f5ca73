package loader

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/client"
)

// A series replaces all from its first time to its last, so one wrong time could erase years. Such a time lies beyond
// a gap. So does a right one, after an outage or where bad rows were removed, and only the user can tell which it is.

const (
	// A gap is so many usual steps at an end of a series, or so many times all its other steps together.
	gapSteps, gapSpans = 10, 100
	// A series of two points has no usual step. Its own is a gap if it is this long, or holds gapSteps stored points.
	loneGap = 24 * time.Hour
	// Stored points so near to a file's time may be that one, before another program rounded it.
	rounding = int64(time.Millisecond)
)

// step is two neighbouring points of a series.
type step struct {
	from, to         int64
	fromLine, toLine int
}

func (s step) length() uint64 { return uint64(s.to - s.from) }

// steps is what it takes to find the gaps of a series.
type steps struct {
	count                int
	first, longest, last step
}

func (s *steps) add(from, to *spooledPoint) {
	s.last = step{from.t, to.t, from.line, to.line}
	if s.count++; s.count == 1 {
		s.first = s.last
	}
	if s.last.length() > s.longest.length() {
		s.longest = s.last
	}
}

// gap is a step in which a replacement may erase only so many stored points unasked.
type gap struct {
	step
	series  client.Series
	allowed int64
}

func (s *steps) gaps(of client.Series) (gaps []gap) {
	if s.count == 0 {
		return nil
	}
	suspects, span := slices.Compact([]step{s.first, s.longest, s.last}), step{from: s.first.from, to: s.last.to}.length()
	usual := min(s.first.length(), s.last.length())
	if others := s.count - len(suspects); others > 0 {
		usual = span
		for _, one := range suspects {
			usual -= one.length()
		}
		usual /= uint64(others)
	}
	for _, one := range suspects {
		switch length := one.length(); {
		case length <= uint64(2*rounding):
		case s.count == 1 && length < uint64(loneGap):
			gaps = append(gaps, gap{one, of, gapSteps - 1})
		case (one == s.first || one == s.last) && length/gapSteps > usual, length/gapSpans > span-length:
			gaps = append(gaps, gap{one, of, 0})
		}
	}
	return gaps
}

// checkGaps fails at a gap in which the cluster has too many points. It halves the list until it has found one.
func (j *Job) checkGaps(ctx context.Context, gaps []gap) error {
	if len(gaps) == 0 {
		return nil
	}
	spans, allowed := make([]client.Points, len(gaps)), gaps[0].allowed
	for i, g := range gaps {
		spans[i], allowed = spanOf(g.series, g.from+rounding, g.to-rounding), min(allowed, g.allowed)
	}
	found, err := j.Client.Replace(ctx, &client.Replacement{Points: spans, DryRun: true})
	if err != nil || found.OldPoints <= allowed {
		return err
	}
	if g := gaps[0]; len(gaps) == 1 {
		return fmt.Errorf("%s jumps from %s in %s %d to %s in %[3]s %[6]d, so one of those times may be wrong or cut short, and --replace would delete the %d stored "+
			"between them: correct the time, or pass --across-gaps if those points are to go", g.series, formatTime(g.from), j.Report.Unit, g.fromLine, formatTime(g.to), g.toLine, found.OldPoints)
	}
	if err := j.checkGaps(ctx, gaps[:len(gaps)/2]); err != nil {
		return err
	}
	return j.checkGaps(ctx, gaps[len(gaps)/2:])
}
