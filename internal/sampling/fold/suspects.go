package fold

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/model/series"
)

// When a tag of one device changes back and forth, its series take turns: each pauses while another has the points. Their
// lines across those pauses would count the same time again. Finding them takes up to two passes over the points.
//
// The first counts each series' steps, which tells how long it is idle. Series that are mostly at work cannot take turns, so
// for most groups that is all. Otherwise a second pass cuts the suspects' stretches at their pauses, for joinTurns.

// track is what is known of one series of a group.
type track struct {
	pace
	first, last float64 // times, near enough for suspicion
	ends        []seriesEnds
	probe       probe
}

func (t *track) number() uint64 { return t.ends[0].series }

// tracks divides a group's ends, which must be in order, among its series.
func (g *collected) tracks() (all []track) {
	for from, to := 0, 1; to <= len(g.ends); to++ {
		if to == len(g.ends) || g.ends[to].series != g.ends[from].series {
			all, from = append(all, track{first: float64(g.ends[from].First.T), last: float64(g.ends[to-1].Last.T), ends: g.ends[from:to]}), to
		}
	}
	return all
}

// Suspects ends a first pass. It returns the series that may take turns, by their numbers, each with its shortest pause. If there are
// any, the Collector is empty again and needs a second pass. In that a Folder is told those pauses, which makes so many more Ends,
// and the Collector is told the device of every series.
func (c *Collector) Suspects() (pauses map[uint64]Pause, moreEnds int64) {
	steps, paces, probes := new(stepCounts), map[uint64]pace{}, map[uint64]probe{}
	pauses = map[uint64]Pause{}
	for _, g := range c.groups {
		g.sortEnds()
		all := g.tracks()
		if len(all) < 2 {
			continue
		}
		g.findPaces(all, steps)
		for _, t := range suspects(all) {
			paces[t.number()], pauses[t.number()], moreEnds = t.pace, Pause{Nanos: t.pause}, moreEnds+int64(t.pauses)
		}
		for i := range all {
			if n, p := all[i].number(), all[i].probe; p.pause > 0 {
				probes[n], pauses[n], moreEnds = p, Pause{pauses[n].Nanos, p.pause, p.until}, moreEnds+int64(p.pauses)
			}
		}
	}
	if len(pauses) > 0 {
		c.paces, c.probes, c.devices = paces, probes, map[uint64]series.Device{}
		clear(c.groups)
		c.sheets = nil
	}
	return pauses, moreEnds
}

// AddDevice is for a second pass.
func (c *Collector) AddDevice(number uint64, d series.Device) { c.devices[number] = d }

// findPaces gives each series its own, unless it is so slow and short that each of its points may fill a pause of the series that has the
// most. That is how a tag looks that changes for single points.
func (g *collected) findPaces(all []track, steps *stepCounts) {
	count := func(t *track) *stepCounts {
		steps.reset()
		steps.addEncoded(g.steps[t.number()])
		for i, e := range t.ends[1:] {
			steps.add(e.First.T-t.ends[i].Last.T, 1)
		}
		return steps
	}
	beats := map[*track]pace{}
	for i := range all {
		t := &all[i]
		t.pace = count(t).ownPace()
		if p, ok := steps.beatPace(t.pace); ok {
			beats[t] = p
		}
	}
	useBeats(beats)
	most := slices.MaxFunc(all, func(a, b track) int { return cmp.Or(cmp.Compare(a.pauses, b.pauses), cmp.Compare(b.pause, a.pause)) })
	for i := range all {
		if t := &all[i]; most.regular && t.median >= most.pause && t.points <= 2*most.pauses {
			t.pace = count(t).paceAt(most.pause)
			t.median, t.borrowed = most.median, true
		}
	}
}

// idleShare is the least that the idle times of two series which take turns add up to, as a share of the time that both span.
// It is below one, as their bursts may overlap a little.
const idleShare = 0.75

func mayTakeTurns(a, b *track) bool {
	shared := min(a.last, b.last) - max(a.first, b.first)
	return a != b && shared > 0 && a.idle+b.idle >= idleShare*shared
}

// suspects returns the series that mayTakeTurns with another.
func suspects(all []track) (found []*track) {
	first, last := all[0].first, all[0].last
	for i := range all {
		first, last = min(first, all[i].first), max(last, all[i].last)
	}
	// Two that each miss so little of the group's time cannot, nor two that are never idle. That saves trying all pairs of a large fleet.
	steady := func(t *track) bool { return t.idle/idleShare+(t.first-first)+(last-t.last) < (last-first)/3 }
	var every, unsteady, idle []*track
	for i := range all {
		t := &all[i]
		if every = append(every, t); !steady(t) {
			unsteady = append(unsteady, t)
		}
		if t.idle > 0 {
			idle = append(idle, t)
		}
	}
	if len(every)*min(len(unsteady), len(idle)) > maxTurnsWork { // a second pass is quicker
		return every
	}
	for _, t := range every {
		others := every
		if steady(t) {
			others = unsteady
		}
		if t.idle == 0 && len(idle) < len(others) {
			others = idle
		}
		if slices.ContainsFunc(others, func(other *track) bool { return mayTakeTurns(t, other) }) {
			found = append(found, t)
		}
	}
	return found
}
