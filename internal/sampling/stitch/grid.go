package stitch

import (
	"math"
	"math/bits"
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
)

// grid divides the time from origin on into cells that are length/cells wide, on average.
// Cell c begins at origin - phase + ceil(c * length / cells). All of it is exact, whatever the sizes.
type grid struct {
	origin        int64
	phase         uint64 // less than a cell
	length, cells uint64
}

// timeGrid returns m4's pixel columns, or lttb-time's steps.
func timeGrid(s *Spec) grid {
	span, step := uint64(s.End-s.Start), s.Step
	if step == 0 && s.Method == chart.M4 {
		return grid{origin: s.Start, length: span, cells: uint64(s.Points)}
	}
	if step == 0 {
		step = (span-1)/uint64(s.Points-3) + 1
	}
	return grid{origin: s.Start, phase: chart.Past(s.Start, step), length: step, cells: 1}
}

// cell returns the cell of x, which must lie in the range that the grid was made for.
func (g grid) cell(x int64) int64 {
	hi, lo := bits.Mul64(uint64(x-g.origin), g.cells)
	lo, carry := bits.Add64(lo, g.phase, 0)
	c, _ := bits.Div64(hi+carry, lo, g.length)
	return int64(c)
}

// appendStarts appends where the cells (from, to] begin.
func (g grid) appendStarts(dst []int64, from, to int64) []int64 {
	return appendSteps(dst, g.origin-int64(g.phase), g.length, g.cells, g.cells-1, from, to)
}

// indexGrid is lttb's buckets: cell c begins at index 1 + floor(c * length / cells).
type indexGrid struct{ length, cells uint64 }

// countGrid returns the buckets of n points for a chart of m, where n > m.
func countGrid(n int64, m int) indexGrid { return indexGrid{uint64(n - 2), uint64(m - 2)} }

// cell returns the cell of an index in [1, n-1).
func (g indexGrid) cell(index int64) int64 {
	hi, lo := bits.Mul64(uint64(index), g.cells)
	lo, borrow := bits.Sub64(lo, 1, 0)
	c, _ := bits.Div64(hi-borrow, lo, g.length)
	return int64(c)
}

// appendStarts appends where the cells (from, to] begin, less offset.
func (g indexGrid) appendStarts(dst []int, offset, from, to int64) []int {
	return appendSteps(dst, 1-offset, g.length, g.cells, 0, from, to)
}

// appendSteps appends base + (c*length + lift) div cells for c in (from, to], with no division in the loop.
//
// It adds fractions of 64 bits that are rounded up. After k steps their sum is too large by under (k+1)/2^64, and
// while that is at most 1/cells it carries just when the true one does.
func appendSteps[T int | int64](dst []T, base int64, length, cells, lift uint64, from, to int64) []T {
	whole, part := length/cells, fraction(length%cells, cells)
	for from < to {
		hi, lo := bits.Mul64(uint64(from), length)
		lo, carry := bits.Add64(lo, lift, 0)
		x, remainder := bits.Div64(hi+carry, lo, cells)
		x, below := x+uint64(base), fraction(remainder, cells)
		n := int(min(uint64(to-from), math.MaxUint64/cells-1))
		dst, from = slices.Grow(dst, n)[:len(dst)+n], from+int64(n)
		steps := dst[len(dst)-n:]
		for i := range steps {
			below, carry = bits.Add64(below, part, 0)
			x, _ = bits.Add64(x, whole, carry)
			steps[i] = T(x)
		}
	}
	return dst
}

// fraction returns a * 2^64 / b, rounded up, for a < b < 2^63.
func fraction(a, b uint64) uint64 {
	quotient, _ := bits.Div64(a, b-1, b)
	return quotient
}
