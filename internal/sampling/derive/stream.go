package derive

import (
	"math"
	"math/bits"
	"slices"

	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/model/formula"
)

// Stream works out a Program over a span of time. Reuse avoids allocation.
type Stream struct {
	// The latest block, which lasts until the next. Any of it may be empty.
	T      []int64
	V      []float64
	Beside []float64
	Held   Held

	program     *Program
	first, last int64
	begun, done bool
	cursors     []cursor
	follows     bool // the program does
	follower    follower
	holder      holder

	evaluator                   formula.Evaluator
	alternation                 alternation
	columns                     [][]float64
	unions                      [4][]int64
	until, keptT                []int64
	values, truth, ones, beside []float64
}

// Reset starts on the span [first, last] of a Valid program. Each input has its last earlier point, and a source that may be nil.
func (s *Stream) Reset(p *Program, first, last int64, carried []Carry, sources []Source) {
	s.program, s.first, s.last, s.begun, s.done = p, first, last, false, false
	s.follows = p.Follows()
	s.cursors = slices.Grow(s.cursors[:0], len(p.Inputs))[:len(p.Inputs)]
	for i, in := range p.Inputs {
		c := &s.cursors[i]
		*c = cursor{Input: in, source: sources[i], passed: carried[i], drives: p.Expr.Names(i), column: c.column, points: c.points, expiring: c.expiring}
		_, ended := sources[i].(*Ended)
		c.marked = ended || carried[i].isEndMark()
		switch {
		case in.AtPoints:
			if c.passed, c.latched = (Carry{}), math.NaN(); carried[i].Has {
				c.latched = carried[i].V
			}
		case s.follows && in.Hold > 0:
			c.passed = c.expiring.reset(c.source, in.Hold, c.passed, first, last)
			c.source, c.Hold, c.marked = &c.expiring, 0, true
		}
	}
	if s.holder = (holder{hold: p.Hold, until: math.MaxInt64}); s.follows {
		s.followCarries(carried)
	}
}

// Next works out the next block, and reports whether there was one.
func (s *Stream) Next() bool {
	s.T, s.V, s.Beside = nil, nil, nil
	s.Held.resize(0)
	if s.done {
		return false
	}
	if s.alternate() {
		return true
	}
	p := s.program
	points, rows := s.nextTimes()
	if s.begun = true; len(rows) == 0 {
		if s.done = true; !s.follows {
			s.holder.end(&s.Held, s.last)
		} else if p.Holds {
			s.follower.end(&s.Held, s.last)
		}
		return len(s.Held.V) > 0
	}
	hidden := s.hiddenRows(rows)
	values, truth := s.evaluate(rows, points)
	switch {
	case s.follows && !p.Holds:
		s.followCuts(rows, points, hidden, values, truth)
		return true
	case s.follows:
		s.followHeld(rows, points, values, truth)
	}
	if leaveOutOthers(values, rows, points); p.Holds && !s.follows {
		s.holder.follow(&s.Held, rows, values, truth, s.until)
	}
	for _, row := range hidden {
		values[row] = math.NaN()
	}
	s.keep(rows, values, truth)
	return true
}

// Rest returns where a Stream would have to begin, and with which carries, to give the blocks that this one has not. It reports
// false if there are none. It is not for a Program that Holds or Follows.
func (s *Stream) Rest() (first int64, carried []Carry, more bool) {
	first = math.MinInt64
	for i := range s.cursors {
		c := &s.cursors[i]
		if carried = append(carried, c.passed); c.passed.Has {
			first = max(first, c.passed.T)
		}
		more = more || c.drives && c.load()
	}
	return first + 1, carried, more
}

// Trace returns what the other spans must know of this one, once it has ended.
func (s *Stream) Trace() Trace { return s.holder.Trace }

// nextTimes returns the block's times that may get a point, and all at which the formulas must be worked out.
func (s *Stream) nextTimes() (points, rows []int64) {
	limit := s.last
	for i := range s.cursors {
		if c := &s.cursors[i]; s.hasRows(c) && c.load() {
			limit = min(limit, c.t[len(c.t)-1])
		}
	}
	var inPoints uint64 // the cursors whose times are all there
	for i := range s.cursors {
		if c := &s.cursors[i]; c.drives {
			n := upTo(c.t, limit)
			own := c.pointsAmong(n, s.allTrue(n))
			if points = unite(s.unions[:2], points, own); len(own) == n {
				inPoints |= 1 << i
			}
		}
	}
	rows = points
	for i := range s.cursors {
		if c := &s.cursors[i]; s.hasRows(c) && inPoints>>i&1 == 0 {
			rows = unite(s.unions[2:], rows, c.t[:upTo(c.t, limit)])
		}
	}
	if !s.begun && s.program.Holds && !s.follows { // a value may stop holding just here
		rows = unite(s.unions[2:], rows, []int64{s.first})
	}
	return points, rows
}

// hasRows reports whether the formulas must be worked out at all the times of an input.
func (s *Stream) hasRows(c *cursor) bool {
	return c.drives || (s.program.Holds || s.follows) && !c.AtPoints
}

// evaluate returns Expr for each row, and a column that is zero or null where Where is not true. Where an input that the
// result needs is missing, the one is null or the other is not true.
func (s *Stream) evaluate(rows, points []int64) (values, truth []float64) {
	p, n := s.program, len(rows)
	s.until, s.columns = s.until[:0], s.columns[:0]
	if p.Holds && !s.follows && slices.ContainsFunc(p.Inputs, func(in Input) bool { return in.Hold > 0 }) {
		s.until = slices.Grow(s.until, n)[:n]
		formula.Fill(s.until, math.MaxInt64)
	}
	var lacking uint64
	needsOne := false // of the inputs of Expr
	for i := range s.cursors {
		c := &s.cursors[i]
		column, whole := c.valuesAt(rows, s.until)
		if c.AtPoints {
			c.latch(column, rows, points)
		}
		if s.columns = append(s.columns, column); (!whole || c.marked) && !c.Optional && !s.follows { // there the formulas see to it
			lacking |= 1 << i
		}
		needsOne = needsOne || c.drives && !c.Optional
	}
	if truth = s.allTrue(n); len(p.Where) > 0 {
		s.truth = s.evaluator.Append(s.truth[:0], p.Where, s.columns, n)
		truth = s.truth
	} else if lacking != 0 {
		s.truth = append(s.truth[:0], truth...)
		truth = s.truth
	}
	for ; lacking != 0; lacking &= lacking - 1 {
		clearWhereNull(truth, s.columns[bits.TrailingZeros64(lacking)])
	}
	if s.values = s.evaluator.Append(s.values[:0], p.Expr, s.columns, n); !needsOne {
		s.leaveOutUnfounded(s.values)
	}
	return s.values, truth
}

// leaveOutUnfounded makes the values null where no input of Expr holds one, as a constant may decide an AND or an OR.
func (s *Stream) leaveOutUnfounded(values []float64) {
	for row := range values {
		founded := false
		for i := 0; i < len(s.cursors) && !founded; i++ {
			founded = s.cursors[i].drives && !math.IsNaN(s.columns[i][row])
		}
		if !founded {
			values[row] = math.NaN()
		}
	}
}

func (s *Stream) allTrue(n int) []float64 {
	if len(s.ones) < n {
		s.ones = slices.Repeat([]float64{1}, max(n, 2*len(s.ones)))
	}
	return s.ones[:n]
}

func clearWhereNull(truth, column []float64) {
	for i, x := range column[:len(truth)] {
		if math.IsNaN(x) {
			truth[i] = 0
		}
	}
}

// leaveOutOthers makes the values null at those rows that are not among some of them.
func leaveOutOthers(values []float64, rows, some []int64) {
	for i := 0; len(some) < len(rows)-i; i++ {
		if len(some) > 0 && some[0] == rows[i] {
			some = some[1:]
		} else {
			values[i] = math.NaN()
		}
	}
}

// keep makes the block of the rows that have a point. Those mostly come in long stretches.
func (s *Stream) keep(rows []int64, values, truth []float64) {
	if len(s.program.Beside) > 0 {
		s.beside = s.evaluator.Append(s.beside[:0], s.program.Beside, s.columns, len(rows))
		s.Beside = s.beside
	}
	n := vector.Leading(values, truth, true)
	if s.T, s.V = rows, values; n == len(rows) {
		return
	}
	if s.program.Cuts {
		s.keepCuts(rows, values, truth)
		return
	}
	t := append(s.keptT[:0], rows[:n]...)
	for from := n; from < len(rows); from += n {
		from += vector.Leading(values[from:], truth[from:], false)
		n = vector.Leading(values[from:], truth[from:], true)
		if copy(values[len(t):], values[from:from+n]); s.Beside != nil {
			copy(s.Beside[len(t):], s.Beside[from:from+n])
		}
		t = append(t, rows[from:from+n]...)
	}
	s.T, s.V, s.Beside, s.keptT = t, values[:len(t)], s.Beside[:min(len(t), len(s.Beside))], t
}
