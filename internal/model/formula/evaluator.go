package formula

import (
	"math"
	"slices"
)

// blockRows keeps the stack in the processor's cache.
const blockRows = 512

// Evaluator is the memory that formulas are worked out in. Its zero value is ready.
type Evaluator struct {
	stack [][]float64 // each is part of an input, or of the slot at its depth
	slots []*slot
}

// slot has a column. If that is one number repeated, it remembers so for the next block.
type slot struct {
	rows     [blockRows]float64
	repeated int
}

// Append appends so many rows of a Valid formula to dst, which must not overlap an input. An input that is shorter repeats its last value.
func (e *Evaluator) Append(dst []float64, f Formula, inputs [][]float64, rows int) []float64 {
	dst = slices.Grow(dst, rows)
	for from := 0; from < rows; from += blockRows {
		n := min(blockRows, rows-from)
		e.block(dst[len(dst):len(dst)+n], f, inputs, from)
		dst = dst[:len(dst)+n]
	}
	clear(e.stack[:cap(e.stack)])
	return dst
}

func (e *Evaluator) block(dst []float64, f Formula, inputs [][]float64, from int) {
	stack, n := e.stack[:0], len(dst)
	for i, s := range f {
		switch s.Op {
		case Number:
			stack = append(stack, e.slot(len(stack)).repeat(s.Number, n))
		case Input:
			stack = append(stack, e.input(len(stack), inputs[int(s.Number)], from, n))
		default:
			op, out := operators[s.Op], dst
			at := len(stack) - op.arity
			if i < len(f)-1 {
				out = e.slot(at).take(n)
			}
			op.apply(out, stack[at], stack[len(stack)-1])
			stack = append(stack[:at], out)
		}
	}
	if e.stack = stack; len(f) == 1 {
		copy(dst, stack[0])
	}
}

func (e *Evaluator) slot(depth int) *slot {
	for len(e.slots) <= depth {
		e.slots = append(e.slots, new(slot))
	}
	return e.slots[depth]
}

func (e *Evaluator) input(depth int, in []float64, from, n int) []float64 {
	if from+n <= len(in) {
		return in[from : from+n]
	}
	column := e.slot(depth).take(n)
	Fill(column[copy(column, in[min(from, len(in)):]):], in[len(in)-1])
	return column
}

func (s *slot) take(n int) []float64 {
	s.repeated = 0
	return s.rows[:n]
}

func (s *slot) repeat(x float64, n int) []float64 {
	if s.repeated < n || math.Float64bits(s.rows[0]) != math.Float64bits(x) {
		Fill(s.rows[:n], x)
		s.repeated = n
	}
	return s.rows[:n]
}

// Fill sets every row of a column.
func Fill[T any](column []T, x T) {
	const short = 16
	for i := range min(len(column), short) {
		column[i] = x
	}
	for done := short; done < len(column); done *= 2 {
		copy(column[done:], column[:done])
	}
}
