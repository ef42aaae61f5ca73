package head

import (
	"slices"

	"github.com/shardline/shardline/internal/format/packed"
)

// tour is a walk that goes on through the head's fragments in rows. It passes over those written after an index.
type tour struct {
	walk
	upTo   uint64
	rows   []Row
	reader placeReader
	coded  *Row // that has the fragment at hand, of whose times the walk then has only the first and the count
}

func (h *Head) tour(first, last int64, upTo uint64) tour {
	w := tour{walk: h.walk(first, last), upTo: upTo, rows: h.rows.near(first, last), reader: placeReader{place: h.place()}}
	if h.last < first {
		w.data, w.marks = nil, nil
	}
	return w
}

func (w *tour) next() bool {
	w.coded = nil
	if w.data != nil && w.walk.next() && w.index <= w.upTo {
		return true
	}
	for w.data = nil; len(w.rows) > 0; {
		r := &w.rows[0]
		if w.rows = w.rows[1:]; r.index > w.upTo || r.last < w.first || !r.Has(w.reader.place) {
			continue
		}
		if w.enter(r); w.lastTime >= w.first && w.times.First <= w.last {
			return true
		}
	}
	return false
}

// enter makes the place's fragment in a row the one at hand.
func (w *tour) enter(r *Row) {
	w.index, w.coded = r.index, r
	switch {
	case r.ref == nil:
		w.values, w.coded = r.open(r.entry(w.reader.place), &w.times), nil
		w.lastTime = w.times.Last()
	case r.first == r.last:
		w.times, w.lastTime = packed.Times{N: 1, First: r.first}, r.first
	default:
		var block Block
		n := w.reader.read(r, block.T[:], block.V[:])
		w.times, w.lastTime = packed.Times{N: n, First: block.T[0]}, block.T[n-1]
	}
}

// readTimes returns those of the fragment at hand, in the memory of a block.
func (w *tour) readTimes(into *Block) []int64 {
	if w.coded == nil {
		return w.times.Append(into.T[:0])
	}
	return into.T[:w.reader.read(w.coded, into.T[:], into.V[:])]
}

// readValues must follow readTimes.
func (w *tour) readValues(into *Block) []float64 {
	if w.coded == nil {
		return packed.ReadValues(into.V[:0], w.values, w.times.N)
	}
	return into.V[:w.times.N]
}

// search appends the points of the tour's fragments at any of the ascending times.
func (w *tour) search(found []Point, times []int64) []Point {
	if !w.next() {
		return found
	}
	var block Block
	for more := true; more; more = w.next() {
		var v []float64
		rest := times
		for i, t := range w.readTimes(&block) {
			skip, ok := slices.BinarySearch(rest, t)
			rest = rest[skip:]
			if !ok {
				continue
			}
			if v == nil {
				v = w.readValues(&block)
			}
			found = append(found, Point{t, v[i]})
		}
	}
	return found
}
