package fleet

import (
	"cmp"
	"math"
	"slices"
)

// Lengths of time, in nanoseconds.
const (
	millisecond int64 = 1e6
	second            = 1000 * millisecond
	minute            = 60 * second
	day               = 24 * 60 * minute
)

// format is how a sensor rounds its readings.
type format int

const (
	full format = iota // every bit of a float64
	single
	integer
	oneDecimal
	twoDecimals
)

// A sensor reads its signal at every tick: tick k falls at k*period, plus some jitter.
type sensor struct {
	name       string
	signal     signal
	format     format
	period     int64
	jitter     int64  // a reading is late by up to this, which is less than period
	jitterUnit int64  // if it is not late by whole microseconds
	keepOneIn  uint64 // if above 1, a deadband drops the other readings
	// resolution, if set, gives each series a clock of its own, which counts in this unit. See ownClock.
	resolution int64
}

// chunkTicks keeps the passes over a long range in the processor's cache.
const chunkTicks = walkTicks

func (s *sensor) appendPoints(t []int64, v []float64, key, timeKey uint64, start, end int64) ([]int64, []float64) {
	if start >= end {
		return t, v
	}
	tick, stop := (start-s.jitter+s.period-1)/s.period, (end-1)/s.period+1
	stamp := s.stamp
	if s.resolution > 0 {
		c := newOwnClock(s, timeKey)
		tick, stop = c.ticks(timeKey, start, end)
		stamp = c.stamp
	}
	for tick < stop {
		n := int(min(stop-tick, chunkTicks-tick%chunkTicks))
		t, v = slices.Grow(t, n), slices.Grow(v, n)
		times, values := t[len(t):len(t)+n], v[len(v):len(v)+n]
		s.signal(key, tick, values)
		s.format.round(values)
		kept := stamp(timeKey, tick, times, values, start, end)
		t, v = t[:len(t)+kept], v[:len(v)+kept]
		tick += int64(n)
	}
	return t, v
}

// stamp gives the readings their times, moves those that are reported in [start, end) to the front, and counts them.
func (s *sensor) stamp(key uint64, tick int64, t []int64, v []float64, start, end int64) int {
	if s.jitter == 0 && s.keepOneIn <= 1 {
		for i := range t {
			t[i] = (tick + int64(i)) * s.period
		}
		return len(t)
	}
	kept := 0
	unit := cmp.Or(s.jitterUnit, 1000)
	keepUpTo, units := math.MaxUint32/max(1, s.keepOneIn), uint64(s.jitter/unit)
	for i, value := range v {
		h := hash(key, tick+int64(i))
		at := (tick+int64(i))*s.period + int64(h>>32*units>>32)*unit
		if h&math.MaxUint32 <= keepUpTo && at >= start && at < end {
			t[kept], v[kept] = at, value
			kept++
		}
	}
	return kept
}

func (f format) round(values []float64) {
	switch f {
	case full:
	case single:
		for i, v := range values {
			values[i] = float64(float32(v))
		}
	case integer:
		roundTo(values, 1)
	case oneDecimal:
		roundTo(values, 10)
	case twoDecimals:
		roundTo(values, 100)
	}
}

// roundTo rounds to multiples of 1/scale, and never to negative zero.
func roundTo(values []float64, scale float64) {
	for i, v := range values {
		values[i] = math.Floor(float64(v*scale)+0.5) / scale
	}
}
