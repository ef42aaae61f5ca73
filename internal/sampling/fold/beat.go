package fold

import (
	"cmp"
	"math"
	"slices"
)

// A tag that rotates gives each series a steady pace of its own, as separate devices have. It shows in that all their points
// together keep one beat, and use each stroke once.

const (
	beatSlack   = 1.0 / 32 // the share by which a step may miss a number of strokes
	nearStrokes = 8        // over more, a clock may have drifted
)

// sharesOneBeat reports whether the family's points look like that.
func (f family) sharesOneBeat() bool {
	var points, slowest uint64
	for _, s := range f {
		if points += s.points; s.steady {
			slowest = max(slowest, s.pause)
		}
	}
	if slowest == 0 {
		return false
	}
	spells := f.spells(slowest)
	var working uint64
	for _, times := range spells {
		working += uint64(times[len(times)-1] - times[0])
	}
	if working == 0 || slices.ContainsFunc(f, func(s *suspect) bool { return s.staysAway(working) }) {
		return false
	}
	return keepsBeat(spells, float64(working)/float64(points-uint64(len(spells))))
}

// spells returns the known times of the family's points, in order, parted where all its series are silent for so long.
func (f family) spells(silence uint64) (spells [][]int64) {
	bursts, times := f.burstsAndTimes()
	for _, b := range bursts {
		if b.of.listed {
			continue
		}
		if times = append(times, b.first); b.last > b.first {
			times = append(times, b.last)
		}
	}
	slices.SortFunc(bursts, func(a, b burst) int { return cmp.Compare(a.first, b.first) })
	slices.Sort(times)
	reach := bursts[0].last
	for _, b := range bursts {
		if b.first > reach && uint64(b.first-reach) >= silence {
			n, _ := slices.BinarySearch(times, b.first)
			spells, times = append(spells, times[:n]), times[n:]
		}
		reach = max(reach, b.last)
	}
	return append(spells, times)
}

// staysAway reports whether a steady series has an outage of its own, in the time that its family is working.
func (s *suspect) staysAway(working uint64) bool {
	for _, b := range s.bursts {
		working -= min(working, uint64(b.last-b.first))
	}
	return s.steady && !s.listed && working/s.pause > 2*(s.cuts+2)
}

func keepsBeat(spells [][]int64, stroke float64) (kept bool) {
	for _, times := range spells {
		for i := 1; i < len(times); i++ {
			if n := float64(uint64(times[i]-times[i-1])) / stroke; n <= nearStrokes {
				if kept = math.Abs(n/max(1, math.Round(n))-1) <= beatSlack; !kept {
					return false
				}
			}
		}
	}
	return kept
}

// mayRotate reports whether a series begins well between the first two points of another. Those on one clock do not.
func mayRotate(all []track) bool {
	firsts := make([]int64, len(all))
	for i, t := range all {
		firsts[i] = t.first()
	}
	slices.Sort(firsts)
	return slices.ContainsFunc(all, func(t track) bool {
		quarter := int64((t.counted - t.idle) / max(1, t.points-1-t.pauses) / 4)
		i, _ := slices.BinarySearch(firsts, t.first()+quarter+1)
		return i < len(firsts) && firsts[i] <= t.first()+3*quarter
	})
}
