package head

import (
	"math"

	"github.com/shardline/shardline/internal/format/packed"
)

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
	w := h.tour(first, last, upTo)
	for len(w.marks) > 0 && w.marks[0].index <= since && w.marks[0].first >= first && w.marks[0].latest <= last {
		m := &w.marks[0]
		o.add(m.first, m.latest, m.points)
		w.walkState, w.marks = m.walkState, w.marks[1:]
	}
	for earliestNew = math.MaxInt64; w.next(); {
		from, to, count := w.times.First, w.lastTime, w.times.N
		if from < first || to > last {
			var block [packed.BlockLen]int64
			t := w.times.Append(block[:0])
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
	}
	return o, earliestNew
}
