package fold

import (
	"cmp"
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

// places counts those of a series' bursts that lie between another's first and last point.
type places struct {
	beside int // a burst of the other
	paused int // in a long pause of the other, or snug in any
	snug   int // those that begin and end with the pause
}

// strays is how many bursts must lie in pauses to make up for one that does not.
const strays = 9

// placesAmong gives up once too many are beside.
func (s *suspect) placesAmong(other *suspect) (n places) {
	at, all := 0, other.bursts
	for _, b := range s.bursts {
		if b.first < all[0].first || b.last > all[len(all)-1].last {
			continue
		}
		for all[at].last < b.middle() {
			at++
		}
		if all[at].first <= b.middle() {
			if n.beside++; strays*n.beside > len(s.bursts)+len(all) {
				break
			}
			continue
		}
		switch from, to := all[at-1].last, all[at].first; {
		case other.regular && other.near(from, b.first) && other.near(b.last, to):
			n.paused, n.snug = n.paused+1, n.snug+1
		case uint64(to-from)/2 >= other.pause:
			n.paused++
		}
	}
	return n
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
	oneLine                 // no bursts overlap, and most that follow another series' do so without a pause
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
		if a := bursts[max(i-1, 0)]; a.of != b.of && (a.of.goesOn(a.last, b.first) || b.of.goesOn(a.last, b.first)) {
			prompt++
		} else if a.of != b.of {
			prompt--
		}
	}
	switch {
	case !overlaps && prompt >= 0:
		return oneLine
	case twice <= (1-idleShare)*(busy-twice):
		return oneAtATime
	}
	return sideBySide
}
