package fold

import (
	"slices"

	"github.com/shardline/shardline/internal/model/series"
)

// A group's lines are added up only if its series are shown to be separate devices, which takes up to two passes over the points.
// The first counts each series' steps. If all are steadily at work for most of the same time, on one clock, that is enough. Otherwise
// a second pass brings their labels, and cuts their stretches at their pauses, for checkDevices.

// track is what is known of one series of a group.
type track struct {
	pace
	ends []seriesEnds
}

func (t *track) number() uint64 { return t.ends[0].series }
func (t *track) first() int64   { return t.ends[0].First.T }
func (t *track) last() int64    { return t.ends[len(t.ends)-1].Last.T }

// tracks divides a group's ends, which must be in order, among its series.
func (g *collected) tracks() (all []track) {
	for from, to := 0, 1; to <= len(g.ends); to++ {
		if to == len(g.ends) || g.ends[to].series != g.ends[from].series {
			all, from = append(all, track{ends: g.ends[from:to]}), to
		}
	}
	return all
}

// maxCuts bounds those of a second pass. Each series has an equal share.
const maxCuts = 1 << 17

// maxRotating is the most series whose labels are fetched only to see whether a tag rotates.
const maxRotating = 1 << 15

// Suspects ends a first pass. It returns the series that may take turns, by their numbers, each with where to cut it. If there are
// any, the Collector is empty again and needs a second pass. In that a Folder is told those pauses, which makes so many more Ends,
// and the Collector is told the device of every series.
func (c *Collector) Suspects() (pauses map[uint64]Pause, moreEnds int64) {
	if !c.plan.MayTakeTurns() {
		return nil, 0
	}
	merged, members := map[Group][]track{}, 0
	for group, g := range c.groups {
		g.sortEnds()
		if all := g.tracks(); len(all) > 1 {
			merged[group], members = all, members+len(all)
		}
	}
	steps, paces := new(stepCounts), map[uint64]pace{}
	pauses, c.sideBySide = map[uint64]Pause{}, map[Group]bool{}
	for group, all := range merged {
		c.groups[group].findPaces(all, steps, uint64(maxCuts/members))
		if slices.ContainsFunc(all, func(t track) bool { return t.counted != uint64(t.last()-t.first()) }) {
			if beginAndEndTogether(all) {
				continue
			}
			c.refusal = olderNodeError()
			return nil, 0
		}
		for _, t := range all {
			c.mergedPoints += t.points
		}
		if c.sideBySide[group] = allSideBySide(all); !c.sideBySide[group] || members <= maxRotating && mayRotate(all) {
			for _, t := range all {
				cut, cuts := t.cut, t.cuts
				if t.listed {
					cut, cuts = 1, t.points-1
				}
				paces[t.number()], pauses[t.number()], moreEnds = t.pace, Pause{Nanos: cut}, moreEnds+int64(cuts)
			}
		}
	}
	if len(pauses) > 0 {
		c.paces, c.devices = paces, map[uint64]series.Device{}
		clear(c.groups)
		c.sheets = nil
	}
	return pauses, moreEnds
}

// AddDevice is for a second pass.
func (c *Collector) AddDevice(number uint64, d series.Device) { c.devices[number] = d }

// findPaces gives each series its own, unless each of its points could lie in a pause of a faster one. That is how a tag looks that
// changes for single points.
func (g *collected) findPaces(all []track, steps *stepCounts, mostCuts uint64) {
	count := func(t *track) {
		steps.reset()
		steps.addEncoded(g.steps[t.number()])
		for i, e := range t.ends[1:] {
			steps.add(e.First.T-t.ends[i].Last.T, 1)
		}
		slices.Sort(steps.used)
	}
	var fillable uint64
	for i := range all {
		t := &all[i]
		count(t)
		if t.pace = steps.ownPace(mostCuts); t.steady && t.pauses > 0 && t.slowPause == 0 {
			fillable = max(fillable, min(t.pauses+2, t.points/2))
		}
	}
	for i := range all {
		if t := &all[i]; t.points <= fillable {
			count(t)
			t.pace = steps.pace(0, mostCuts)
		}
	}
}

// allSideBySide reports whether any two series are both at work for a quarter of the group's time, wherever their pauses lie.
func allSideBySide(all []track) bool {
	first, last, slowest := all[0].first(), all[0].last(), uint64(0)
	for _, t := range all {
		first, last, slowest = min(first, t.first()), max(last, t.last()), max(slowest, t.pause)
	}
	spare, worst := uint64(last-first)/4*3, uint64(0)
	for _, t := range all {
		absent := uint64(t.first()-first) + t.idle + uint64(last-t.last())
		if !t.steady || absent >= spare-worst || (spare-worst-absent)/slowest <= t.pauses {
			return false
		}
		worst = max(worst, absent+(t.pauses+1)*slowest) // each burst may begin between two points of another
	}
	return true
}

// beginAndEndTogether is all that can show series to be side by side if a node of release 0.5.0 has answered, which counts no steps.
func beginAndEndTogether(all []track) bool {
	return !slices.ContainsFunc(all, func(t track) bool { return t.first() != all[0].first() || t.last() != all[0].last() })
}
