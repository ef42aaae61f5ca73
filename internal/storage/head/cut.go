package head

import "math"

// Place is where some of a head's fragments end. The zero Place is its start.
type Place struct{ walkState }

// Cutter finds where the points that were written by an index end, in one head after another.
type Cutter struct {
	upTo     uint64
	selected *Selection

	// These are of the last head that was walked.
	shape     Shape
	end       walkState
	known     layout
	fragments sorter[arrival] // by their first times
}

// arrival is a fragment of so many points up to a time, and the index that wrote it.
type arrival struct {
	last   int64
	index  uint64
	points int
}

// NewCutter returns one for an index.
func NewCutter(upTo uint64) *Cutter {
	c := &Cutter{upTo: upTo, selected: WrittenBy(upTo)}
	c.selected.indexed = true
	return c
}

// Cut takes a head that is not empty. It also reports whether that has such points, and another shape than the last.
func (c *Cutter) Cut(h *Head) (_ Place, novel bool) {
	if h.HasShape(c.shape) {
		return Place{walkState{c.known.endIn(h), c.end.index, c.end.latest}}, false
	}
	c.shape, c.end = h.Shape(), walkState{}
	c.known.reset()
	c.fragments.reset()
	for w := h.walk(math.MinInt64, math.MaxInt64); w.next() && w.index <= c.upTo; {
		c.end = w.walkState
		c.known.note(&w)
		c.fragments.add(w.times.First, arrival{w.lastTime, w.index, w.times.N})
	}
	return Place{c.end}, c.end.at > 0 || h.Holds(math.MinInt64, math.MaxInt64, 0, c.upTo)
}

// EachIndex tells note the indexes that wrote the points of the head that was just cut, in time order, each with how
// many in a row it wrote.
func (c *Cutter) EachIndex(h *Head, note func(index uint64, count int)) {
	rows := h.rows.near(math.MinInt64, math.MaxInt64)
	warm(rows, h.place())
	for i := range rows { // Cut has added the head's own
		r := &rows[i]
		if n := r.count(h.place()); r.index <= c.upTo && n > 0 {
			c.fragments.add(r.first, arrival{r.last, r.index, n})
		}
	}
	fragments := c.fragments.sorted()
	for i := 1; i < len(fragments); i++ {
		if fragments[i].T <= fragments[i-1].V.last { // they may interleave, so the points must be read
			for _, index := range c.selected.Of(h).Index {
				note(index, 1)
			}
			return
		}
	}
	for _, f := range fragments {
		note(f.V.index, f.V.points)
	}
}

// DropBefore takes the fragments before a place out of a head.
func (hw *Writer) DropBefore(h *Head, at Place) {
	w := h.walk(math.MinInt64, math.MaxInt64)
	w.walkState = at.walkState
	hw.rewrite(h, w, 1, 0)
}

// Erase takes the points in [first, last] out of a head, and returns by how many bytes the device's heads grew.
func (hw *Writer) Erase(h *Head, first, last int64) (bytes int) {
	bytes = hw.gather(h)
	before := len(h.data)
	hw.rewrite(h, h.walk(math.MinInt64, math.MaxInt64), first, last)
	return bytes + len(h.data) - before
}
