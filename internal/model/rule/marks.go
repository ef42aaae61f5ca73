package rule

import (
	"maps"
	"math"
	"slices"
)

// MaxSpans is how many marks a device has in one set. Past that, the nearest two merge.
const MaxSpans = 16

// Empty reports whether the span has no time.
func (s Span) Empty() bool { return s.From >= s.To }

// Length is that of a span that is not empty.
func (s Span) Length() uint64 { return uint64(s.To - s.From) }

// Meet returns the times that two spans share.
func (s Span) Meet(o Span) Span { return Span{max(s.From, o.From), min(s.To, o.To)} }

// Hull returns the least span that has both.
func (s Span) Hull(o Span) Span { return Span{min(s.From, o.From), max(s.To, o.To)} }

// Join is Hull, but leaves out a span that is empty.
func (s Span) Join(o Span) Span {
	switch {
	case s.Empty():
		return o
	case o.Empty():
		return s
	}
	return s.Hull(o)
}

// Including returns the span from one time up to and with another, as far as int64 reaches.
func Including(first, last int64) Span { return Span{first, min(last, math.MaxInt64-1) + 1} }

// Shift returns t+by, as far as int64 reaches.
func Shift(t, by int64) int64 {
	switch sum := t + by; {
	case by > 0 && sum < t:
		return math.MaxInt64
	case by < 0 && sum > t:
		return math.MinInt64
	default:
		return sum
	}
}

// Marks has ascending spans for each device, which do not touch. It may have more than was added, and never less.
type Marks map[string][]Span

// MarksOf undoes List.
func MarksOf(list []Mark) Marks {
	marks := Marks{}
	for _, m := range list {
		marks.Add(m.Device, m.Span)
	}
	return marks
}

// List returns the marks by device and time.
func (m Marks) List() (list []Mark) {
	for _, device := range slices.Sorted(maps.Keys(m)) {
		for _, s := range m[device] {
			list = append(list, Mark{device, s})
		}
	}
	return list
}

// Add marks a span.
func (m Marks) Add(device string, s Span) {
	if s.Empty() {
		return
	}
	spans := m[device]
	from := 0
	for from < len(spans) && spans[from].To < s.From {
		from++
	}
	to := from
	for ; to < len(spans) && spans[to].From <= s.To; to++ {
		s = s.Hull(spans[to])
	}
	if to == from+1 {
		spans[from] = s
		return
	}
	m[device] = bounded(slices.Replace(spans, from, to, s))
}

func bounded(spans []Span) []Span {
	if len(spans) <= MaxSpans {
		return spans
	}
	gap := func(i int) uint64 { return uint64(spans[i+1].From - spans[i].To) }
	nearest := 0
	for i := range len(spans) - 1 {
		if gap(i) < gap(nearest) {
			nearest = i
		}
	}
	return slices.Replace(spans, nearest, nearest+2, spans[nearest].Hull(spans[nearest+1]))
}

// Remove takes a span out of a device's marks.
func (m Marks) Remove(device string, s Span) {
	if s.Empty() {
		return
	}
	var left []Span
	for _, old := range m[device] {
		for _, part := range [...]Span{{old.From, min(old.To, s.From)}, {max(old.From, s.To), old.To}} {
			if !part.Empty() {
				left = append(left, part)
			}
		}
	}
	if len(left) == 0 {
		delete(m, device)
	} else {
		m[device] = bounded(left)
	}
}
