package fold

import "slices"

// A tag may change at nearly every point, as when it names the gateway that relayed each. Its series then keep to one beat and skip
// most of it. A skipped beat is their pause, though it is shorter than their usual step.

const (
	// fewestOnBeat is how many steps of one beat show it.
	fewestOnBeat = 8
	// maxSkips bounds a group's skipped beats in a second pass, as a fleet that reports on change has them too. Past it, only the
	// start of each series is looked at, which can refuse the group but not join it.
	maxSkips = 200_000
	// fewestSkips is what such a start must have to show anything.
	fewestSkips = 32
)

// beatPace reports whether the shortest steps are common and about equal, and most are at least twice as long.
func (s *stepCounts) beatPace(own pace) (p pace, ok bool) {
	if len(s.used) == 0 || int(s.used[0])+pauseClasses >= stepClasses {
		return p, false
	}
	beat := s.used[0]
	p = s.paceAt(shortestOf(beat + pauseClasses))
	p.median, p.regular, p.beats = shortestOf(beat), true, true
	onBeat := p.points - 1 - p.pauses
	return p, own.median >= p.pause && onBeat >= max(p.points/8, fewestOnBeat) && s.classes[beat+pauseClasses-1].count == 0
}

// useBeats gives series those paces, or has their starts probed by them.
func useBeats(beats map[*track]pace) {
	var skips uint64
	for _, p := range beats {
		skips += p.pauses
	}
	share := maxSkips / float64(skips)
	for t, p := range beats {
		switch {
		case len(beats) < 2:
		case share >= 1:
			t.pace = p
		case share*float64(p.pauses) >= fewestSkips:
			p.points, p.pauses, p.idle = uint64(share*float64(p.points)), uint64(share*float64(p.pauses)), share*p.idle
			t.probe = probe{p, int64(t.first + float64(share*(t.last-t.first)))}
		}
	}
}

// probe is the start of a series, with its pace there. It is zero for most.
type probe struct {
	pace
	until int64
}

// probeStarts refuses a group if the starts of its series take turns.
func (c *Collector) probeStarts(g *collected) error {
	var all []*suspect
	for _, one := range g.tracks() {
		if p, ok := c.probes[one.number()]; ok {
			if n := slices.IndexFunc(one.ends, func(e seriesEnds) bool { return e.Last.T >= p.until }); n > 0 {
				one.pace, one.ends, one.last = p.pace, one.ends[:n], float64(one.ends[n-1].Last.T)
				all = append(all, c.suspectOf(one))
			}
		}
	}
	if len(all) == 0 {
		return nil
	}
	t := new(turns)
	for _, t.all = range byDevice(all) {
		if t.tryPairs() != nil {
			break // what it has found so far decides
		}
	}
	for _, s := range all {
		if s.line() != s {
			return takeTurnsError(s, s.line())
		}
	}
	return nil
}

// beatsFilled counts the bursts of a family that follow another on the next beat, less eight for each that shares a beat.
// Those of separate devices do so about half as often as they follow one another.
func (f *family) beatsFilled() int {
	shared, followed, reached := 0, 0, f.bursts[0]
	for _, b := range f.bursts[1:] {
		beat := int64(min(b.of.median, reached.of.median))
		if step := b.first - reached.last; step < beat/2 {
			shared++
		} else if step < 2*beat {
			followed++
		}
		if b.last > reached.last {
			reached = b
		}
	}
	return followed - 8*shared
}
