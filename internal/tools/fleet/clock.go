package fleet

import "math"

const (
	// rateSpread is how far a clock's period lies from its sensor's at most: one part in this many.
	rateSpread = 20
	// missOneIn is how rarely a reading is lost on its way.
	missOneIn = 2000
)

// ownClock times one series that shares its clock with no other. It has a period and a phase of its
// own. A reading is late by up to the sensor's jitter, but mostly by little, and its time is cut to the
// sensor's resolution. Times ascend as long as the shortest period exceeds jitter plus resolution.
type ownClock struct {
	period, phase, jitter, resolution int64
	keepUpTo                          uint64
}

func newOwnClock(s *sensor, key uint64) ownClock {
	spread := s.period / rateSpread
	period := s.period - spread + int64(hash(key, -1)%uint64(2*spread))
	// Most run on a timer that is set in whole units. The others poll in a loop, and drift through the units.
	if hash(key, -3)%4 != 0 {
		period -= period % s.resolution
	}
	return ownClock{
		period: period, phase: int64(hash(key, -2) % uint64(period)), jitter: s.jitter, resolution: s.resolution,
		keepUpTo: (math.MaxUint32 - math.MaxUint32/missOneIn) / max(1, s.keepOneIn),
	}
}

// ticks returns the ticks that fall in [start, end). A signal may be dear for even one, and most short ranges have none.
func (c ownClock) ticks(key uint64, start, end int64) (first, stop int64) {
	first, stop = max(0, start-c.phase-c.jitter)/c.period, (end-c.phase)/c.period+2
	for first < stop && c.timeOf(hash(key, first), first) < start {
		first++
	}
	for first < stop && c.timeOf(hash(key, stop-1), stop-1) >= end {
		stop--
	}
	return first, stop
}

// timeOf returns the time of a tick, whose hash is h.
func (c ownClock) timeOf(h uint64, tick int64) int64 {
	late := int64((h >> 48) * (h >> 32 & math.MaxUint16) * uint64(c.jitter) >> 32)
	at := tick*c.period + c.phase + late
	return at - at%c.resolution
}

// stamp is like sensor.stamp.
func (c ownClock) stamp(key uint64, tick int64, t []int64, v []float64, start, end int64) int {
	kept := 0
	for i, value := range v {
		h := hash(key, tick+int64(i))
		at := c.timeOf(h, tick+int64(i))
		if h&math.MaxUint32 <= c.keepUpTo && at >= start && at < end {
			t[kept], v[kept] = at, value
			kept++
		}
	}
	return kept
}
