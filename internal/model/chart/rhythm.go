package chart

import (
	"math"
	"slices"
)

const (
	// alike is how many times longer or shorter than a period an interval must be to have missed it.
	alike = 1.25
	// skipSurprise is -ln of the chance that a sensor which skips readings at random is given an outage for it.
	skipSurprise = 4
)

// silences says of each gap whether a sensor with a fixed period missed too many readings in it. Such gaps are no
// silences if they are too many to be exceptions, or so many in a row that the sensor has slowed down.
func (l *Line) silences() []bool {
	limit, silent, count := l.longestOnClock(), make([]bool, len(l.Gaps)), 0
	tooLong := func(i int) bool { return distance(l.Gaps[i].BeforeT, l.Gaps[i].AfterT) > limit }
	for from := 0; from < len(silent); {
		to := from
		for to < len(silent) && tooLong(to) && (to == from || l.Gaps[to].BeforeT == l.Gaps[to-1].AfterT) {
			to++
		}
		count += to - from
		for i := from; i < to; i++ {
			silent[i] = to-from < fewestForPace
		}
		from = max(to, from+1)
	}
	if count > mostOutages(float64(l.RawPoints-1)) {
		clear(silent)
	}
	return silent
}

// longestOnClock returns the longest interval to expect of a sensor that mostly keeps one period. It depends on how
// often the sensor misses a reading, and not on how long it then stays silent.
func (l *Line) longestOnClock() float64 {
	known := lengths(l.Gaps)
	if l.RawPoints == int64(len(l.T)) {
		known = l.steps()
	}
	slices.Sort(known)
	total, period, onTime := float64(l.RawPoints-1), known[len(known)/2], 0.0
	for _, length := range known {
		if length < alike*period && period < alike*length {
			onTime++
		}
	}
	switch {
	case total < fewestForPace || 2*onTime <= total:
		return math.Inf(1)
	case onTime == total:
		return outageIntervals * period
	}
	misses := (logarithm(total) + skipSurprise) / -logarithm(1-onTime/total)
	return period * max(outageIntervals, 1+misses)
}
