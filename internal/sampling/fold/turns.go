package fold

import (
	"cmp"
	"slices"
	"sort"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
)

// When a tag of one device changes back and forth, its series take turns: each pauses while another has the points. Their
// lines across those pauses would count the same time again. Finding them takes up to two passes over the points.
//
// The first counts each series' steps, which tells how long it is idle. Series that are mostly at work cannot take
// turns, so for most groups that is all. Otherwise a second pass cuts the suspects' stretches at their pauses, which
// gives their bursts. Series that do take turns are joined into one line if they are all of their group, and else refused.

// track is what is known of one series of a group.
type track struct {
	first, last float64 // times, near enough for suspicion
	idle        float64
	pause       uint64
	ends        []seriesEnds
	bursts      []burst
	triedWith   *track
}

// burst is points of a series that have no pause between them.
type burst struct {
	first, last int64
	of          *track
	ends        []seriesEnds
}

func (b *burst) middle() int64 { return b.first + int64(uint64(b.last-b.first)/2) }

// tracks divides a group's ends, which must be in order, among its series.
func (g *collected) tracks() (all []track) {
	for from, to := 0, 1; to <= len(g.ends); to++ {
		if to == len(g.ends) || g.ends[to].series != g.ends[from].series {
			all, from = append(all, track{first: float64(g.ends[from].First.T), last: float64(g.ends[to-1].Last.T), ends: g.ends[from:to]}), to
		}
	}
	return all
}

// Suspects ends a first pass. It returns the series that may take turns, by their numbers, each with its shortest pause. If there
// are any, the Collector is empty again and needs a second pass, in which a Folder is told those pauses. That adds so many Ends.
func (c *Collector) Suspects() (pauses map[uint64]uint64, moreEnds int64) {
	var steps stepCounts
	pauses = map[uint64]uint64{}
	for _, g := range c.groups {
		g.sortEnds()
		all := g.tracks()
		if len(all) < 2 {
			continue
		}
		counts := make([]int64, len(all))
		for i := range all {
			steps.reset()
			steps.addEncoded(g.steps[all[i].ends[0].series])
			counts[i] = all[i].findPace(&steps)
		}
		for i, suspect := range suspects(all) {
			if suspect {
				pauses[all[i].ends[0].series], moreEnds = all[i].pause, moreEnds+counts[i]
			}
		}
	}
	if len(pauses) > 0 {
		c.pauses = pauses
		clear(c.groups)
	}
	return pauses, moreEnds
}

// findPace takes the steps within the series' stretches, and returns how many pauses it has.
func (t *track) findPace(steps *stepCounts) int64 {
	for i, e := range t.ends[1:] {
		steps.add(e.First.T-t.ends[i].Last.T, 1)
	}
	shortest, count, idle := steps.pauses()
	t.pause, t.idle = shortest, float64(idle)
	return int64(count)
}

// idleShare is the least that the idle times of two series which take turns add up to, as a share of the time that both span.
// It is below one, as their bursts may overlap a little.
const idleShare = 0.75

func mayTakeTurns(a, b *track) bool {
	shared := min(a.last, b.last) - max(a.first, b.first)
	return a != b && shared > 0 && a.idle+b.idle >= idleShare*shared
}

// suspects tells for each series whether it mayTakeTurns with another.
func suspects(all []track) []bool {
	first, last := all[0].first, all[0].last
	for i := range all {
		first, last = min(first, all[i].first), max(last, all[i].last)
	}
	// Two that each miss so little of the group's time cannot, which saves trying all pairs of a large fleet.
	steady := func(t *track) bool { return t.idle/idleShare+(t.first-first)+(last-t.last) < (last-first)/3 }
	var every, unsteady []*track
	for i := range all {
		if every = append(every, &all[i]); !steady(&all[i]) {
			unsteady = append(unsteady, &all[i])
		}
	}
	idle := slices.DeleteFunc(slices.Clone(every), func(t *track) bool { return t.idle == 0 })
	found := make([]bool, len(all))
	for i, t := range every {
		others := every
		if steady(t) {
			others = unsteady
		} else if t.idle == 0 {
			others = idle
		}
		found[i] = slices.ContainsFunc(others, func(other *track) bool { return mayTakeTurns(t, other) })
	}
	return found
}

// findBursts takes the series' shortest pause, or zero.
func (t *track) findBursts(pause uint64) {
	t.pause = pause
	for from, to := 0, 1; to <= len(t.ends); to++ {
		step := uint64(0)
		if to < len(t.ends) {
			step = uint64(t.ends[to].First.T - t.ends[to-1].Last.T)
		}
		if to == len(t.ends) || pause > 0 && step >= pause {
			t.bursts, from = append(t.bursts, burst{t.ends[from].First.T, t.ends[to-1].Last.T, t, t.ends[from:to]}), to
			t.idle += float64(step)
		}
	}
}

// places counts those of a series' bursts that lie between another's first and last point.
type places struct {
	beside int // a burst of the other
	paused int // in a pause of the other
	snug   int // those that leave nothing of it
}

func (t *track) placesAmong(other *track) (n places) {
	at, all := 0, other.bursts
	for _, b := range t.bursts {
		if b.first < all[0].first || b.last > all[len(all)-1].last {
			continue
		}
		for all[at].last < b.middle() {
			at++
		}
		if all[at].first <= b.middle() {
			n.beside++
			continue
		}
		if n.paused++; other.goesOn(all[at-1].last, b.first) && other.goesOn(b.last, all[at].first) {
			n.snug++
		}
	}
	return n
}

// goesOn reports whether the series would not have paused between two times.
func (t *track) goesOn(from, to int64) bool { return to <= from || uint64(to-from) < t.pause }

// takeTurns allows one burst in ten to be a stray. A device that works only during another's outage is common in a fleet, so if
// only one has pauses that the other fills, it must fill them whole, or the group must look like one line.
func takeTurns(a, b *track, oneLine bool) bool {
	x, y := a.placesAmong(b), b.placesAmong(a)
	filled := x.paused > 0 && y.paused > 0 || x.snug+y.snug > 0 || oneLine && x.paused+y.paused > 0
	return filled && x.paused+y.paused >= 9*(x.beside+y.beside)
}

// maxTurnsWork bounds the bursts that are looked at for one group, to about a second.
const maxTurnsWork = 200 << 20

// findTurn reports whether any two series take turns. It tries only those of which one has a burst in a pause of the other.
func findTurn(all []track, bursts []burst, oneLine bool) (bool, error) {
	bursts = slices.SortedFunc(slices.Values(bursts), func(a, b burst) int { return cmp.Compare(a.middle(), b.middle()) })
	work := 0
	for i := range all {
		a := &all[i]
		for k := 1; k < len(a.bursts); k++ {
			at := sort.Search(len(bursts), func(n int) bool { return bursts[n].middle() > a.bursts[k-1].last })
			for ; at < len(bursts) && bursts[at].middle() < a.bursts[k].first; at++ {
				b := bursts[at].of
				if work++; b.triedWith != a && mayTakeTurns(a, b) {
					if work, b.triedWith = work+len(a.bursts)+len(b.bursts), a; takeTurns(a, b, oneLine) {
						return true, nil
					}
				}
			}
			if work > maxTurnsWork {
				return false, errTooManyPauses
			}
		}
	}
	return false, nil
}

var errTooManyPauses = cluster.Errorf(cluster.BadRequest,
	"so many series of a group pause at different times that it is not known which take turns: group by the labels that name one device")

// isOneLine reports whether no two bursts overlap, and most that follow another series' do so without a pause. It sorts them.
func isOneLine(bursts []burst) bool {
	slices.SortFunc(bursts, func(a, b burst) int {
		return cmp.Or(cmp.Compare(a.first, b.first), cmp.Compare(a.last, b.last), cmp.Compare(a.ends[0].First.V, b.ends[0].First.V))
	})
	prompt := 0
	for i := 1; i < len(bursts); i++ {
		switch a, b := &bursts[i-1], &bursts[i]; {
		case b.first < a.last:
			return false
		case a.of == b.of:
		case a.of.goesOn(a.last, b.first) || b.of.goesOn(a.last, b.first):
			prompt++
		default:
			prompt--
		}
	}
	return prompt >= 0
}

// joinTurns makes one series of a group whose series take turns, or refuses it. pauses is from Suspects.
func (g *collected) joinTurns(name series.Series, pauses map[uint64]uint64) error {
	all := g.tracks()
	var bursts []burst
	for i := range all {
		all[i].findBursts(pauses[all[i].ends[0].series])
		bursts = append(bursts, all[i].bursts...)
	}
	oneLine := isOneLine(bursts)
	if turn, err := findTurn(all, bursts, oneLine); !turn {
		return err
	}
	if !oneLine {
		return cluster.Errorf(cluster.BadRequest, "some series of %.200s take turns, as when a tag of one device changes back and forth, so their lines would "+
			"count the same time twice: group by the tags that name one device, or choose series that do not take turns", name)
	}
	var joined []seriesEnds
	for _, b := range bursts {
		for _, e := range b.ends {
			joined = append(joined, seriesEnds{First: e.First, Last: e.Last})
		}
	}
	g.ends = joined
	return nil
}
