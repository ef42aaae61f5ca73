package derive

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/formula"
)

// BlockPoints is how many points a Source should give at a time.
const BlockPoints = 1024

// Source gives the points that one input has in a span.
type Source interface {
	// Next returns the following ones, which last until the next call. It returns none only at the end.
	Next() (t []int64, v []float64)
}

// cursor goes along one input.
type cursor struct {
	Input
	source Source    // nil once it has ended
	t      []int64   // the points of its latest block that it has not passed
	v      []float64 //
	passed Carry
	drives bool    // its points give the result theirs
	marked bool    // it may have end marks
	spared *Spared // may be nil
	column []float64

	expiring expiring // its source, if the program Follows and it has a hold
	latched  float64  // if it is AtPoints
	points   []int64
}

// pointsAmong returns the times of so many of its next points and end marks, without the marks. ones is at least as long.
func (c *cursor) pointsAmong(n int, ones []float64) []int64 {
	if !c.marked || vector.Leading(c.v[:n], ones, true) == n {
		return c.t[:n]
	}
	c.points = c.points[:0]
	for i, v := range c.v[:n] {
		if isPoint(v) {
			c.points = append(c.points, c.t[i])
		}
	}
	return c.points
}

// load reports whether there is a point left.
func (c *cursor) load() bool {
	if len(c.t) == 0 && c.source != nil {
		if c.t, c.v = c.source.Next(); len(c.t) == 0 {
			c.source = nil
		}
	}
	return len(c.t) > 0
}

func (c *cursor) pass(n int) {
	if n > 0 {
		c.passed = Carry{chart.Point{T: c.t[n-1], V: c.v[n-1]}, true}
		c.t, c.v = c.t[n:], c.v[n:]
	}
}

// valuesAt passes all points up to the last of some times. It returns the value that holds at each, or null, and reports whether
// none is null. It lowers each of until, unless that is nil, to the last time at which that value may hold.
func (c *cursor) valuesAt(at, until []int64) (column []float64, whole bool) {
	if c.Hold == 0 {
		until = nil
	}
	if n := len(at); c.load() && len(c.t) >= n && sameTimes(at, c.t[:n]) {
		for i := range until {
			until[i] = min(until[i], HeldUntil(at[i], c.Hold))
		}
		column = c.v[:n]
		c.pass(n)
		return column, true
	}
	c.column, whole = slices.Grow(c.column[:0], len(at))[:len(at)], true
	for from := 0; from < len(at); {
		to := len(at)
		if c.load() {
			to = from + upTo(at[from:], c.t[len(c.t)-1])
		}
		if to == from {
			c.pass(len(c.t))
			continue
		}
		whole = c.follow(c.column[from:to], at[from:to], until[min(from, len(until)):]) && whole
		from = to
	}
	return c.column, whole
}

// follow is valuesAt for times that no later block matters to.
func (c *cursor) follow(column []float64, at, until []int64) (whole bool) {
	early := len(at)
	if len(c.t) > 0 {
		early, _ = slices.BinarySearch(at, c.t[0])
	}
	whole = c.repeat(column[:early], at[:early], until)
	column, at, until = column[early:], at[early:], until[min(early, len(until)):]
	if len(at) == 0 {
		return whole
	}
	n := upTo(c.t, at[len(at)-1])
	switch t := c.t[:n]; {
	case len(until) == 0 && sameTimes(at, t):
		copy(column, c.v)
	case len(until) == 0 && holdsOn(t, at[len(at)-1], c.Hold):
		spread(column, at, t, c.v)
	default:
		whole = c.weave(column, at, until, t) && whole
	}
	c.pass(n)
	return whole
}

// holdsOn reports whether each of some points holds until the next, and the last of them until a time.
func holdsOn(t []int64, last, hold int64) bool {
	for i := 1; i < len(t) && hold > 0; i++ {
		if uint64(t[i]-t[i-1]) > uint64(hold) {
			return false
		}
	}
	return HeldUntil(t[len(t)-1], hold) >= last
}

// repeat is follow for times before the next point.
func (c *cursor) repeat(column []float64, at, until []int64) (whole bool) {
	held, last := 0, HeldUntil(c.passed.T, c.Hold)
	if c.passed.Has {
		held = upTo(at, last)
	}
	formula.Fill(column[:held], c.passed.V)
	formula.Fill(column[held:], math.NaN())
	for i := range min(held, len(until)) {
		until[i] = min(until[i], last)
	}
	return held == len(at)
}

// weave is follow for any times from the first of the block's points t on.
func (c *cursor) weave(column []float64, at, until, t []int64) (whole bool) {
	k, v, oldest := 0, c.v[:len(t)], uint64(c.Hold-1)
	whole, column = true, column[:len(at)]
	for i, x := range at {
		for k+1 < len(t) && t[k+1] <= x {
			k++
		}
		if column[i] = v[k]; uint64(x-t[k]) > oldest {
			column[i], whole = math.NaN(), false
		}
		if i < len(until) {
			until[i] = min(until[i], HeldUntil(t[k], c.Hold))
		}
	}
	return whole
}
