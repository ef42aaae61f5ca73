package derive

import (
	"math"

	"github.com/shardline/shardline/internal/model/chart"
)

// An end mark is a point whose value is NaN, which no stored point has. The input holds no value from there until its next
// point, so the mark gives the result no point.

// A void is an end mark in the place of one of the input's own points. Other inputs may still give the result a point there.
const voidBits = 0x7ff8_0000_0000_0d1e

// isPoint reports whether a value that a Source gave is that of a point.
func isPoint(v float64) bool { return !math.IsNaN(v) || math.Float64bits(v) == voidBits }

// Ended is the Source of an input whose values the points of another series end. It has an end mark for each of those.
type Ended struct {
	Source Source
	By     Source
	// AtSameTime says that where both have a point, the mark takes the place of the input's. Otherwise there is no mark there.
	AtSameTime bool

	own, ends cursor // only their blocks are used
	begun     bool
	t         []int64
	v         []float64
}

// Next implements Source.
func (e *Ended) Next() ([]int64, []float64) {
	own, ends := &e.own, &e.ends
	if !e.begun {
		own.source, ends.source, e.begun = e.Source, e.By, true
	}
	if own.load() && (!ends.load() || ends.t[0] > own.t[len(own.t)-1]) {
		t, v := own.t, own.v
		own.pass(len(t))
		return t, v
	}
	e.t, e.v = e.t[:0], e.v[:0]
	for len(e.t) < BlockPoints && ends.load() {
		switch {
		case !own.load() || ends.t[0] < own.t[0]:
			e.t, e.v = append(e.t, ends.t[0]), append(e.v, math.NaN())
			ends.pass(1)
		case own.t[0] < ends.t[0]:
			e.t, e.v = append(e.t, own.t[0]), append(e.v, own.v[0])
			own.pass(1)
		case e.AtSameTime:
			e.t, e.v = append(e.t, own.t[0]), append(e.v, math.Float64frombits(voidBits))
			own.pass(1)
			ends.pass(1)
		default:
			e.t, e.v = append(e.t, own.t[0]), append(e.v, own.v[0])
			own.pass(1)
			ends.pass(1)
		}
	}
	return e.t, e.v
}

// EndedBy returns what Ended would carry, given the carry of the other series too.
func (c Carry) EndedBy(ender Carry, atSameTime bool) Carry {
	if c.Has && ender.Has && (ender.T > c.T || ender.T == c.T && atSameTime) {
		return Carry{Point: chart.Point{T: ender.T, V: math.NaN()}, Has: true}
	}
	return c
}

// isEndMark reports whether the carry is one.
func (c Carry) isEndMark() bool { return c.Has && math.IsNaN(c.V) }
