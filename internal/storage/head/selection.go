package head

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/format/packed"
)

// Selection is the points of a head in [first, last] that were written by index upTo, in time order. It can be
// pointed at one head after another, which is quicker while they have one shape.
type Selection struct {
	first, last int64
	upTo        uint64
	indexed     bool // fill in index

	// These are valid until the next head is selected.
	T         []int64
	V         []float64
	Index     []uint64
	SameTimes bool // t and index are those of the head before

	shape  Shape
	layout layout
	warmed *Rows
	// The points of the fragments that reach into the span, as they came.
	cameT     []int64
	cameV     []float64
	cameIndex []uint64
	cameEnds  []int32  // of each fragment
	order     []places // the selected ones among them, in time order

	fragments, points sorter[places]

	sortedT     []int64
	sortedV     []float64
	sortedIndex []uint64
}

// places is some neighbouring ones in a list.
type places struct{ from, to int32 }

// WrittenBy returns a selection of all points up to an index.
func WrittenBy(index uint64) *Selection {
	return &Selection{first: math.MinInt64, last: math.MaxInt64, upTo: index}
}

// Between returns a selection of all points in [first, last], with their indexes.
func Between(first, last int64) *Selection {
	return &Selection{first: first, last: last, upTo: math.MaxUint64, indexed: true}
}

// Reset forgets the last head, which may be of another state than the next.
func (s *Selection) Reset() { s.shape, s.warmed = noShape, nil }

// Bytes returns about how much memory it holds.
func (s *Selection) Bytes() int { return 16 * cap(s.cameT) }

// Aim chooses other points, and keeps the selection's memory.
func (s *Selection) Aim(first, last int64, upTo uint64) {
	if first != s.first || last != s.last || upTo != s.upTo {
		s.first, s.last, s.upTo, s.shape = first, last, upTo, noShape
	}
}

// Of selects the points of a head.
func (s *Selection) Of(h *Head) *Selection {
	s.SameTimes, s.shape, s.cameV = h.HasShape(s.shape), h.Shape(), s.cameV[:0]
	if s.SameTimes && s.layout.end >= 0 {
		s.cameV = s.layout.appendValues(s.cameV, h, len(s.cameT))
		s.V = pick(s, s.cameV, &s.sortedV)
		return s
	}
	if !s.SameTimes {
		s.cameT, s.cameIndex, s.cameEnds = s.cameT[:0], s.cameIndex[:0], s.cameEnds[:0]
		s.layout.reset()
	}
	late := false
	for w := h.walk(s.first, s.last); h.last >= s.first && w.next() && w.index <= s.upTo; {
		s.cameV = packed.ReadValues(s.cameV, w.values, w.times.N)
		if s.SameTimes {
			continue
		}
		s.layout.note(&w)
		s.cameT, late = w.times.Append(s.cameT), late || w.late
		s.cameEnds = append(s.cameEnds, int32(len(s.cameT)))
		for s.indexed && len(s.cameIndex) < len(s.cameT) {
			s.cameIndex = append(s.cameIndex, w.index)
		}
	}
	if !s.SameTimes {
		s.arrange(s.addRows(h) || late)
		s.T = pick(s, s.cameT, &s.sortedT)
		if s.indexed {
			s.Index = pick(s, s.cameIndex, &s.sortedIndex)
		}
	}
	s.V = pick(s, s.cameV, &s.sortedV)
	return s
}

// addRows adds the head's fragments in rows to those that came, and reports whether any may be out of order.
func (s *Selection) addRows(h *Head) (late bool) {
	rows, reader := h.rows.near(s.first, s.last), placeReader{place: h.place()}
	if len(rows) == 0 {
		return false
	}
	own := len(s.cameT)
	if h.rows != s.warmed { // the series before has loaded them
		warm(rows, reader.place)
	}
	s.warmed = h.rows
	for len(rows) > 0 {
		rows = rows[s.addRow(&reader, rows):]
	}
	return (h.rows.overlaps || own > 0) && !slices.IsSorted(s.cameT)
}

// room returns the times and values that came, lengthened by at least so many.
func (s *Selection) room(more int) (t []int64, v []float64) {
	if min(cap(s.cameT), cap(s.cameV)) < len(s.cameT)+more {
		s.cameT, s.cameV = slices.Grow(s.cameT, more), slices.Grow(s.cameV, more)
	}
	return s.cameT[:cap(s.cameT)], s.cameV[:cap(s.cameV)]
}

// addRow adds the first of some rows, and those after it that are like it. It returns how many rows that is.
func (s *Selection) addRow(reader *placeReader, rows []Row) (read int) {
	t, v := s.room(len(rows) + packed.BlockLen)
	n, r, ends := len(s.cameT), &rows[0], s.cameEnds
	if r.ref != reader.ref && r.ref != nil {
		reader.refer(r.ref)
	}
	switch together := r.ref != nil && !reader.absent && !s.indexed; {
	case r.index > s.upTo:
		return 1
	case r.ref == nil && !s.indexed:
		read, ends = readPlainRows(rows, reader.place, s.upTo, t, v, n, ends)
	case together && r.shared == 0:
		read, ends = reader.readFragments(rows, s.upTo, t, v, n, ends)
	case together && r.shared == 1:
		read, ends = reader.readLines(rows, s.upTo, t, v, n, ends)
	default:
		if count := reader.read(r, t[n:], v[n:]); count > 0 {
			ends = append(ends, int32(n+count))
		}
		read = 1
	}
	if len(ends) > len(s.cameEnds) {
		n = int(ends[len(ends)-1])
		s.cameT, s.cameV, s.cameEnds = t[:n], v[:n], ends
	}
	for s.indexed && len(s.cameIndex) < n {
		s.cameIndex = append(s.cameIndex, r.index)
	}
	return read
}

// lengthened returns a list with at least so many more items.
func lengthened[T any](list []T, more int) []T {
	if len(list)+more > cap(list) {
		list = slices.Grow(list, more)
	}
	return list[:cap(list)]
}

// arrange works out which of the points that came are selected, and in what order. Requests that overtake each other
// seldom interleave, so it sorts whole fragments, and then only the points of those that overlap.
func (s *Selection) arrange(late bool) {
	s.order = s.order[:0]
	if !late {
		s.take(s.clip(0, len(s.cameT)))
		return
	}
	for rest := s.sortedFragments(); len(rest) > 0; {
		n, last := 1, s.cameT[rest[0].V.to-1]
		for ; n < len(rest) && rest[n].T < last; n++ {
			last = max(last, s.cameT[rest[n].V.to-1])
		}
		if n == 1 {
			s.take(rest[0].V)
		} else {
			s.takeInterleaved(rest[:n])
		}
		rest = rest[n:]
	}
}

// clip returns the selected part of some points that came in order.
func (s *Selection) clip(from, to int) places {
	i, j := Span(s.cameT[from:to], s.first, s.last)
	return places{int32(from + i), int32(from + max(i, j))}
}

// sortedFragments returns the selected part of each fragment that has one, by its first time.
func (s *Selection) sortedFragments() []Timed[places] {
	s.fragments.reset()
	from := 0
	for _, to := range s.cameEnds {
		if part := s.clip(from, int(to)); part.from < part.to {
			s.fragments.add(s.cameT[part.from], part)
		}
		from = int(to)
	}
	return s.fragments.sorted()
}

func (s *Selection) takeInterleaved(fragments []Timed[places]) {
	s.points.reset()
	for _, f := range fragments {
		for i := f.V.from; i < f.V.to; i++ {
			s.points.add(s.cameT[i], places{i, i + 1})
		}
	}
	for _, p := range s.points.sorted() {
		s.take(p.V)
	}
}

// take adds the next points in time.
func (s *Selection) take(next places) {
	if n := len(s.order); n > 0 && s.order[n-1].to == next.from {
		s.order[n-1].to = next.to
		return
	}
	s.order = append(s.order, next)
}

// pick returns the selected items of a list that is in the order they came.
func pick[T any](s *Selection, came []T, sorted *[]T) []T {
	if len(s.order) == 1 {
		return came[s.order[0].from:s.order[0].to]
	}
	list := buffers.Grow((*sorted)[:0], len(came))
	for _, next := range s.order {
		if next.to == next.from+1 { // which spares a call
			list = append(list, came[next.from])
		} else {
			list = append(list, came[next.from:next.to]...)
		}
	}
	*sorted = list
	return list
}

// layout is where the values lie in the first fragments of a head. It holds for all heads of that shape, which can
// then be read without their times.
type layout struct {
	fragments []fragmentLayout
	end       int // in the head that was walked, or -1 if the walk passed over some fragment
}

type fragmentLayout struct{ beforeValues, points uint16 }

func (l *layout) reset() { l.fragments, l.end = l.fragments[:0], 0 }

// note adds the fragment at hand.
func (l *layout) note(w *walk) {
	if w.start != l.end {
		l.end = -1
		return
	}
	l.fragments = append(l.fragments, fragmentLayout{uint16(len(w.data) - len(w.values) - w.start), uint16(w.times.N)})
	l.end = w.at
}

// endIn returns where the fragments end in another head.
func (l *layout) endIn(h *Head) (at int) {
	rest, points := l.fragments, 0
	for _, m := range h.allMarks() { // they end fragments, so only those after the last need to be read
		n := 0
		for ; n < len(rest) && points < m.total; n++ {
			points += int(rest[n].points)
		}
		if points != m.total {
			break
		}
		at, rest = m.at, rest[n:]
	}
	for _, f := range rest {
		at += int(f.beforeValues)
		at += packed.ValuesSize(h.data[at:], int(f.points))
	}
	return at
}

// appendValues appends the values that the fragments have in another head.
func (l *layout) appendValues(v []float64, h *Head, points int) []float64 {
	v = buffers.Grow(v, points)
	data := h.data
	for _, f := range l.fragments {
		n := len(v)
		v, data = v[:n+int(f.points)], data[f.beforeValues:]
		data = data[packed.ReadBlock(v[n:], data):]
	}
	return v
}
