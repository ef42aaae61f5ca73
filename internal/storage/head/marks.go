package head

import "math"

// mark ends a stretch of fragments, so that a walk can pass over it.
type mark struct {
	walkState
	first  int64 // the stretch's earliest time
	points int
	total  int // points, from the head's start
}

const (
	markBytes = 512           // of a stretch, at least
	longHead  = 4 * markBytes // a large fleet's heads are sealed before they have so many bytes
)

// crossed reports whether the last so many bytes may have made a mark due.
func (h *Head) crossed(bytes int) bool {
	n := len(h.data)
	return n >= longHead && (n-bytes)/markBytes != n/markBytes
}

func (h *Head) allMarks() []mark {
	if h.guide == nil {
		return nil
	}
	return h.guide.marks
}

// lastMark is zero if there is none.
func (h *Head) lastMark() mark {
	if marks := h.allMarks(); len(marks) > 0 {
		return marks[len(marks)-1]
	}
	return mark{}
}

// MarkedPoints is a quick lower bound on the points that are not in rows. It is zero for a short head.
func (h *Head) MarkedPoints() int { return h.lastMark().total }

func (h *Head) addMark(m mark) {
	g := h.guided()
	if g.marks == nil {
		g.marks = make([]mark, 0, 4)
	}
	g.marks = append(g.marks, m)
}

// addMarks marks the fragments that follow the last mark.
func (h *Head) addMarks() {
	last := h.lastMark()
	w := h.walkFrom(last.walkState)
	for first, points := int64(math.MaxInt64), 0; w.next(); {
		first, points = min(first, w.times.First), points+w.times.N
		if w.at-last.at >= markBytes || w.at == len(h.data) {
			last = mark{w.walkState, first, points, last.total + points}
			h.addMark(last)
			first, points = math.MaxInt64, 0
		}
	}
}

// markLike is addMarks for a head whose shape is that of one that is marked to its end. As a rule it needs no walk.
func (h *Head) markLike(marks []mark) {
	last, end := h.lastMark(), marks[len(marks)-1]
	m := mark{walkState{len(h.data), h.index, h.last}, math.MaxInt64, 0, end.total}
	for i := len(marks) - 1; i >= 0 && marks[i].total > last.total; i-- {
		m.first, m.points = min(m.first, marks[i].first), m.points+marks[i].points
	}
	if last.total+m.points == m.total {
		h.addMark(m)
	} else {
		h.addMarks()
	}
}
