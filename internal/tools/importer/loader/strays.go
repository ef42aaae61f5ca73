package loader

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/tools/importer/ask"
)

// A series replaces all from its first time to its last, so one wrong time could erase years. Such a time lies beyond
// a gap. So does a right one, after an outage or where bad rows were removed, and only the user can tell which it is.

const (
	// A gap lasts over gapSteps usual steps. It cuts off at most one point in strayShare, or else is as long as a wrong year makes it.
	gapSteps, strayShare = 10, 10
	wrongYear            = 300 * 24 * time.Hour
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
	beforeLongest        int // points
	first, longest, last step
}

func (s *steps) add(from, to *spooledPoint) {
	s.last = step{from.t, to.t, from.line, to.line}
	if s.count++; s.count == 1 {
		s.first = s.last
	}
	if s.last.length() > s.longest.length() {
		s.longest, s.beforeLongest = s.last, s.count
	}
}

// gap is a step in which a replacement erases no stored point unasked.
type gap struct {
	step
	series client.Series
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
	isFew := func(points int) bool { return points*strayShare <= s.count+1 }
	for _, one := range suspects {
		length := one.length()
		isLong := length > uint64(2*rounding) && (s.count == 1 || length/gapSteps > usual)
		cutsOffFew := (one == s.first || one == s.last) && isFew(1) || length > span-length && isFew(min(s.beforeLongest, s.count+1-s.beforeLongest))
		if isLong && (cutsOffFew || length >= uint64(wrongYear)) {
			gaps = append(gaps, gap{one, of})
		}
	}
	return gaps
}

// checkGaps fails at a gap in which the cluster has points. It halves the list until it has found one.
func (j *Job) checkGaps(ctx context.Context, gaps []gap) error {
	if len(gaps) == 0 {
		return nil
	}
	spans := make([]client.Points, len(gaps))
	for i, g := range gaps {
		spans[i] = spanOf(g.series, g.from+rounding, g.to-rounding)
	}
	found, err := j.Client.Replace(ctx, &client.Replacement{Points: spans, DryRun: true})
	if err != nil || found.OldPoints+found.OldSpared == 0 {
		return err
	}
	if g := gaps[0]; len(gaps) == 1 {
		return fmt.Errorf("%s jumps from %s in %s %d to %s in %[3]s %[6]d, so one of those times may be wrong or cut short, and --replace would delete the %d stored "+
			"between them: correct the time, or pass --across-gaps if those points are to go", g.series, formatTime(g.from), j.Report.Unit, g.fromLine, formatTime(g.to), g.toLine, found.OldPoints+found.OldSpared)
	}
	if err := j.checkGaps(ctx, gaps[:len(gaps)/2]); err != nil {
		return err
	}
	return j.checkGaps(ctx, gaps[len(gaps)/2:])
}

const microsecond = int64(time.Microsecond)

// checkTails fails if the cluster has points just after the last of a series. Where a program has cut the times of an export to
// microseconds, that is the old last point, which would stay beside its correction.
func (j *Job) checkTails(ctx context.Context, tails []client.Points) error {
	if len(tails) == 0 {
		return nil
	}
	found, err := j.Client.Replace(ctx, &client.Replacement{Points: tails, DryRun: true})
	if err != nil || found.OldPoints == 0 {
		return err
	}
	return ask.For("--cut-times", "", fmt.Errorf("in %d series, a stored point lies less than a microsecond after the file's last, so a program "+
		"such as DuckDB may have cut the times: pass --cut-times to replace such points too, or add them to the file to keep them", found.OldSeries))
}
