package head

import "math"

// Place is where some of a head's fragments end. The zero Place is its start.
type Place struct{ walkState }

// Cutter finds where the points that were written by an index end, in one head after another.
type Cutter struct {
	upTo     uint64
	selected *Selection

	// These are of the last head that was walked.
	shape   uint64
	end     walkState
	late    bool
	known   layout
	indexes []uint64 // of its fragments
}

// NewCutter returns one for an index.
func NewCutter(upTo uint64) *Cutter {
	c := &Cutter{upTo: upTo, selected: WrittenBy(upTo)}
	c.selected.indexed = true
	return c
}

// Cut takes a head that is not empty. It also reports whether that has such points, and another shape than the last.
func (c *Cutter) Cut(h *Head) (_ Place, novel bool) {
	if h.shape == c.shape {
		return Place{walkState{c.known.endIn(h), c.end.index, c.end.latest}}, false
	}
	c.shape, c.end, c.late = h.shape, walkState{}, false
	c.known.reset()
	c.indexes = c.indexes[:0]
	for w := h.walk(math.MinInt64, math.MaxInt64); w.next() && w.index <= c.upTo; {
		c.end, c.late = w.walkState, c.late || w.late
		c.known.note(&w)
		c.indexes = append(c.indexes, w.index)
	}
	return Place{c.end}, c.end.at > 0
}

// EachIndex tells note the indexes that wrote the points of the head that was just cut, in time order, each with how
// many in a row it wrote.
func (c *Cutter) EachIndex(h *Head, note func(index uint64, count int)) {
	if c.late {
		for _, index := range c.selected.Of(h).Index {
			note(index, 1)
		}
		return
	}
	for i, f := range c.known.fragments {
		note(c.indexes[i], int(f.points))
	}
}

// DropBefore takes the fragments before a place out of a head.
func (hw *Writer) DropBefore(h *Head, at Place) {
	w := h.walk(math.MinInt64, math.MaxInt64)
	w.walkState = at.walkState
	hw.rewrite(h, w, 1, 0)
}

// Erase takes the points in [first, last] out of a head.
func (hw *Writer) Erase(h *Head, first, last int64) {
	hw.rewrite(h, h.walk(math.MinInt64, math.MaxInt64), first, last)
}
