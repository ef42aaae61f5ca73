package fold

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/shardline/shardline/internal/model/series"
)

// suspect is a series in a second pass.
type suspect struct {
	pace
	device series.Device
	bursts []burst
	times  []int64 // if it is listed
	step   uint64  // the mean one within those
	shared uint64  // the points of the last weighing that rest on its bursts
	inStep uint64  // how many of its latest bursts began with another's, in that weighing
	alone  uint64  // and how many did not
	value  string  // of the tag by which it was last sorted
}

// burst is the points of a series from one cut to the next.
type burst struct {
	first, last int64
	of          *suspect
}

func newSuspect(t track, device series.Device) *suspect {
	s, busy := &suspect{pace: t.pace, device: device}, uint64(0)
	for from, to := 0, 1; to <= len(t.ends); to++ {
		if last := t.ends[to-1].Last.T; to == len(t.ends) || uint64(t.ends[to].First.T-last) >= t.cut {
			first := t.ends[from].First.T
			s.bursts, busy, from = append(s.bursts, burst{first, last, s}), busy+uint64(last-first), to
		}
	}
	for i := 0; t.listed && i < len(t.ends); i++ {
		s.times = append(s.times, t.ends[i].First.T)
	}
	s.step = max(1, busy/max(1, t.points-1-t.cuts))
	return s
}

// joinSlowRuns makes one steady burst of each long run of single points at the series' slow pace.
func (s *suspect) joinSlowRuns() {
	if s.slowPause == 0 || s.uncut > 0 {
		return
	}
	all, joined := s.bursts, s.bursts[:0]
	follows := func(a, b burst) bool {
		return a.first == a.last && b.first == b.last && uint64(b.first-a.last) < s.slowPause
	}
	for from, to := 0, 1; to <= len(all); to++ {
		if to < len(all) && follows(all[to-1], all[to]) {
			continue
		}
		if first, last := all[from].first, all[to-1].last; to-from >= longPoints {
			run := &suspect{pace: pace{pause: s.slowPause, steady: true}, device: s.device, step: uint64(last-first) / uint64(to-from-1)}
			joined = append(joined, burst{first, last, run})
		} else {
			joined = append(joined, all[from:to]...)
		}
		from = to
	}
	s.bursts = joined
}

// pointsIn returns about how many the series has in a part of a burst.
func (s *suspect) pointsIn(nanos uint64) uint64 {
	points := 1 + nanos/s.step
	if nanos%s.step > s.step/2 {
		points++
	}
	return points
}

// evidence counts the points of some families, each without its largest series.
type evidence struct {
	points uint64
	beside uint64 // those that come side by side with another series' of the family
	long   uint64 // those of them that do so for longPoints on end
}

// longPoints is more than two series of one device have side by side when one takes over from the other.
const longPoints = 16

func (e evidence) showsDevices() bool { return 2*e.beside > e.points || 10*e.long > e.points }

// weigh returns the evidence that a family is several devices.
func weigh(f family) (e evidence) {
	largest := slices.MaxFunc(f, bySize)
	for _, s := range f {
		if s.shared, s.inStep, s.alone = 0, 0, 0; s != largest {
			e.points += s.points
		}
	}
	bursts, times := f.aligned()
	var furthest []witness // for each doubling of the pace, the one that has reached furthest
	var together uint64
	for i, b := range bursts {
		beside, long := b.begunWith(bursts[:i]), uint64(0)
		noHandOver := b.of.noteBurst(bursts[:i], beside > 0)
		if together += beside; noHandOver && together >= witnessPoints || beside > 0 && together >= witnessPoints && b.of.steady && bursts[i-1].of.steady {
			long = beside // a device begins one turn at a time
		}
		for k := range furthest {
			w := &furthest[k]
			points := w.take(b)
			w.of.shared += points
			if beside = max(beside, points); w.taken >= longPoints {
				long = max(long, points)
			}
		}
		b.of.shared += beside
		if e.beside, e.long = e.beside+beside, e.long+long; b.of.steady {
			furthest = b.extend(furthest)
		}
	}
	for _, s := range f { // a pause that was not cut may lie just where the others have their points
		doubtful := min(s.shared, (s.uncut+s.step-1)/s.step)
		e.beside, e.long = e.beside-min(e.beside, doubtful), e.long-min(e.long, doubtful)
	}
	slices.Sort(times)
	e.beside = max(e.beside, together, uint64(len(times)-len(slices.Compact(times))))
	return e
}

// noteBurst counts the series' next burst, and reports whether it begins with the last one in a way that no change of a tag explains.
// A device may write both series at a change, but the one that takes over has then been silent since it last did so.
func (s *suspect) noteBurst(earlier []burst, together bool) bool {
	if !together {
		s.inStep, s.alone = 0, s.alone+1
		return false
	}
	other := earlier[len(earlier)-1].of
	bothWorked := s.alone > 0 && other.alone != 1 // its latest burst is this one's twin
	s.inStep, s.alone, other.alone = s.inStep+1, 0, 0
	return bothWorked || s.inStep >= witnessPoints
}

func (f family) burstsAndTimes() (bursts []burst, times []int64) {
	for _, s := range f {
		bursts, times = append(bursts, s.bursts...), append(times, s.times...)
	}
	return bursts, times
}

// moment returns how far apart two series' points may be and still have the same time. A collector that looks at its clock for each
// device gives times that are within a millisecond, and far closer than the steps of any series.
func (f family) moment() uint64 {
	var shortest uint64
	for _, s := range f {
		if s.median > 0 {
			shortest = min(cmp.Or(shortest, s.median), s.median)
		}
	}
	return min(shortest>>10, 1e6)
}

// aligned is burstsAndTimes in order, where a burst that follows another within a moment begins with it. Its series
// must have done so the last three times too, with single points, as one whose turn begins just after another's last point does not.
func (f family) aligned() (bursts []burst, times []int64) {
	bursts, times = f.burstsAndTimes()
	order := func(a, b burst) int {
		return cmp.Or(cmp.Compare(a.first, b.first), cmp.Compare(b.last, a.last), cmp.Compare(a.of.device, b.of.device))
	}
	slices.SortFunc(bursts, order)
	slices.Sort(times)
	moment, follows := f.moment(), map[*suspect]int{}
	for i := 1; i < len(bursts); i++ {
		b, late := &bursts[i], bursts[i].first-bursts[i-1].first
		if uint64(late) <= moment && follows[b.of] >= 3 {
			b.first, b.last = b.first-late, b.last-late
		}
		if follows[b.of]++; uint64(late) > moment || b.first != b.last {
			follows[b.of] = 0
		}
	}
	slices.SortFunc(bursts, order)
	return bursts, times
}

func bySize(a, b *suspect) int {
	return cmp.Or(cmp.Compare(a.points, b.points), cmp.Compare(b.device, a.device))
}

// sharedWith returns how many points the slower of two bursts has while both last. The other must have begun, and not ended.
func (b burst) sharedWith(a burst) uint64 {
	shared := uint64(min(a.last, b.last) - b.first)
	if a.of.uncut > 0 || b.of.uncut > 0 { // no more than weigh takes off for that time
		return shared / max(a.of.step, b.of.step)
	}
	return min(a.of.pointsIn(shared), b.of.pointsIn(shared))
}

// begunWith returns the points that a burst shares with those before it that begin at the same time. One device may be in two series
// as its tag changes, so two bursts that may hide turns must also pause together.
func (b burst) begunWith(earlier []burst) uint64 {
	n := len(earlier)
	if n == 0 || earlier[n-1].first != b.first {
		return 0
	}
	a := earlier[n-1]
	if a.of.uncut == 0 && b.of.uncut == 0 || n > 1 && earlier[n-2].first == b.first || a.last == b.last && b.of.cuts > 0 {
		return min(a.of.pointsIn(uint64(b.last-b.first)), b.of.pointsIn(uint64(b.last-b.first)))
	}
	return 1
}

// witness is a steady burst. As its series skips no point, any others in that time are another device's.
type witness struct {
	burst
	taken  uint64 // such points so far
	latest int64  // where the last burst of those began
}

// witnessPoints is how many a burst must have to show that single points are not its device's.
const witnessPoints = 8

// take returns how many points of a burst that began no earlier come side by side with this one. That is about one for each of
// its steps, since a short turn of one device may lie within a step.
func (w *witness) take(b burst) (points uint64) {
	if b.first >= w.last {
		return 0
	}
	withinAStep := w.first < b.first && b.last < w.last && uint64(b.last-b.first) < w.of.pause
	switch {
	case b.of.steady && !withinAStep:
		points = b.sharedWith(w.burst)
	case w.of.uncut > 0 || w.of.pointsIn(uint64(w.last-w.first)) < witnessPoints:
		return 0
	case !withinAStep:
		points = b.sharedWith(w.burst)
	case w.taken > 0 && uint64(b.first-w.latest) < w.of.step/2:
		return 0
	default:
		points = 1
	}
	w.taken, w.latest = w.taken+points, b.first
	return points
}

func (b burst) extend(furthest []witness) []witness {
	at := slices.IndexFunc(furthest, func(w witness) bool { return bits.Len64(w.of.pause) == bits.Len64(b.of.pause) })
	if at < 0 {
		return append(furthest, witness{burst: b})
	}
	if b.last > furthest[at].last {
		furthest[at] = witness{burst: b}
	}
	return furthest
}
