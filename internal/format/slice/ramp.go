package slice

import "github.com/shardline/shardline/internal/base/vector"

// Ramp is leaves whose times are evenly spaced, and whose decimals rise by the same step. They have no fields.
type Ramp struct {
	First, End int // the run's points in it
	t, v       line
	mode       mode
}

// Time returns that of the run's point i.
func (r *Ramp) Time(i int) int64 { return r.t.from(i - r.First).base }

// Value returns that of the run's point i.
func (r *Ramp) Value(i int) float64 { return float64(r.v.from(i-r.First).base) / r.mode.power() }

// Points sets t and v to the run's points from i on.
func (r *Ramp) Points(t []int64, v []float64, i int) {
	at, number, power := r.Time(i), r.v.from(i-r.First).base, r.mode.power()
	for k := range t {
		t[k], v[k], at, number = at, float64(number)/power, at+r.t.step, number+r.v.step
	}
}

// Period returns after how many points the decimals have risen by a whole number over a power of two.
func (r *Ramp) Period() (points int) {
	points = 1
	for digits, step := r.mode&modeDigits, r.v.step; digits > 0; digits-- {
		if step%5 == 0 {
			step /= 5
		} else {
			points *= 5
		}
	}
	return points
}

// Ramp returns the ramp that the whole leaves from first on make, up to end at most. It may be empty.
func (r *Reader) Ramp(first, end int) (ramp Ramp, err error) {
	ramp.First, ramp.End, end = first*LeafLen, first*LeafLen, min(end, r.run.n/LeafLen)
	if first >= end || r.run.text {
		return ramp, nil
	}
	var leaves leafStream
	var c cursor
	for r.openLeaves(&leaves, first, end, false); ramp.End < end*LeafLen; ramp.End += LeafLen {
		u := r.next(&leaves, &c)
		times := (*columnHead)(c.b)
		at := times.size()
		if at >= c.end {
			return ramp, r.err // damage is found when the leaf is decoded whole
		}
		m, values := mode(c.b[at]), (*columnHead)(c.b[at+1:])
		if times[0] != 0 || m&^modeDigits != modeDecimal || values[0] != 0 {
			break
		}
		var t, v line
		t.base, t.step, _ = times.line()
		v.base, v.step, _ = values.line()
		if ramp.End == ramp.First {
			ramp.t, ramp.v, ramp.mode = t, v, m
		}
		if n := ramp.End - ramp.First; t != ramp.t.from(n) || v != ramp.v.from(n) || m != ramp.mode || !vector.IsModest(v.base, v.step*LeafLen, 1) {
			break
		}
		if err := r.check(u, &c, at+1+values.size() == c.end); err != nil {
			return ramp, err
		}
	}
	return ramp, nil
}
