// Package head holds the unsealed points of one series, packed as they came, each with the log index that wrote it.
package head

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/format/packed"
)

// Head is the unsealed points of one series, as fragments in the order they came. No time repeats.
//
//	fragment   | log index, less the previous fragment's | block of times | block of values |
//
// The times count from the latest before them. The values are the bytes that came in the write.
// More fragments may lie in the Rows of its device. The fields are about the head's own, and the methods about all.
type Head struct {
	data  []byte
	last  int64  // no point is later; zero if there is none
	index uint64 // of the last fragment
	// tag is its shape, above its place in rows. Heads of one shape have the same fragments but for their values, so what is
	// worked out for one series holds for the next. An empty head has the shape zero, and no other shape is given out twice.
	tag   uint64
	guide *guide // only in a long or shuffled head
	rows  *Rows
}

const (
	placeBits = 12
	placeMask = 1<<placeBits - 1
)

// Shape is for HasShape, and cannot be compared otherwise.
type Shape struct {
	_      [0]func()
	number uint64
}

// noShape is one that no head has.
var noShape = Shape{number: math.MaxUint64}

func (h *Head) place() int            { return int(h.tag & placeMask) }
func (h *Head) ownShape() uint64      { return h.tag >> placeBits }
func (h *Head) setShape(shape uint64) { h.tag = shape<<placeBits | h.tag&placeMask }

// Empty reports whether it has no point.
func (h *Head) Empty() bool {
	return len(h.data) == 0 && (h.rows == nil || !slices.ContainsFunc(h.rows.list, func(r Row) bool { return r.Has(h.place()) }))
}

// Own returns the fragments that are not in rows, which are valid until the head changes.
func (h *Head) Own() []byte { return h.data }

// Last returns the time of the latest point, or the least time if there is none.
func (h *Head) Last() int64 {
	last := int64(math.MinInt64)
	if len(h.data) > 0 {
		last = h.last
	}
	if h.rows == nil {
		return last
	}
	w := h.tour(math.MinInt64, math.MaxInt64, math.MaxUint64)
	for i := len(h.rows.list) - 1; i >= 0; i-- {
		r := &h.rows.list[i]
		if r.first < last && uint64(last-r.first) >= h.rows.widest {
			break
		}
		if r.Has(h.place()) {
			w.enter(r)
			last = max(last, w.lastTime)
		}
	}
	return last
}

// HasFrom reports whether it has a point at t or later. As a rule one row's counts tell.
func (h *Head) HasFrom(t int64) bool {
	if len(h.data) > 0 && h.last >= t {
		return true
	}
	rows := h.rows.near(math.MinInt64, math.MaxInt64)
	for i := len(rows) - 1; i >= 0 && rows[i].first >= t; i-- {
		if rows[i].Has(h.place()) {
			return true
		}
	}
	return len(rows) > 0 && rows[0].first < t && h.Holds(t, math.MaxInt64, 0, math.MaxUint64)
}

// Shape returns the head's, or one that no head has if its device has rows.
func (h *Head) Shape() Shape {
	if h.inRows() {
		return noShape
	}
	return Shape{number: h.ownShape()}
}

// HasShape is true only if the head of that shape had the same fragments, but for their values.
func (h *Head) HasShape(shape Shape) bool { return h.ownShape() == shape.number && !h.inRows() }

// Bare reports whether the head itself holds no memory.
func (h *Head) Bare() bool { return cap(h.data) == 0 }

// EachOwnTimes gives f the times of each fragment that is not in a row, in the memory of buffer.
func (h *Head) EachOwnTimes(buffer *[]int64, f func(t []int64)) {
	for w := h.walk(math.MinInt64, math.MaxInt64); w.next(); {
		*buffer = w.times.Append((*buffer)[:0])
		f(*buffer)
	}
}

// endsBefore is a quick test that all points are earlier than t.
func (h *Head) endsBefore(t int64) bool { return (h.last < t || len(h.data) == 0) && !h.inRows() }

// noteLoose tells the device's rows of points that the head itself gets.
func (h *Head) noteLoose(first, last int64, index uint64) {
	if h.rows != nil {
		h.rows.loose.add(first, last, index)
	}
}

// appendStart appends a fragment of ascending times, up to its values.
func (h *Head) appendStart(dst []byte, t []int64, index uint64) []byte {
	return packed.AppendTimes(binary.AppendUvarint(dst, index-h.index), t, h.last)
}

// extend adds a fragment whose last time is given, and returns its size.
func (h *Head) extend(start, values []byte, last int64, index uint64) (bytes int) {
	n, bytes := len(h.data), len(start)+len(values)
	if n+bytes > cap(h.data) {
		h.data = withCapacity(h.data, n+bytes+n/2)
	}
	h.data, h.index = packed.AppendShort(packed.AppendShort(h.data, start), values), index
	if n == 0 || last > h.last {
		h.last = last
	}
	return bytes
}

func withCapacity(data []byte, capacity int) []byte {
	return append(slices.Grow([]byte(nil), capacity), data...)
}

// walkState is what the fragments before a place leave for the next.
type walkState struct {
	at     int
	index  uint64
	latest int64
}

// walk goes through the fragments of a head that may have points in a span.
type walk struct {
	data        []byte
	marks       []mark
	first, last int64
	walkState
	lates int // fragments so far

	// The fragment at hand.
	start    int
	times    packed.Times
	lastTime int64
	values   []byte // and what follows them
	late     bool   // an earlier fragment has a later point than its first
}

func (h *Head) walk(first, last int64) walk {
	return walk{data: h.data, marks: h.allMarks(), first: first, last: last}
}

// next returns false at the end, or at bytes that are no fragment, in which case w.at stays before the end.
func (w *walk) next() bool {
	for {
		for len(w.marks) > 0 && (w.at >= w.marks[0].at || w.marks[0].latest < w.first || w.marks[0].first > w.last) {
			w.walkState, w.marks = w.marks[0].walkState, w.marks[1:]
		}
		if w.at >= len(w.data) {
			return false
		}
		step, indexSize := uint64(w.data[w.at]), 1
		if step >= 0x80 {
			step, indexSize = binary.Uvarint(w.data[w.at:])
		}
		if indexSize <= 0 {
			return false
		}
		timesSize := w.times.Open(w.data[w.at+indexSize:], w.latest)
		if timesSize == 0 || w.times.N == 0 {
			return false
		}
		w.values = w.data[w.at+indexSize+timesSize:]
		valuesSize := packed.ValuesSize(w.values, w.times.N)
		if valuesSize == 0 {
			return false
		}
		w.lastTime, w.late = w.times.Last(), w.at > 0 && w.times.First < w.latest
		if w.at == 0 || w.lastTime > w.latest {
			w.latest = w.lastTime
		} else {
			w.lates++
		}
		w.start = w.at
		w.at, w.index = w.at+indexSize+timesSize+valuesSize, w.index+step
		if w.lastTime >= w.first && w.times.First <= w.last {
			return true
		}
	}
}

// Holds reports whether a point in [first, last] was written after index after, and no later than upTo.
func (h *Head) Holds(first, last int64, after, upTo uint64) bool {
	if h.endsBefore(first) || h.index <= after && !h.inRows() {
		return false
	}
	if len(h.data) > 0 && first <= h.last && h.last <= last && after == 0 && h.index <= upTo {
		return true
	}
	for w := h.tour(first, last, upTo); w.next(); {
		if w.index <= after {
			continue
		}
		if w.times.First >= first {
			return true
		}
		t := w.readTimes(new(Block))
		if i, _ := slices.BinarySearch(t, first); i < len(t) && t[i] <= last {
			return true
		}
	}
	return false
}

// AppendStored appends the head's points at any of the ascending times, in time order.
func (h *Head) AppendStored(found []Point, times []int64) []Point {
	if h.endsBefore(times[0]) {
		return found
	}
	w := h.tour(times[0], times[len(times)-1], math.MaxUint64)
	return inOrder(w.search(found, times))
}

// Writer adds points to heads, and gives them their shapes.
type Writer struct {
	shapes uint64 // given out so far
	start  []byte // of the last fragment
	marks  []mark // of its head, if it brought one
	values []byte
	spare  []byte
	t      []int64
	v      []float64

	gathered []fragment
	repacked []byte // the values of those that were coded
}

// ScratchBytes returns about how much memory it keeps for reuse.
func (hw *Writer) ScratchBytes() int {
	return cap(hw.values) + cap(hw.spare) + cap(hw.repacked) + 8*(cap(hw.t)+cap(hw.v))
}

// Shed lets go of the memory that a large write has left.
func (hw *Writer) Shed() { *hw = Writer{shapes: hw.shapes} }

// Add adds ascending points at times that the head lacks, and returns the bytes that they take.
func (hw *Writer) Add(h *Head, t []int64, v []float64, index uint64) (bytes int) {
	hw.values = packed.AppendValues(hw.values[:0], v)
	return hw.AddPacked(h, t, nil, hw.values, index)
}

// AddPacked is add for values that are packed already. block has the times, unless it is nil.
func (hw *Writer) AddPacked(h *Head, t []int64, block, values []byte, index uint64) (bytes int) {
	hw.shapes++
	h.setShape(hw.shapes)
	h.noteLoose(t[0], t[len(t)-1], index)
	if block != nil {
		hw.start = packed.AppendRebased(binary.AppendUvarint(hw.start[:0], index-h.index), block, t[0], h.last)
		return hw.lead(h, values, t[len(t)-1], index)
	}
	for ; len(t) > packed.BlockLen; t = t[packed.BlockLen:] {
		size := packed.ValuesSize(values, packed.BlockLen)
		hw.start = h.appendStart(hw.start[:0], t[:packed.BlockLen], index)
		bytes += hw.lead(h, values[:size], t[packed.BlockLen-1], index)
		values = values[size:]
	}
	hw.start = h.appendStart(hw.start[:0], t, index)
	return bytes + hw.lead(h, values, t[len(t)-1], index)
}

// lead adds the fragment that begins with hw.start, and notes the marks that it brings.
func (hw *Writer) lead(h *Head, values []byte, last int64, index uint64) (bytes int) {
	bytes, hw.marks = h.extend(hw.start, values, last, index), nil
	if h.crossed(bytes) {
		h.addMarks()
		hw.marks = h.guide.marks
	}
	return bytes
}

// Follow adds values to h at the times, at most a block of them, that the last head was given. They had one shape
// before that.
func (hw *Writer) Follow(h *Head, t []int64, values []byte, index uint64) (bytes int) {
	const word = 8
	n, last, start := len(h.data), t[len(t)-1], hw.start
	bytes = len(start) + len(values)
	if max(len(start), len(values)) <= word && min(cap(start), cap(values)) >= word && n > 0 && n+2*word <= cap(h.data) {
		buffer := h.data[n : n+2*word] // as extend does, with no call
		*(*[word]byte)(buffer) = [word]byte(start[:word])
		*(*[word]byte)(buffer[len(start):]) = [word]byte(values[:word])
		h.data, h.index, h.last = h.data[:n+bytes], index, max(h.last, last)
	} else {
		h.extend(start, values, last, index)
	}
	h.setShape(hw.shapes)
	h.noteLoose(t[0], last, index)
	switch {
	case hw.marks != nil:
		h.markLike(hw.marks)
	case h.crossed(bytes) && len(h.data)-h.lastMark().at >= 2*longHead: // its values are far larger than that head's
		h.addMarks()
	}
	return bytes
}

// rewrite keeps only the fragments that w has yet to go through, less their points in [first, last]. The head keeps
// its memory, so that a series in steady use allocates none.
func (hw *Writer) rewrite(h *Head, w walk, first, last int64) {
	used := len(h.data)
	hw.spare = append(append(hw.spare[:0], 0), h.data[w.at:]...)
	w.data, w.marks, w.at = hw.spare[1-min(w.at, 1):], nil, min(w.at, 1)
	*h = Head{data: h.data[:0], rows: h.rows, tag: h.tag & placeMask}
	if capacity := min(used+used/8, maxSpareRoom); cap(h.data) > capacity+used/8+16 {
		h.data = withCapacity(nil, capacity)
	}
	for w.next() {
		t, v := w.times.Append(hw.t[:0]), packed.ReadValues(hw.v[:0], w.values, w.times.N)
		hw.t, hw.v = t, v
		if i, j := Span(t, first, last); i < j {
			t, v = slices.Delete(t, i, j), slices.Delete(v, i, j)
		}
		if len(t) > 0 {
			hw.Add(h, t, v, w.index)
		}
	}
}

// maxSpareRoom limits the bytes that a head keeps for points that may never come.
const maxSpareRoom = 16 << 10

// AdoptShape gives h the shape of its neighbour, if it has that.
func (h *Head) AdoptShape(neighbour *Head) {
	if len(h.data) == 0 || h.last != neighbour.last || h.index != neighbour.index {
		return
	}
	a, b := h.walk(math.MinInt64, math.MaxInt64), neighbour.walk(math.MinInt64, math.MaxInt64)
	for from, to := 0, 0; a.next(); from, to = a.at, b.at {
		if !b.next() || string(a.data[from:len(a.data)-len(a.values)]) != string(b.data[to:len(b.data)-len(b.values)]) {
			return
		}
	}
	if !b.next() {
		h.setShape(neighbour.ownShape())
	}
}

// Restore makes data the fragments of an empty head.
func (hw *Writer) Restore(h *Head, data []byte) error {
	h.data = data[:0]
	w := walk{data: data, first: math.MinInt64, last: math.MaxInt64}
	for from := 0; w.next(); from = w.at {
		h.extend(data[from:w.at], nil, w.lastTime, w.index)
		h.noteLoose(w.times.First, w.lastTime, w.index)
	}
	if len(h.data) >= longHead {
		h.addMarks()
	}
	if w.at < len(data) {
		return errors.New("the head is damaged")
	}
	hw.shapes++
	h.setShape(hw.shapes)
	return nil
}
