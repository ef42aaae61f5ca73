package fold

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/base/cursor"
	"github.com/shardline/shardline/internal/base/exact"
	"github.com/shardline/shardline/internal/model/chart"
)

// A sheet is cells in the order of their windows. Each has, as far as the plan needs them:
//
//	start, as the change in the step from the one before | count | total | selected points | squares, beyond | sines, cosines | area, span |
//	items: how many, and each one's point and count | bare values: their bytes plus 1 or 2 if the earliest zero is 0 or -0, its time
//	from the start, and each one's key | settled: how many, and each one's point
//
// A negative count marks a cell that no other sheet has. The rounded sum and mean then take the place of its total.
// Integers are signed varints, and a point is the change in time from the one before in the cell, and the value's 8 bytes.

var errSheet = errors.New("malformed sheet")

// longestRounded is the most bytes of a cell with a negative count.
const longestRounded = 2*binary.MaxVarintLen64 + 2*8 + 4*(binary.MaxVarintLen64+8)

// place is where a sheet has got to in time.
type place struct{ start, step int64 }

type sheetWriter struct {
	place
	data []byte
	time int64
}

func (w *sheetWriter) int(x int64) { w.data = binary.AppendVarint(w.data, x) }

func (w *sheetWriter) point(p chart.Point) {
	w.int(p.T - w.time)
	w.data, w.time = binary.LittleEndian.AppendUint64(w.data, math.Float64bits(p.V)), p.T
}

// summary writes the part of a cell that stored summaries have.
func (w *sheetWriter) summary(p *Plan, c *chart.Window, total *exact.Total) {
	w.begin(c.T, c.Count)
	if p.Functions.Adds() {
		w.data = total.Append(w.data)
	}
	w.selected(p, c)
}

// rounded is summary for a whole window. With no total, its results are rounded already.
func (w *sheetWriter) rounded(p *Plan, c *chart.Window, total *exact.Total) {
	w.begin(c.T, -c.Count)
	for f, divisor := chart.Sum, int64(1); f <= chart.Mean; f, divisor = f+1, c.Count {
		if v := c.Results[f].V; p.Functions.Has(f) {
			if total != nil {
				v = total.Quotient(divisor)
			}
			w.data = binary.LittleEndian.AppendUint64(w.data, math.Float64bits(v))
		}
	}
	w.selected(p, c)
}

func (w *sheetWriter) begin(start, count int64) {
	if cap(w.data)-len(w.data) < longestRounded { // append would grow a long sheet by only a quarter
		w.data = slices.Grow(w.data, len(w.data)+longestRounded)
	}
	w.int(start - w.start - w.step)
	w.place, w.time = place{start, start - w.start}, start
	w.int(count)
}

func (w *sheetWriter) selected(p *Plan, c *chart.Window) {
	data, t := w.data, w.time
	for f := chart.Min; f <= chart.Last; f++ {
		if point := &c.Results[f]; p.Functions.Has(f) {
			data, t = binary.LittleEndian.AppendUint64(binary.AppendVarint(data, point.T-t), math.Float64bits(point.V)), point.T
		}
	}
	w.data, w.time = data, t
}

func (w *sheetWriter) cell(p *Plan, c *cell) {
	if c.rounded {
		w.rounded(p, &c.Window, nil)
		return
	}
	w.summary(p, &c.Window, &c.total)
	if p.squares {
		w.data = append(c.squares.Append(w.data), 0)
		if c.beyond {
			w.data[len(w.data)-1] = 2 // the varint 1
		}
	}
	if p.angles {
		w.data = c.direction().north.Append(c.direction().east.Append(w.data))
	}
	if p.hasArea() {
		w.data = c.area.Append(w.data)
		w.int(c.span.Hi)
		w.int(int64(c.span.Lo))
	}
	if p.hasItems() {
		c.tidy(p)
		w.int(int64(len(c.items)))
		for _, it := range c.items {
			w.point(it.Point)
			w.int(it.n)
		}
	}
	if p.ranked {
		lists, size := c.values.all(), 0
		for _, list := range lists {
			size += len(list)
		}
		if z := c.values.zero; c.values.hasZero {
			w.int(int64(size) + 1 + int64(math.Float64bits(z.V)>>63))
			w.int(z.T - c.T)
		} else {
			w.int(int64(size))
		}
		for _, list := range lists {
			w.data = append(w.data, list...)
		}
	}
	if p.hasItems() || p.ranked {
		w.int(int64(len(c.settled)))
		for _, v := range c.settled {
			w.point(chart.Point{T: v.T, V: v.V})
		}
	}
}

func (p *Plan) hasItems() bool { return p.histogram || p.kept.Op != "" }

// sheetReader stands after the start of a cell. After a failure it returns zeros.
type sheetReader struct {
	place
	cursor.Cursor
	time int64
}

func (r *sheetReader) point() chart.Point {
	r.time += r.Varint()
	return chart.Point{T: r.time, V: math.Float64frombits(r.Uint64())}
}

func (r *sheetReader) addTo(total *exact.Total) { r.Resume(total.MergeEncoded(r.Rest)) }

// next goes on to the next cell, if there is one.
func (r *sheetReader) next() bool {
	if len(r.Rest) == 0 {
		return false
	}
	r.step += r.Varint()
	r.start += r.step
	return true
}

// mergeInto adds the cell to one of the same window.
func (r *sheetReader) mergeInto(p *Plan, c *cell) {
	count := r.Varint()
	r.time = r.start
	if count < 0 {
		c.rounded, count = true, -count
		for f := chart.Sum; f <= chart.Mean; f++ {
			if p.Functions.Has(f) {
				c.Results[f].V = math.Float64frombits(r.Uint64())
			}
		}
	} else if p.Functions.Adds() {
		r.addTo(&c.total)
	}
	for f := chart.Min; f <= chart.Last; f++ {
		if p.Functions.Has(f) {
			if point := r.point(); count > 0 && (c.Count == 0 || f.Prefers(point, c.Results[f])) {
				c.Results[f] = point
			}
		}
	}
	c.Count += count
	if p.squares {
		r.addTo(&c.squares)
		c.beyond = r.Varint() != 0 || c.beyond
	}
	if p.angles {
		r.addTo(&c.direction().east)
		r.addTo(&c.direction().north)
	}
	if p.hasArea() {
		r.addTo(&c.area)
		c.span = c.span.Add(exact.Int128{Hi: r.Varint(), Lo: uint64(r.Varint())})
	}
	if p.hasItems() {
		inOrder := len(c.items) == 0
		for n := r.Varint(); n > 0 && !r.Bad; n-- {
			c.items = append(c.items, item{r.point(), r.Varint()})
		}
		if inOrder {
			c.tidied = len(c.items)
		}
		c.tidyIfLong(p)
	}
	if p.ranked {
		size := r.Varint()
		if mark := size % keyBytes; mark != 0 {
			c.values.noteZero(chart.Point{T: c.T + r.Varint(), V: math.Float64frombits(uint64(mark-1) << 63)})
		}
		c.values.lists = append(c.values.lists, r.Take(int(size-size%keyBytes)))
	}
	if p.hasItems() || p.ranked {
		for n := r.Varint(); n > 0 && !r.Bad; n-- {
			point := r.point()
			c.settled = append(c.settled, Value{c.T, point.T, point.V})
		}
	}
}

// merger goes through several sheets at once.
type merger struct {
	cell    cell
	readers []sheetReader
	heap    []*sheetReader // by start
	// take, if set, may consume cells in place of visits, if they begin before a time and are not their sheet's last.
	take func(r *sheetReader, before int64)
}

// each visits the merged cells in order. A cell lasts until the next.
func (m *merger) each(p *Plan, sheets [][]byte, visit func(*cell)) error {
	m.readers, m.heap = m.readers[:0], m.heap[:0]
	for _, sheet := range sheets {
		if r := (sheetReader{Cursor: cursor.At(sheet)}); r.next() {
			m.readers = append(m.readers, r)
		}
	}
	for i := range m.readers {
		m.heap = append(m.heap, &m.readers[i])
	}
	for i := len(m.heap) / 2; i >= 0; i-- {
		m.sink(i)
	}
	for c := &m.cell; len(m.heap) > 0; visit(c) {
		if m.take != nil {
			before := int64(math.MaxInt64)
			for _, other := range m.heap[1:min(3, len(m.heap))] {
				before = min(before, other.start)
			}
			m.take(m.heap[0], before)
			m.sink(0)
		}
		for c.reset(m.heap[0].start); len(m.heap) > 0 && m.heap[0].start == c.T; m.sink(0) {
			r := m.heap[0]
			r.mergeInto(p, c)
			more := r.next()
			if r.Bad || len(c.settled) != 0 && len(c.settled) != len(p.Reducers) {
				return errSheet
			}
			if last := len(m.heap) - 1; !more {
				m.heap[0], m.heap = m.heap[last], m.heap[:last]
			}
		}
	}
	return nil
}

func (m *merger) sink(i int) {
	for h := m.heap; 2*i+1 < len(h); {
		child := 2*i + 1
		if child+1 < len(h) && h[child+1].start < h[child].start {
			child++
		}
		if h[i].start <= h[child].start {
			return
		}
		h[i], h[child], i = h[child], h[i], child
	}
}
