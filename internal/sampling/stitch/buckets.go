package stitch

import (
	"math"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/sample"
)

// A bucket's key is the same in every piece that it touches. The series' first and last points are
// buckets of their own, and the others have their cell's number plus one.
const (
	firstKey = 0
	lastKey  = math.MaxInt64
)

// fewestAimed is how many cells of a stretch are worth reading a sieve for. The tail of a refresh has fewer.
const fewestAimed = 10

// place is where a piece lies in its series.
type place struct {
	first, last   bool
	shape         shape
	offset, total int64 // the points before the piece, and in the series; for lttb only
}

func (p place) append(dst []byte) []byte {
	flags := int64(p.shape) << 2
	if p.first {
		flags |= 1
	}
	if p.last {
		flags |= 2
	}
	return appendInts(dst, flags, p.offset, p.total)
}

func (r *reader) place() place {
	flags := r.int64()
	return place{first: flags&1 != 0, last: flags&2 != 0, shape: shape(flags >> 2), offset: r.int64(), total: r.int64()}
}

// buckets finds LTTB's buckets in a piece. Indexes count from the piece's first point.
type buckets struct {
	spec     *Spec
	part     *sample.Part
	byTime   bool
	time     grid
	index    indexGrid
	offset   int64
	from, to int // the points that are neither the series' first nor its last
}

// buckets fails unless the piece fits its place.
func (w *Worker) buckets(at place, pass sample.Pass) (buckets, error) {
	n := w.Part.Len()
	b := buckets{spec: w.spec, part: &w.Part, byTime: w.spec.Method == chart.LTTBTime, offset: at.offset, to: n}
	if at.first {
		b.from++
	}
	if at.last {
		b.to--
	}
	if n == 0 || b.from > b.to {
		return b, errMalformed
	}
	if b.byTime {
		b.time = timeGrid(w.spec)
		if at.shape == whole || uint64(w.Part.End()-w.Part.Start())/fewestAimed >= b.time.length {
			w.aim(&b, at, pass)
		}
		if at.first && at.shape == resumed {
			w.times = append(w.times[:0], w.spec.cellStart(b.time, b.time.cell(w.spec.clamp(w.Part.At(0).T))+1))
			b.from = max(b.from, min(w.Part.AppendRanks(w.edges[:0], w.times)[0], b.to))
		}
		return b, nil
	}
	after := at.total - at.offset - int64(n)
	if at.total <= int64(w.spec.Points) || after < 0 || at.last != (after == 0) || at.first != (at.offset == 0) {
		return b, errMalformed
	}
	b.index = countGrid(at.total, w.spec.Points)
	w.aim(&b, at, pass)
	return b, nil
}

// aim tells the Part of the buckets, and how far into them a survey sums.
func (w *Worker) aim(b *buckets, at place, pass sample.Pass) {
	a := sample.Aim{Pass: pass}
	var passed float64 // the share of the first bucket that lies in earlier pieces
	if b.byTime {
		a.Nanos = int64(min(b.time.length, math.MaxInt64))
		since := uint64(w.spec.clamp(w.Part.Start())-b.time.origin)%b.time.length + b.time.phase
		passed = float64(since%b.time.length) / float64(b.time.length)
	} else {
		a.Points = int(b.index.length / b.index.cells)
		_, passed = math.Modf(float64(at.offset) * float64(b.index.cells) / float64(b.index.length))
	}
	if !at.first {
		a.Lead = 2 - passed
	}
	w.Part.Aim(a)
}

func (b *buckets) key(i int) int64 {
	switch {
	case i < b.from:
		return firstKey
	case i >= b.to:
		return lastKey
	case b.byTime:
		return 1 + b.time.cell(b.spec.clamp(b.part.At(i).T))
	}
	return 1 + b.index.cell(b.offset+int64(i))
}

// end returns where the piece's share of the bucket of point i ends.
func (w *Worker) end(b *buckets, i int) int {
	if i < b.from || i >= b.to {
		return max(i+1, b.from)
	}
	cell := b.key(i) - 1
	switch {
	case !b.byTime:
		w.edges = b.index.appendStarts(w.edges[:0], b.offset, cell, cell+1)
	case cell >= b.time.cell(w.spec.End-1):
		return b.to
	default:
		w.times = b.time.appendStarts(w.times[:0], cell, cell+1)
		w.edges = b.part.AppendRanks(w.edges[:0], w.times)
	}
	return max(i+1, min(w.edges[0], b.to))
}

// findEdges sets w.edges to the edges of all the piece's buckets.
func (w *Worker) findEdges(b *buckets) {
	w.edges = append(w.edges[:0], 0)
	if b.from > 0 {
		w.edges = append(w.edges, b.from)
	}
	if b.from < b.to {
		if b.byTime {
			w.appendTimeEdges(b.time, b.from, b.to)
		} else {
			w.edges = append(b.index.appendStarts(w.edges, b.offset, b.key(b.from)-1, b.key(b.to-1)-1), b.to)
		}
	}
	if n := b.part.Len(); b.to < n {
		w.edges = append(w.edges, n)
	}
}

// appendTimeEdges appends to w.edges, which ends in from, where each non-empty cell of the points [from, to) ends.
func (w *Worker) appendTimeEdges(g grid, from, to int) {
	low, high := g.cell(w.spec.clamp(w.Part.At(from).T)), g.cell(w.spec.clamp(w.Part.At(to-1).T))
	if high-low < int64(to-from) {
		w.times = g.appendStarts(w.times[:0], low, high)
		w.edges = w.Part.AppendEdges(w.edges, w.times, to)
	} else { // there are fewer points than cells, of which there may be 2^63
		w.times, w.values = w.Part.AppendPoints(w.times[:0], w.values[:0], from, to)
		for i, t := range w.times {
			if cell := g.cell(w.spec.clamp(t)); cell != low && i > 0 {
				w.edges, low = append(w.edges, from+i), cell
			}
		}
	}
	w.edges = append(w.edges, to)
}

// clamp keeps the arbitrary times of a damaged file out of the grid's arithmetic.
func (s *Spec) clamp(t int64) int64 { return max(s.Start, min(t, s.End-1)) }
