package fold

import (
	"cmp"
	"math/bits"
	"slices"
	"sort"
	"strings"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
)

// Two series may take turns if nearly all their bursts lie in each other's pauses. In a large fleet some pairs do so by chance, so
// their labels decide. The series that differ from them only in the tags in which the two differ are a family. If that tag changes,
// the family is one device, and is drawn as one line. If it names devices, the family is at work side by side.

// turns finds such pairs in one group.
type turns struct {
	all      []*suspect                           // of the part at hand: see byDevice
	families map[string]map[series.Device]*family // by the tags that vary, and then by the other labels
	work     int
	unjoined [][2]*suspect // pairs that take turns, in families that are not one line
}

// maxTurnsWork bounds the bursts that are looked at for one group, to about a second.
const maxTurnsWork = 200 << 20

// labelWork is as much as reading a series' labels.
const labelWork = 200

// joinTurns makes one series of those that take turns, or refuses the group. It leaves the ends in order.
func (c *Collector) joinTurns(g *collected) error {
	tracks, t := g.tracks(), new(turns)
	if !slices.ContainsFunc(tracks, func(t track) bool { return c.paces[t.number()].pauses > 0 }) {
		return nil
	}
	var all []*suspect
	for _, one := range tracks {
		one.pace = c.paces[one.number()]
		all = append(all, c.suspectOf(one))
	}
	for _, t.all = range byDevice(all) {
		if err := t.tryPairs(); err != nil {
			return err
		}
	}
	lines := map[*suspect][]*suspect{}
	for _, s := range all {
		lines[s.line()] = append(lines[s.line()], s)
	}
	ends := make([]seriesEnds, 0, len(g.ends))
	for _, s := range all {
		bursts := burstsOf(lines[s])
		if len(lines[s]) > 1 {
			if shapeOf(bursts) != oneLine {
				return takeTurnsError(lines[s][0], lines[s][1])
			}
			explain(lines[s], bursts)
		}
		for _, b := range bursts {
			for _, e := range b.ends {
				ends = append(ends, seriesEnds{e.First, e.Last, s.number()})
			}
		}
	}
	for _, pair := range t.unjoined { // in a fleet whose tags change together, each series also takes turns with those of other devices
		if !pair[0].explained && !pair[1].explained {
			return takeTurnsError(pair[0], pair[1])
		}
	}
	g.ends = ends
	return nil
}

func (c *Collector) suspectOf(one track) *suspect {
	s := &suspect{track: one, device: c.devices[one.number()]}
	s.findBursts()
	return s
}

// explain marks the series of a line that are idle for much longer than the line is.
func explain(line []*suspect, bursts []burst) {
	var idle float64
	for i, b := range bursts[1:] {
		if a := &bursts[i]; !a.of.goesOn(a.last, b.first) && !b.of.goesOn(a.last, b.first) {
			idle += float64(uint64(b.first - a.last))
		}
	}
	for _, s := range line {
		s.explained = s.idle >= 2*idle
	}
}

// line returns the series that stands for all that are joined with this one.
func (s *suspect) line() *suspect {
	if s.joined == nil {
		return s
	}
	s.joined = s.joined.line()
	return s.joined
}

// tryPairs tries only those of which one has a burst in a pause of the other.
func (t *turns) tryPairs() error {
	bursts := burstsOf(t.all)
	t.families = map[string]map[series.Device]*family{}
	slices.SortFunc(bursts, func(a, b burst) int { return cmp.Compare(a.middle(), b.middle()) })
	for _, a := range t.all {
		for k := 1; k < len(a.bursts); k++ {
			at := sort.Search(len(bursts), func(n int) bool { return bursts[n].middle() > a.bursts[k-1].last })
			for ; at < len(bursts) && bursts[at].middle() < a.bursts[k].first; at++ {
				b := bursts[at].of
				if t.work++; t.work > maxTurnsWork {
					return cluster.Errorf(cluster.BadRequest, "so many series of one group pause at different times that it is not known "+
						"which take turns: choose a shorter range, or group by more tags")
				}
				if b.triedWith == a || !mayTakeTurns(&a.track, &b.track) {
					continue
				}
				if b.triedWith = a; t.try(a, b) {
					t.unjoined = append(t.unjoined, [2]*suspect{a, b})
				}
			}
		}
	}
	return nil
}

// pausedPerStray is how many bursts must lie in pauses to make up for one that does not, where labels do not help.
const pausedPerStray = 9

// try joins the family of two series that take turns, or reports that they do and that it cannot.
func (t *turns) try(a, b *suspect) (unjoined bool) {
	if (a.beats || b.beats) && t.familyOf(a, b).filled < fewestSkips {
		return false
	}
	x, y := a.placesAmong(b), b.placesAmong(a)
	t.work += 4 * (len(a.bursts) + len(b.bursts))
	paused, snugBits := x.paused+y.paused, x.snugBits+y.snugBits
	if paused == 0 || !x.apart() || !y.apart() || a.borrowed && b.borrowed { // a borrowed pace makes any step a pause
		return false
	}
	f := t.familyOf(a, b)
	shape := f.shape
	if (a.borrowed || b.borrowed) && f.filled < 0 {
		return false
	}
	if f.beside[a] || f.beside[b] {
		shape = sideBySide
	}
	switch shape {
	case oneLine:
		if !f.provesOneLine() {
			return true
		}
		for _, s := range f.members {
			if line := a.line(); s.line() != line {
				s.line().joined = line
			}
		}
		return false
	case handedOver:
		return true
	case oneAtATime: // it is common that a device works only during another's outage, or while it sleeps
		t.work += len(f.bursts)
		each := x.paused > 0 && y.paused > 0 && !a.borrowed && !b.borrowed
		return a.filledBy(f.bursts) || each && !a.wakes() && !b.wakes()
	default: // the more pairs there are, the more it takes to rule out chance
		return a.filledBy(b.bursts) && paused >= pausedPerStray*(x.strays+y.strays) &&
			min(paused, maxSnugBits+1)+snugBits >= bits.Len(uint(len(f.members)*len(f.members)))+3
	}
}

func takeTurnsError(a, b *suspect) error {
	return cluster.Errorf(cluster.BadRequest, "%.300s and %.300s take turns, as when a tag of one device changes back and forth, but are not one line, so the "+
		"same time would count twice: reduce each device to one series first, as with a subquery of mean() by time() and the tags that name it",
		labelsOf(a), labelsOf(b))
}

func labelsOf(s *suspect) string {
	return strings.Replace(series.Series{Device: s.device}.String(), `"",`, "", 1)
}
