package derive

import (
	"math"
	"slices"
)

// expiring is the Source of an input with a hold. It has an end mark wherever a value outlasts that, so the input's value
// changes only at the times that it gives.
type expiring struct {
	source     Source // nil once it has ended
	hold, last int64  // last is that of the span
	until      int64  // of the latest point
	t          []int64
	v          []float64
}

// reset returns the carry as it stands just before the span.
func (e *expiring) reset(source Source, hold int64, carried Carry, first, last int64) Carry {
	e.source, e.hold, e.last, e.until = source, hold, last, math.MaxInt64
	switch until := HeldUntil(carried.T, hold); {
	case !carried.Has:
	case until < first-1:
		carried.V = math.NaN()
	default:
		e.until = until
	}
	return carried
}

func (e *expiring) Next() (t []int64, v []float64) {
	if e.source != nil {
		t, v = e.source.Next()
	}
	if len(t) > 0 && !e.endsBefore(t[0]) && holdsOn(t, t[len(t)-1], e.hold) {
		e.until = HeldUntil(t[len(t)-1], e.hold)
		return t, v
	}
	e.t, e.v = slices.Grow(e.t[:0], 2*len(t)), slices.Grow(e.v[:0], 2*len(t))
	for i, at := range t {
		if e.endsBefore(at) {
			e.addMark()
		}
		e.t, e.v, e.until = append(e.t, at), append(e.v, v[i]), HeldUntil(at, e.hold)
	}
	if len(t) == 0 {
		if e.source = nil; e.until < e.last {
			e.addMark()
		}
	}
	return e.t, e.v
}

// endsBefore reports whether some time before t has no value.
func (e *expiring) endsBefore(t int64) bool { return e.until < t && e.until+1 < t }

func (e *expiring) addMark() {
	e.t, e.v, e.until = append(e.t, e.until+1), append(e.v, math.NaN()), math.MaxInt64
}
