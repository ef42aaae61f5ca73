package head

import (
	"bytes"
	"math"
	"slices"
)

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

	// These are of the last rows that were met, as far as the index wrote them.
	rows    *Rows
	met     int // heads in turn
	written []countedRow
	counts  []byte // of each place in each
	column  []byte // those of one place

	// What the last indexes that were told follow from, unless listed is nil.
	listed    []byte
	listedOwn []Timed[arrival]
}

type countedRow struct {
	span
	index      uint64
	at, places int // in Cutter.counts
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

// tableAfter is how many of a device's series are counted alone, before all are at once. That takes as long as about a
// quarter of them, and a device's later series lie among those of others.
const tableAfter = 4

// countRows sets the column to the points of a head in each of the rows that the index wrote.
func (c *Cutter) countRows(h *Head) {
	if h.rows != c.rows {
		c.rows, c.met, c.listed = h.rows, 0, nil
	}
	if c.met++; c.met <= tableAfter+1 {
		rows := h.rows.near(math.MinInt64, math.MaxInt64)
		c.written, c.counts = c.written[:0], c.counts[:0]
		if c.met == 1 {
			warm(rows, h.place())
		}
		for i := range rows {
			r, at := &rows[i], len(c.counts)
			switch {
			case r.index > c.upTo:
			case c.met > tableAfter:
				c.written, c.counts = append(c.written, countedRow{r.span, r.index, at, r.Places()}), r.appendCounts(c.counts)
			default: // the one count stands at the head's place
				c.written, c.counts = append(c.written, countedRow{r.span, r.index, at - h.place(), MaxPlaces}), append(c.counts, byte(r.count(h.place())))
			}
		}
	}
	c.column = c.column[:0]
	for _, r := range c.written {
		var n byte
		if h.place() < r.places {
			n = c.counts[r.at+h.place()]
		}
		c.column = append(c.column, n)
	}
}

// EachIndex tells note the indexes that wrote the points of the head that was just cut, in time order, each with how
// many in a row it wrote. It may instead report that they are the same as the last time.
func (c *Cutter) EachIndex(h *Head, note func(index uint64, count int)) (same bool) {
	c.countRows(h)
	own := c.fragments.sorted()
	if c.listed != nil && bytes.Equal(c.column, c.listed) && slices.Equal(own, c.listedOwn) {
		return true
	}
	c.listed, c.listedOwn = append(c.listed[:0], c.column...), append(c.listedOwn[:0], own...)
	for i, r := range c.written { // Cut has added the head's own
		if n := c.column[i]; n > 0 {
			c.fragments.add(r.first, arrival{r.last, r.index, int(n)})
		}
	}
	fragments := c.fragments.sorted()
	for i := 1; i < len(fragments); i++ {
		if fragments[i].T <= fragments[i-1].V.last { // they may interleave, so the points must be read
			for _, index := range c.selected.Of(h).Index {
				note(index, 1)
			}
			c.listed = nil
			return false
		}
	}
	for _, f := range fragments {
		note(f.V.index, f.V.points)
	}
	return false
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
