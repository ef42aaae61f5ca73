package derive

import (
	"slices"

	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/model/formula"
)

// Where the inputs are on two clocks whose times alternate, each input's own block is already its column at either clock.
// So the formulas are worked out for each clock apart, and only their results are interleaved.

// alternation is the scratch space of that.
type alternation struct {
	columns [2][][]float64 // at each clock
	results [2][]float64
	rows    []int64
}

// twoClocks returns the next times of both clocks, for as long as they alternate. It returns none unless each input is on
// one of them, and holds a value throughout.
func (s *Stream) twoClocks() (early, late []int64) {
	for i := range s.cursors {
		switch c := &s.cursors[i]; {
		case c.marked || c.spared != nil || !c.load():
			return nil, nil
		case !c.drives:
		case early == nil || c.t[0] < early[0]:
			early, late = c.t, early
		case c.t[0] > early[0]:
			late = c.t
		}
	}
	if late == nil {
		return nil, nil
	}
	n := vector.Alternating(early, late)
	for i := range s.cursors {
		n = min(n, len(s.cursors[i].t))
	}
	if n < singleRows {
		return nil, nil
	}
	early, late = early[:n-1], late[:n-1] // so that each input's next point is known
	for i := range s.cursors {
		c := &s.cursors[i]
		t := c.t[:len(early)]
		onClock := sameTimes(t, early) || sameTimes(t, late) && c.passed.Has && HeldUntil(c.passed.T, c.Hold) >= early[0]
		if !onClock || c.t[len(t)] <= late[len(late)-1] || !holdsOn(t, late[len(late)-1], c.Hold) {
			return nil, nil
		}
	}
	return early, late
}

// alternate makes the next block, if twoClocks has one.
func (s *Stream) alternate() bool {
	if s.program.Holds || s.program.Follows() || len(s.program.Beside) > 0 {
		return false
	}
	early, late := s.twoClocks()
	a, n := &s.alternation, len(early)
	if n == 0 {
		return false
	}
	a.rows = slices.Grow(a.rows[:0], 2*n)[:2*n]
	vector.Interleave(a.rows, early, late)
	a.columns[0], a.columns[1] = a.columns[0][:0], a.columns[1][:0]
	for i := range s.cursors {
		c := &s.cursors[i]
		atEarly := c.v[:n]
		if c.t[0] != early[0] {
			c.column = append(append(c.column[:0], c.passed.V), c.v[:n-1]...)
			atEarly = c.column
		}
		a.columns[0], a.columns[1] = append(a.columns[0], atEarly), append(a.columns[1], c.v[:n])
		c.pass(n)
	}
	truth := s.allTrue(2 * n)
	if len(s.program.Where) > 0 {
		s.truth = s.atBothClocks(s.truth, s.program.Where, n)
		truth = s.truth
	}
	s.values = s.atBothClocks(s.values, s.program.Expr, n)
	s.keep(a.rows, s.values, truth)
	return true
}

func (s *Stream) atBothClocks(dst []float64, f formula.Formula, n int) []float64 {
	a := &s.alternation
	for clock, columns := range a.columns {
		a.results[clock] = s.evaluator.Append(a.results[clock][:0], f, columns, n)
	}
	dst = slices.Grow(dst[:0], 2*n)[:2*n]
	vector.Interleave(vector.Bits(dst), vector.Bits(a.results[0]), vector.Bits(a.results[1]))
	return dst
}
