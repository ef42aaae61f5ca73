package derive

import (
	"math"

	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/model/chart"
)

// This file is for programs that are not Pointwise, which a snapshot below cluster.Version8 must have: a node of release 0.7.0
// knows no others. Their value begins only at a point, and holds until Where fails or an input ends, also past results that are
// not finite. That may depend on much earlier points. So a Stream leaves a Trace, from which a Chain makes up what lies between
// the spans. A program that is Pointwise leaves an empty one.

// Trace is how a span bears on the held values of others.
type Trace struct {
	// Breaks says that no value from before the span holds from the time At on, as there is a point there or none may hold.
	Breaks bool
	At     int64
	Tail   Carry // its last point, if nothing but the Program's Hold has ended that
}

// holder follows the result's value through a span.
type holder struct {
	Trace
	hold  int64
	since int64 // from when the Tail's value has held without a break
	until int64 // the last time at which the inputs of the latest row all hold
}

// follow takes a block's rows, with the last time at which the inputs of each all hold, unless that is for ever.
func (h *holder) follow(out *Held, rows []int64, values, truth []float64, until []int64) {
	for i, points := 0, 0; i < len(rows); i++ { // the rows [i, points) are known to have points
		at := rows[i]
		if h.until < at && h.until+1 < at {
			h.stop(out, h.until+1)
		}
		if h.until = math.MaxInt64; !vector.Passes(0, truth[i]) {
			h.stop(out, at)
			continue
		}
		if vector.Passes(values[i], 1) {
			if i >= points {
				points = i + vector.Leading(values[i:], truth[i:], true)
			}
			n := points - i
			if len(until) > 0 {
				n = unbroken(rows[i:i+n], until[i:])
			}
			h.stop(out, at)
			h.addPoints(out, rows[i:i+n], values[i:i+n])
			i += n - 1
		}
		if len(until) > 0 {
			h.until = until[i]
		}
	}
}

// unbroken returns how many rows come before the inputs first stop holding.
func unbroken(rows, until []int64) int {
	for i, at := range rows[1:] {
		if until[i] < at-1 {
			return i + 1
		}
	}
	return len(rows)
}

// addPoints takes some that have no other rows between them.
func (h *holder) addPoints(out *Held, t []int64, v []float64) {
	n := len(out.V)
	out.resize(n + len(t))
	first, last, held := out.First, out.Last[:len(out.First)], out.V[:len(out.First)]
	since, before, value, longest := t[0], t[0], v[0], uint64(h.hold-1)
	v = v[1:len(t)]
	for i, at := range t[1:] {
		if step := uint64(at - before - 1); v[i] != value || step > longest {
			first[n], last[n], held[n] = since, before+int64(min(step, longest)), value
			since, value, n = at, v[i], n+1
		}
		before = at
	}
	out.resize(n)
	h.since, h.Tail = since, Carry{chart.Point{T: before, V: value}, true}
}

// stop ends the value that holds, before a time.
func (h *holder) stop(out *Held, at int64) {
	if h.Tail.Has {
		out.add(h.since, min(at-1, HeldUntil(h.Tail.T, h.hold)), h.Tail.V)
		h.Tail.Has = false
	} else if !h.Breaks {
		h.Breaks, h.At = true, at
	}
}

func (h *holder) end(out *Held, last int64) {
	if h.until < last {
		h.stop(out, h.until+1)
	}
	if h.Tail.Has {
		out.add(h.since, min(last, HeldUntil(h.Tail.T, h.hold)), h.Tail.V)
	}
}

// Chain carries a series' held value from each of its spans into the next. The spans must leave no time out.
type Chain struct {
	Hold int64 // the Program's
	Tail Carry // that of the last span that Breaks
	held Held
}

// Enter returns what holds in the next span because of earlier ones. It lasts until the next call.
func (c *Chain) Enter(first, last int64, trace Trace) *Held {
	c.held.resize(0)
	last = min(last, HeldUntil(c.Tail.T, c.Hold))
	if c.Tail.Has && first <= last && (!trace.Breaks || trace.At > first) {
		if trace.Breaks {
			last = min(last, trace.At-1)
		}
		c.held.add(first, last, c.Tail.V)
	}
	if trace.Breaks {
		c.Tail = trace.Tail
	}
	return &c.held
}

// keepCuts is keep for such a Program that Cuts. A result that is not finite is no point, and cuts nothing.
func (s *Stream) keepCuts(rows []int64, values, truth []float64) {
	t, v := s.keptT[:0], values[:0]
	for i, at := range rows {
		if !vector.Passes(0, truth[i]) {
			t, v = append(t, at), append(v, math.NaN())
		} else if vector.Passes(values[i], 1) {
			t, v = append(t, at), append(v, values[i])
		}
	}
	s.T, s.V, s.keptT = t, v, t
}
