package derive

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/model/formula"
)

// A Program that Follows its value has a row for each time at which an input changes: by a point, an end mark or its hold.
// So the result stays as it is from one row to the next, and those rows are all that held values, lines and rises go by.
// The first row lies just before the span, and has the carries.

// follower is what a Stream remembers from one such row to the next.
type follower struct {
	value float64 // NaN if none holds
	since int64
	until int64 // the last time that the Program's Hold allows
	joins bool  // a line or a rise may lead on from here
}

// followCarries works out the row before the span.
func (s *Stream) followCarries(carried []Carry) {
	p, f := s.program, &s.follower
	if *f = (follower{value: math.NaN(), since: s.first, until: math.MaxInt64}); p.Hold > 0 {
		f.until = math.MinInt64
		for i, c := range carried {
			if c.Has && s.cursors[i].drives {
				f.until = max(f.until, HeldUntil(c.T, p.Hold))
			}
		}
	}
	if s.first == math.MinInt64 {
		return
	}
	values, truth := s.evaluate([]int64{s.first - 1}, nil)
	if f.joins = s.joinsAt(values[0], truth[0]); vector.Passes(values[0], truth[0]) {
		f.value = values[0]
	}
}

// joinsAt reports whether a line, or else a rise, goes on through a row. A counter counts while it has no value.
func (s *Stream) joinsAt(value, truth float64) bool {
	return vector.Passes(value, truth) || s.program.CutsRises && vector.Passes(0, truth)
}

// followHeld adds the values that end in a block. It makes those null that do not hold. points is the rows that renew the Hold.
func (s *Stream) followHeld(rows, points []int64, values, truth []float64) {
	for from := 0; from < len(rows); {
		from += vector.Leading(values[from:], truth[from:], true)
		n := vector.Leading(values[from:], truth[from:], false)
		formula.Fill(values[from:from+n], math.NaN())
		from += n
	}
	f, hold := &s.follower, s.program.Hold
	if hold == 0 {
		f.addChanges(&s.Held, rows, values)
		return
	}
	if len(points) > 0 && points[0]-1 <= f.until && holdsOn(points, rows[len(rows)-1], hold) {
		f.addChanges(&s.Held, rows, values)
		f.until = HeldUntil(points[len(points)-1], hold)
		return
	}
	for i, at := range rows {
		if values[i] != f.value || at-1 > f.until {
			f.end(&s.Held, at-1)
			f.value, f.since = values[i], at
		}
		if len(points) > 0 && points[0] == at {
			points, f.until = points[1:], HeldUntil(at, hold)
		}
	}
}

// addChanges is followHeld for rows among which the Hold does not run out.
func (f *follower) addChanges(out *Held, rows []int64, values []float64) {
	out.resize(len(rows))
	first, last, held := out.First, out.Last[:len(out.First)], out.V[:len(out.First)]
	value, since, n := f.value, f.since, 0
	for i, x := range values[:len(rows)] {
		if x == value {
			continue
		}
		if since < rows[i] && !math.IsNaN(value) {
			first[n], last[n], held[n] = since, rows[i]-1, value
			n++
		}
		value, since = x, rows[i]
	}
	out.resize(n)
	f.value, f.since = value, since
}

// end adds the latest value, which holds up to a time at most.
func (f *follower) end(out *Held, last int64) {
	if last = min(last, f.until); f.since <= last && !math.IsNaN(f.value) {
		out.add(f.since, last, f.value)
	}
}

// followCuts makes the block of the rows that have a point, and of a NaN wherever a line or a rise stops. Beside has the
// reading that a rise stops at, or NaN. points is the rows that may have one, unless they are hidden.
func (s *Stream) followCuts(rows, points []int64, hidden []int, values, truth []float64) {
	f := &s.follower
	if len(points) == len(rows) && len(hidden) == 0 && vector.Leading(values, truth, true) == len(rows) {
		s.T, s.V, f.joins = rows, values, true
		return
	}
	t, v, beside := s.keptT[:0], values[:0], s.beside[:0]
	for i, at := range rows {
		reading := math.NaN()
		if len(points) > 0 && points[0] == at {
			if points = points[1:]; vector.Passes(values[i], 1) && !slices.Contains(hidden, i) {
				reading = values[i]
			}
		}
		joins := s.joinsAt(values[i], truth[i])
		if joins && !math.IsNaN(reading) {
			t, v, beside = append(t, at), append(v, reading), append(beside, reading)
		} else if f.joins && !joins {
			t, v, beside = append(t, at), append(v, math.NaN()), append(beside, reading)
		}
		f.joins = joins
	}
	s.T, s.V, s.Beside, s.keptT, s.beside = t, v, beside, t, beside
}

// latch gives the rows that are no points the value of an input that is AtPoints.
func (c *cursor) latch(column []float64, rows, points []int64) {
	for i, at := range rows {
		if len(points) > 0 && points[0] == at {
			points, c.latched = points[1:], column[i]
		}
		column[i] = c.latched
	}
}
