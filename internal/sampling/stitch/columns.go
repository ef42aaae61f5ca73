package stitch

import (
	"slices"

	"github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/format/compact"
	"github.com/shardline/shardline/internal/sampling/sample"
)

// Picks travel in the compact encoding. A final answer is the piece's count and then its points, which for a
// series of one piece are the very bytes that a client gets.

// appendFinal writes a final answer of w.times and w.values.
func (w *Worker) appendFinal(dst []byte) []byte {
	return w.spec.appendLine(appendInts(dst, w.Part.Len()), w.times, w.values)
}

// setColumns copies w.picks to w.times and w.values.
func (w *Worker) setColumns() {
	n := len(w.picks)
	t, v := slices.Grow(w.times[:0], n)[:n], slices.Grow(w.values[:0], n)[:n]
	for i, p := range w.picks {
		t[i], v[i] = p.T, p.V
	}
	w.times, w.values = t, v
}

func (r *reader) packed() compact.Points {
	p, rest, err := compact.CutPoints(r.Rest)
	r.Resume(rest, err)
	return p
}

// columns is decoded points.
type columns struct {
	t []int64
	v []float64
}

func (c *columns) len() int { return len(c.t) }

func (c *columns) at(i int) sample.Point { return sample.Point{T: c.t[i], V: c.v[i]} }

func (c *columns) slice(i, j int) columns { return columns{c.t[i:j], c.v[i:j]} }

func (c *columns) with(points []sample.Point) columns {
	t, v := c.t, c.v
	for _, p := range points {
		t, v = append(t, p.T), append(v, p.V)
	}
	return columns{t, v}
}

func (s *Spec) origin() int64 { return compact.Origin(s.Start) }

func (s *Spec) appendLine(dst []byte, t []int64, v []float64) []byte {
	return compact.CutsOf(s.Method, s.Step).AppendLine(dst, s.origin(), t, v)
}

// sparePicks is about how many picks a piece sends twice, from a guess and then from its true anchor.
const sparePicks = 8

// pickArena is where a Chart's walks lie. Once it is full, or if it has no memory, they go to the heap.
type pickArena struct {
	memory func(size int) []byte // until it has been called
	points int
	free   []float64
}

func (r *pickArena) take(n int) ([]int64, []float64) {
	if r.memory != nil {
		r.free, _ = buffers.As[float64](r.memory(r.points * PointBytes))
		r.memory = nil
	}
	if n == 0 || 2*n > len(r.free) {
		return emptyColumns(n)
	}
	both := r.free[: 2*n : 2*n]
	r.free = r.free[2*n:]
	return vector.Bits(both)[:0:n], both[n:n]
}

func (s *Spec) decode(p compact.Points, arena *pickArena) (c columns) {
	c.t, c.v = arena.take(p.Len())
	c.t, c.v = p.AppendTo(c.t, c.v, s.origin())
	return c
}

// emptyColumns returns room for n points, in one allocation.
func emptyColumns(n int) ([]int64, []float64) {
	both := make([]float64, 2*n)
	return vector.Bits(both)[:0:n], both[n:n]
}
