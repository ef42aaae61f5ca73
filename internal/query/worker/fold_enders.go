package worker

import (
	"slices"

	"github.com/shardline/shardline/internal/sampling/fold"
	"github.com/shardline/shardline/internal/sampling/sample"
)

// ender is a series whose points end the values of the one that is folded, such as its field's text.
type ender struct {
	sample.Part
	passed int     // of its points
	t      []int64 // the times of those after, as far as they have been read
	v      []float64
}

// next returns the time of its first point that has not been passed.
func (e *ender) next() (at int64, found bool) {
	if len(e.t) == 0 && e.passed < e.Len() && e.Err() == nil {
		e.t, e.v = e.AppendPoints(nil, e.v[:0], e.passed, min(e.passed+fold.BlockPoints, e.Len()))
	}
	if len(e.t) == 0 {
		return 0, false
	}
	return e.t[0], true
}

// pass goes beyond its points up to a time.
func (e *ender) pass(upTo int64) {
	for at, found := e.next(); found && at <= upTo; at, found = e.next() {
		e.t, e.passed = e.t[1:], e.passed+1
	}
}

// nextEnd returns the earliest time of the enders that has not been passed.
func (t *foldTask) nextEnd() (earliest int64, found bool) {
	for _, e := range t.enders {
		if at, has := e.next(); has && (!found || at < earliest) {
			earliest, found = at, true
		}
	}
	return earliest, found
}

// foldBetweenEnds gives the folder the block of points at hand, and cuts their line wherever an ender has a point between two.
// One at the very time of a number ends nothing.
func (t *foldTask) foldBetweenEnds(tests uint32, column fold.Column) {
	for times, values := t.times, t.values; len(times) > 0; {
		if at, found := t.nextEnd(); found && at < times[0] {
			t.folder.Cut(at)
		}
		for _, e := range t.enders {
			e.pass(times[0])
		}
		n := len(times)
		if at, found := t.nextEnd(); found {
			n, _ = slices.BinarySearch(times, at)
		}
		t.folder.Points(times[:n], values[:n], tests, column)
		times, values = times[n:], values[n:]
	}
}
