package state

import (
	"math"

	"github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/format/packed"
)

// selection is the points of a head in [first, last] that were written by index upTo, in time order. It can be
// pointed at one head after another, which is quicker while they have one shape.
type selection struct {
	first, last int64
	upTo        uint64
	indexed     bool // fill in index

	// These are valid until the next head is selected.
	t         []int64
	v         []float64
	index     []uint64
	sameTimes bool // t and index are those of the head before

	shape  uint64
	layout layout
	// The points of the fragments that reach into the span, as they came.
	cameT     []int64
	cameV     []float64
	cameIndex []uint64
	// The selected ones among them: those from from on, unless order has their places.
	from  int
	order []tick
	late  []tick

	sortedT     []int64
	sortedV     []float64
	sortedIndex []uint64
}

// tick is a time and its place in a list.
type tick = timed[int]

func writtenBy(index uint64) *selection {
	return &selection{first: math.MinInt64, last: math.MaxInt64, upTo: index}
}

// aim chooses other points, and keeps the selection's memory.
func (s *selection) aim(first, last int64, upTo uint64) {
	if first != s.first || last != s.last || upTo != s.upTo {
		s.first, s.last, s.upTo, s.shape = first, last, upTo, math.MaxUint64
	}
}

func (s *selection) of(h *head) *selection {
	s.sameTimes, s.shape, s.cameV = h.shape == s.shape, h.shape, s.cameV[:0]
	if s.sameTimes && s.layout.end >= 0 {
		s.cameV = s.layout.appendValues(s.cameV, h, len(s.cameT))
		s.v = pick(s, s.cameV, &s.sortedV)
		return s
	}
	if !s.sameTimes {
		s.cameT, s.cameIndex = s.cameT[:0], s.cameIndex[:0]
		s.layout.reset()
	}
	late := false
	for w := h.walk(s.first, s.last); h.last >= s.first && w.next() && w.index <= s.upTo; {
		s.cameV = packed.ReadValues(s.cameV, w.values, w.times.N)
		if s.sameTimes {
			continue
		}
		s.layout.note(&w)
		s.cameT, late = w.times.Append(s.cameT), late || w.late
		for s.indexed && len(s.cameIndex) < len(s.cameT) {
			s.cameIndex = append(s.cameIndex, w.index)
		}
	}
	if !s.sameTimes {
		s.arrange(late)
	}
	s.v = pick(s, s.cameV, &s.sortedV)
	return s
}

// arrange works out which of the points that came are selected, and in what order.
func (s *selection) arrange(late bool) {
	s.order, s.late = s.order[:0], s.late[:0]
	if !late {
		from, to := span(s.cameT, s.first, s.last)
		s.from, s.t = from, s.cameT[from:max(from, to)]
	} else {
		for i, t := range s.cameT {
			switch n := len(s.order); {
			case t < s.first || t > s.last:
			case n == 0 || t > s.order[n-1].t:
				s.order = append(s.order, tick{t, i})
			default:
				s.late = append(s.late, tick{t, i})
			}
		}
		sortByTime(s.late)
		s.order, s.from, s.t = mergeInto(s.order, s.late), 0, nil
		s.t = pick(s, s.cameT, &s.sortedT)
	}
	if s.indexed {
		s.index = pick(s, s.cameIndex, &s.sortedIndex)
	}
}

// pick returns the selected items of a list that is in the order they came.
func pick[T any](s *selection, came []T, sorted *[]T) []T {
	if len(s.order) == 0 {
		return came[s.from:][:len(s.t)]
	}
	*sorted = buffers.Grow((*sorted)[:0], len(s.order))[:len(s.order)]
	for i, k := range s.order {
		(*sorted)[i] = came[k.v]
	}
	return *sorted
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
func (l *layout) endIn(h *head) (at int) {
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
func (l *layout) appendValues(v []float64, h *head, points int) []float64 {
	v = buffers.Grow(v, points)
	data := h.data
	for _, f := range l.fragments {
		n := len(v)
		v, data = v[:n+int(f.points)], data[f.beforeValues:]
		data = data[packed.ReadBlock(v[n:], data):]
	}
	return v
}
