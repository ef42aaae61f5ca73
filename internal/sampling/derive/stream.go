package derive

import (
	"math"
	"math/bits"
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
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
	holder      holder

	evaluator             formula.Evaluator
	columns               [][]float64
	unions                [4][]int64
	until, keptT          []int64
	values, truth, beside []float64
}

// Reset starts on the span [first, last] of a Valid program. Each input has its last earlier point, and a source that may be nil.
func (s *Stream) Reset(p *Program, first, last int64, carried []Carry, sources []Source) {
	s.program, s.first, s.last, s.begun, s.done = p, first, last, false, false
	s.cursors = slices.Grow(s.cursors[:0], len(p.Inputs))[:len(p.Inputs)]
	for i, in := range p.Inputs {
		c := &s.cursors[i]
		*c = cursor{Input: in, source: sources[i], passed: carried[i], drives: p.Expr.Names(i), column: c.column}
	}
	s.holder = holder{hold: p.Hold, until: math.MaxInt64}
}

// Next works out the next block, and reports whether there was one.
func (s *Stream) Next() bool {
	s.T, s.V, s.Beside = nil, nil, nil
	s.Held.reset()
	if s.done {
		return false
	}
	driving, rows := s.nextTimes()
	if s.begun = true; len(rows) == 0 {
		s.done = true
		s.holder.end(&s.Held, s.last)
		return len(s.Held.V) > 0
	}
	values, truth := s.evaluate(rows)
	switch {
	case s.program.Holds:
		s.keepHeld(rows, driving, values, truth)
	case len(s.program.Beside) > 0:
		s.keepBeside(rows, values, truth)
	default:
		s.keep(rows, values, truth)
	}
	return true
}

// Rest returns where a Stream would have to begin, and with which carries, to give the blocks that this one has not. It reports
// false if there are none. It is not for a Program that Holds.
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
func (s *Stream) nextTimes() (driving, rows []int64) {
	limit := s.last
	for i := range s.cursors {
		if c := &s.cursors[i]; (c.drives || s.program.Holds) && c.load() {
			limit = min(limit, c.t[len(c.t)-1])
		}
	}
	for i := range s.cursors {
		if c := &s.cursors[i]; c.drives {
			driving = unite(s.unions[:2], driving, c.t[:upTo(c.t, limit)])
		}
	}
	if rows = driving; !s.program.Holds {
		return driving, rows
	}
	for i := range s.cursors {
		if c := &s.cursors[i]; !c.drives {
			rows = unite(s.unions[2:], rows, c.t[:upTo(c.t, limit)])
		}
	}
	if !s.begun { // a value may stop holding just here
		rows = unite(s.unions[2:], rows, []int64{s.first})
	}
	return driving, rows
}

// unite returns the times that a or b has. a may be the result of the last call with these two buffers.
func unite(buffers [][]int64, a, b []int64) []int64 {
	if len(a) == 0 {
		return b
	}
	if len(b) == 0 || sameTimes(a, b) {
		return a
	}
	out, n, i, k := slices.Grow(buffers[0][:0], len(a)+len(b))[:len(a)+len(b)], 0, 0, 0
	for ; i < len(a) && k < len(b); n++ {
		switch x, y := a[i], b[k]; {
		case x < y:
			out[n], i = x, i+1
		case x > y:
			out[n], k = y, k+1
		default:
			out[n], i, k = x, i+1, k+1
		}
	}
	out = append(append(out[:n], a[i:]...), b[k:]...)
	buffers[0], buffers[1] = buffers[1], out
	return out
}

// evaluate returns Expr for each row, and a column that is zero or null where Where is not true or an input is missing. That is nil if it would not matter.
func (s *Stream) evaluate(rows []int64) (values, truth []float64) {
	p, n := s.program, len(rows)
	s.until, s.columns = s.until[:0], s.columns[:0]
	if p.Holds && slices.ContainsFunc(p.Inputs, func(in Input) bool { return in.Hold > 0 }) {
		s.until = slices.Grow(s.until, n)[:n]
		formula.Fill(s.until, math.MaxInt64)
	}
	var lacking uint64
	for i := range s.cursors {
		column, whole := s.cursors[i].valuesAt(rows, s.until)
		if s.columns = append(s.columns, column); !whole && !p.Inputs[i].Optional {
			lacking |= 1 << i
		}
	}
	if len(p.Where) > 0 {
		s.truth = s.evaluator.Append(s.truth[:0], p.Where, s.columns, n)
		truth = s.truth
	} else if lacking != 0 {
		s.truth = slices.Grow(s.truth[:0], n)[:n]
		truth = s.truth
		formula.Fill(truth, 1)
	}
	for ; lacking != 0; lacking &= lacking - 1 {
		clearWhereNull(truth, s.columns[bits.TrailingZeros64(lacking)])
	}
	s.values = s.evaluator.Append(s.values[:0], p.Expr, s.columns, n)
	return s.values, truth
}

func clearWhereNull(truth, column []float64) {
	for i, x := range column[:len(truth)] {
		if math.IsNaN(x) {
			truth[i] = 0
		}
	}
}

// These two go by the bits, which takes one comparison.

func isTrue(x float64) bool   { return math.Float64bits(x)<<1-1 < 0x7ff<<53 }
func isFinite(x float64) bool { return math.Float64bits(x)<<1 < 0x7ff<<53 }

// keep makes the block of the rows that have a point.
func (s *Stream) keep(rows []int64, values, truth []float64) {
	n := 0
	if truth == nil {
		for n < len(values) && isFinite(values[n]) {
			n++
		}
	} else {
		for truth = truth[:len(values)]; n < len(values) && isFinite(values[n]) && isTrue(truth[n]); {
			n++
		}
	}
	if s.T, s.V = rows, values; n == len(rows) {
		return
	}
	t := append(s.keptT[:0], rows...)
	for i := n; i < len(values); i++ {
		if isFinite(values[i]) && (truth == nil || isTrue(truth[i])) {
			t[n], values[n] = rows[i], values[i]
			n++
		}
	}
	s.T, s.V, s.keptT = t[:n], values[:n], t
}

func (s *Stream) keepBeside(rows []int64, values, truth []float64) {
	beside := s.evaluator.Append(s.beside[:0], s.program.Beside, s.columns, len(rows))
	t, n := slices.Grow(s.keptT[:0], len(rows))[:len(rows)], 0
	for i, x := range values {
		if isFinite(x) && !math.IsNaN(beside[i]) && (truth == nil || isTrue(truth[i])) {
			t[n], values[n], beside[n] = rows[i], x, beside[i]
			n++
		}
	}
	s.T, s.V, s.Beside, s.keptT, s.beside = t[:n], values[:n], beside[:n], t, beside
}

func (s *Stream) keepHeld(rows, driving []int64, values, truth []float64) {
	h, t := &s.holder, s.keptT[:0]
	for i, at := range rows {
		if h.until < at && h.until+1 < at {
			h.stop(&s.Held, h.until+1)
		}
		drives := len(driving) > 0 && driving[0] == at
		if drives {
			driving = driving[1:]
		}
		if h.until = math.MaxInt64; truth != nil && !isTrue(truth[i]) {
			h.stop(&s.Held, at)
			continue
		}
		if x := values[i]; drives && isFinite(x) {
			h.stop(&s.Held, at)
			h.Tail = Carry{chart.Point{T: at, V: x}, true}
			values[len(t)] = x
			t = append(t, at)
		}
		if i < len(s.until) {
			h.until = s.until[i]
		}
	}
	s.T, s.V, s.keptT = t, values[:len(t)], t
}
