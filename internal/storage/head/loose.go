package head

import "slices"

// loose bounds the times of the points that a device's heads hold themselves. Those are of its first writes, as a
// rule, and a backfill in no order would find all its later ones inside one span of them. So each write has its own.
type loose struct {
	all   span
	spans []span
	index uint64 // that wrote the last of those
}

const maxLooseSpans = 64

func (l *loose) add(first, last int64, index uint64) {
	switch n := len(l.spans); {
	case n == 0:
		l.all, l.spans = span{first, last}, []span{{first, last}}
	case index == l.index || n == maxLooseSpans:
		l.spans[n-1].widen(first, last)
	default:
		l.spans = append(l.spans, span{first, last})
	}
	l.all.widen(first, last)
	l.index = index
}

func (l *loose) mayHave(s span) bool {
	return len(l.spans) > 0 && l.all.meets(s) && slices.ContainsFunc(l.spans, s.meets)
}
