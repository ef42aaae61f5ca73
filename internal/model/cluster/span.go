package cluster

import (
	"cmp"
	"math"
)

//msgp:ignore Span

// SpanStep is how many spans of one length make up one of the next.
const SpanStep = 4

// WidestSpan is the most windows that a span has.
const WidestSpan = 64

// Span is 1, 4, 16 or 64 windows in a row, aligned to that length.
type Span struct {
	First  int64 // its first window
	Length int64
}

// SpanAround returns the span of a length that has a window.
func SpanAround(window, length int64) Span { return Span{window &^ (length - 1), length} }

// OneWindow returns the span that is just a window.
func OneWindow(window int64) Span { return Span{window, 1} }

// CompareSpans orders spans by their first windows, and then by length.
func CompareSpans(a, b Span) int {
	return cmp.Or(cmp.Compare(a.First, b.First), cmp.Compare(a.Length, b.Length))
}

// Stored returns the span's length as FileRef.Span has it.
func (s Span) Stored() uint8 {
	if s.Length == 1 {
		return 0
	}
	return uint8(s.Length)
}

// Last returns the span's last window.
func (s Span) Last() int64 { return s.First + s.Length - 1 }

// Has reports whether a window lies in the span.
func (s Span) Has(window int64) bool { return s.First <= window && window <= s.Last() }

// Times returns the first and the last time in a span that has any.
func (s Span) Times(sliceNanos int64) (first, last int64) {
	first, last = math.MinInt64, math.MaxInt64
	if s.First > WindowOf(first, sliceNanos) {
		first = s.First * sliceNanos
	}
	if s.Last() < WindowOf(last, sliceNanos) {
		last = (s.Last()+1)*sliceNanos - 1
	}
	return first, last
}

// Pivot returns the window that chooses the span's holders. Stored data depends on this function.
//
// Spans of one length take each of their four parts in turn, and those do likewise. So neighbours have an even pivot and
// an odd one, and a quarter of what merges into a span is on its holders already.
func (s Span) Pivot() int64 {
	turn := (s.First / s.Length) & (SpanStep - 1)
	return s.First + turn*(s.Length-1)/(SpanStep-1)
}
