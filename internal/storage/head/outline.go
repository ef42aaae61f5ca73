package head

import "math"

// Outline is how many points a stretch of a series has, and when the first and the last are.
type Outline struct{ First, Last, Count int64 }

func (o *Outline) add(first, last int64, count int) {
	if o.Count == 0 {
		o.First, o.Last = first, last
	}
	*o = Outline{min(o.First, first), max(o.Last, last), o.Count + int64(count)}
}

// Outline is of the points in [first, last] that were written by index upTo. earliestNew is the first time among
// those written after index since, which is no later than upTo.
func (h *Head) Outline(first, last int64, since, upTo uint64) (o Outline, earliestNew int64) {
	w, counted := h.tour(first, last, upTo), false
	for len(w.marks) > 0 && w.marks[0].index <= since && w.marks[0].first >= first && w.marks[0].latest <= last {
		m := &w.marks[0]
		o.add(m.first, m.latest, m.points)
		w.walkState, w.marks = m.walkState, w.marks[1:]
	}
	for earliestNew = math.MaxInt64; w.next(); {
		from, to, count := w.times.First, w.lastTime, w.times.N
		if from < first || to > last {
			t := w.readTimes(new(Block))
			i, j := Span(t, first, last)
			if i >= j {
				continue
			}
			from, to, count = t[i], t[j-1], j-i
		}
		o.add(from, to, count)
		if w.index > since {
			earliestNew = min(earliestNew, from)
		}
		if w.data == nil && !h.rows.overlaps && !counted { // this was the first of the rows
			o.Count, counted = o.Count+w.countMiddle(since), true
		}
	}
	return o, earliestNew
}

// countMiddle passes over the next rows that lie inside the span and were written by an index, but for the last of them
// that has a fragment. It returns their points, and decodes no time.
func (w *tour) countMiddle(upTo uint64) (points int64) {
	warm(w.rows, w.reader.place)
	rows, last := w.rows, 0
	for i := range rows {
		r := &rows[i]
		if r.index > upTo || r.last > w.last {
			break
		}
		if n := r.count(w.reader.place); n > 0 {
			points, last, w.rows = points+int64(last), n, rows[i:]
		}
	}
	return points
}
