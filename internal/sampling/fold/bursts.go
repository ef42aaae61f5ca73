package fold

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/shardline/shardline/internal/model/series"
)

// suspect is a series in a second pass.
type suspect struct {
	track
	device    series.Device
	bursts    []burst
	triedWith *suspect
	explained bool     // it is joined with others that fill most of its pauses
	joined    *suspect // one of the same line, or nil
}

// burst is points of a series that have no pause between them.
type burst struct {
	first, last int64
	of          *suspect
	ends        []seriesEnds
}

func (b *burst) middle() int64 { return b.first + int64(uint64(b.last-b.first)/2) }

// findBursts makes one of a series that has no pace, as it is above suspicion.
func (s *suspect) findBursts() {
	for from, to := 0, 1; to <= len(s.ends); to++ {
		if to == len(s.ends) || s.pause > 0 && !s.goesOn(s.ends[to-1].Last.T, s.ends[to].First.T) {
			s.bursts, from = append(s.bursts, burst{s.ends[from].First.T, s.ends[to-1].Last.T, s, s.ends[from:to]}), to
		}
	}
}

// goesOn reports whether the series would not have paused between two times.
func (s *suspect) goesOn(from, to int64) bool { return to <= from || uint64(to-from) < s.pause }

// near reports whether two times are less than a pause apart, in either order.
func (s *suspect) near(a, b int64) bool { return s.goesOn(a, b) && s.goesOn(b, a) }

// weight is the time that a burst stands for, so that one point counts too.
func (b *burst) weight() float64 { return float64(uint64(b.last-b.first)) + float64(b.of.median) }

// places says how a series' bursts lie among another's.
type places struct {
	busy, beside float64 // their weight, and how much of that the other is at work too
	paused       int     // bursts in a long pause of the other, or snug in any
	strays       int     // those whose middle lies in a burst of the other
	snugBits     int     // how unlikely by chance those are that begin and end with the pause
}

// apart reports whether the series mostly works alone. It goes by time, as short turns hide between the other's points.
func (n places) apart() bool { return n.beside <= (1-idleShare)*n.busy }

// maxSnugBits is for a long burst. Any lost point leaves a pause that a short one may fill.
const maxSnugBits = 6

func (s *suspect) placesAmong(other *suspect) (n places) {
	at, all := 0, other.bursts
	for _, b := range s.bursts {
		n.busy += b.weight()
		for at < len(all) && all[at].last < b.first {
			at++
		}
		mid := at // the first that does not end before the middle
		for k := at; k < len(all) && all[k].first <= b.last; k++ {
			shared := uint64(min(b.last, all[k].last) - max(b.first, all[k].first))
			n.beside += float64(max(shared, s.median/2)) // they may have only one time in common
			if all[k].last < b.middle() {
				mid++
			}
		}
		switch {
		case mid == len(all):
		case all[mid].first <= b.middle():
			n.beside, n.strays = n.beside+float64(s.median), n.strays+1
		case mid > 0:
			n.addInPause(&b, other, all[mid-1].last, all[mid].first)
		}
	}
	return n
}

// fewestSteps is how many short steps show a series' pace, if nothing else does.
const fewestSteps = 3

func (s *suspect) showsPace() bool { return s.points > s.pauses+fewestSteps }

func (n *places) addInPause(b *burst, other *suspect, from, to int64) {
	// A snug burst goes on at the other's pace. One that comes much sooner only interleaves with it.
	soonest := int64(min(b.of.median, other.median) / 2)
	switch {
	case other.regular && other.near(from, b.first) && other.near(b.last, to) && b.first-from >= soonest && to-b.last >= soonest:
		steps := uint64(b.last-b.first) / max(b.of.median, other.median, 1)
		n.paused, n.snugBits = n.paused+1, n.snugBits+min(1+bits.Len64(steps), maxSnugBits)
	case uint64(to-from)/2 >= other.pause && other.showsPace():
		n.paused++
	}
}

// filledBy reports whether others' bursts, which are in order, take up half of the pauses that they lie in.
func (s *suspect) filledBy(bursts []burst) bool {
	var filled, paused float64
	at, counted := 1, 0
	for _, b := range bursts {
		for at < len(s.bursts) && s.bursts[at].first <= b.middle() {
			at++
		}
		if at == len(s.bursts) || b.middle() <= s.bursts[at-1].last {
			continue
		}
		if filled += b.weight(); counted != at {
			paused, counted = paused+float64(uint64(s.bursts[at].first-s.bursts[at-1].last)), at
		}
	}
	return paused > 0 && filled >= paused/2
}

// wakes reports whether most of several pauses are about equal. Those are the series' pace, as in a device that sleeps between bursts.
func (s *suspect) wakes() bool {
	var pauses []uint64
	for i, b := range s.bursts[1:] {
		pauses = append(pauses, uint64(b.first-s.bursts[i].last))
	}
	slices.Sort(pauses)
	return len(pauses) >= 3 && classOf(pauses[len(pauses)*2/3])-classOf(pauses[len(pauses)/4]) <= 1
}

// burstsOf returns those of some series, in order.
func burstsOf(all []*suspect) (bursts []burst) {
	for _, s := range all {
		bursts = append(bursts, s.bursts...)
	}
	slices.SortFunc(bursts, func(a, b burst) int {
		return cmp.Or(cmp.Compare(a.first, b.first), cmp.Compare(a.last, b.last), cmp.Compare(a.of.device, b.of.device))
	})
	return bursts
}

// shape is how the bursts of some series lie.
type shape uint8

const (
	sideBySide shape = iota // several are often at work at once
	oneAtATime              // more or less
	handedOver              // and most bursts that follow another series' do so without a pause
	oneLine                 // and none overlap
)

func shapeOf(bursts []burst) shape {
	var busy, twice float64
	overlaps, prompt, reached := false, 0, bursts[0].first
	for i, b := range bursts {
		busy += float64(uint64(b.last - b.first))
		if b.first < reached {
			overlaps, twice = true, twice+float64(uint64(min(b.last, reached)-b.first))
		}
		reached = max(reached, b.last)
		if a := bursts[max(i-1, 0)]; a.of != b.of && a.handsOverTo(&b) {
			prompt++
		} else if a.of != b.of {
			prompt--
		}
	}
	switch {
	case !overlaps && prompt >= 0:
		return oneLine
	case twice > (1-idleShare)*(busy-twice):
		return sideBySide
	case prompt > 0:
		return handedOver
	}
	return oneAtATime
}

// handsOverTo reports whether the next burst begins as this one ends: with no pause, and with little of either in common.
func (b *burst) handsOverTo(next *burst) bool {
	if next.first <= b.last {
		return float64(uint64(b.last-next.first)) < (1-idleShare)*float64(min(uint64(b.last-b.first), uint64(next.last-next.first)))
	}
	return b.of.showsPace() && b.of.goesOn(b.last, next.first) || next.of.showsPace() && next.of.goesOn(b.last, next.first)
}
