package promises

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sim"
)

const (
	history = 2 * time.Hour // the points lie this far before sim.Epoch
	keep    = time.Hour     // the retention of the first device, if it gets one
	forever = time.Duration(math.MaxInt64)
)

// ledger is all that clients have sent and been told. It fails the run when an answer breaks a promise.
type ledger struct {
	*sim.Fleet
	series    []series.Series // sorted
	slots     []*slot
	byKey     map[key]*slot
	writes    []*write
	snapshots [][]bool // the latest ones: which slots they had
	expiring  bool     // a retention rule may be in force
	reopened  bool     // an operator has reset the cut-offs
	oneClock  bool     // the cluster began as one node, which has only its own
}

type key struct {
	series series.Series
	t      int64
}

// slot is one time of one series, which holds one value for good.
type slot struct {
	key
	number    int
	offers    []offer
	winner    *float64      // once known
	visibleAt time.Duration // every snapshot taken after this has a value here
}

type offer struct {
	value   float64
	write   *write
	refused bool
}

// write is the points of one request for one device.
type write struct {
	began time.Duration
	slots []*slot
}

func (s *slot) String() string { return fmt.Sprintf("%v at %d", s.series, s.t) }

func same(a, b float64) bool { return math.Float64bits(a) == math.Float64bits(b) }

func device(i int) string { return series.NewDevice(map[string]string{"turbine": fmt.Sprint("T", i)}) }

func newLedger(f *sim.Fleet) *ledger {
	l := &ledger{Fleet: f, byKey: map[key]*slot{}}
	for i := range 2 + f.World.Rand.IntN(4) {
		l.series = append(l.series, series.Series{Name: "power", Device: device(i)}, series.Series{Name: "wind", Device: device(i)})
	}
	slices.SortFunc(l.series, series.Compare)
	return l
}

// mayExpire reports whether retention can have removed the slot. One wrong clock must not hasten that.
func (l *ledger) mayExpire(s *slot) bool {
	return l.expiring && s.series.Device == device(0) && s.t < sim.Epoch.Add(l.World.Now()+l.mostAhead()-keep).UnixNano()
}

// mostAhead returns how far ahead a majority of a group's clocks can have been.
func (l *ledger) mostAhead() time.Duration {
	skews := []time.Duration{}
	for _, m := range l.Machines {
		skews = append(skews, m.MaxSkew)
	}
	slices.Sort(skews)
	if !l.oneClock {
		skews = skews[:len(skews)-1]
	}
	return slices.Max(skews)
}

// mayRecur reports whether the slot can have expired and then been written again. That takes an operator, and a
// majority of a group's clocks that are wrong about its expiry, the same way and while one leader asks them.
func (l *ledger) mayRecur(s *slot) bool {
	const asking = time.Second
	if !l.reopened || !l.mayExpire(s) {
		return false
	}
	expiry := time.Unix(0, s.t).Sub(sim.Epoch) + keep
	var others []*sim.Jump
	for _, m := range l.Machines {
		wrong := slices.DeleteFunc(slices.Clone(m.Jumps), func(j *sim.Jump) bool {
			return expiry < j.From+min(0, j.Skew) || expiry > min(j.To, l.World.Now())+max(0, j.Skew)
		})
		for _, a := range wrong {
			together := func(b *sim.Jump) bool {
				return a.Skew > 0 == (b.Skew > 0) && a.From <= b.To+asking && b.From <= a.To+asking
			}
			if l.oneClock || slices.ContainsFunc(others, together) {
				return true
			}
		}
		others = append(others, wrong...)
	}
	return false
}

// offer records a point that is about to be sent.
func (l *ledger) offer(w *write, k key, value float64) *slot {
	s := l.byKey[k]
	if s == nil {
		s = &slot{key: k, number: len(l.slots), visibleAt: forever}
		l.byKey[k], l.slots = s, append(l.slots, s)
	}
	s.offers, w.slots = append(s.offers, offer{value: value, write: w}), append(w.slots, s)
	return s
}

// holds records that a client was told the slot's value at the given time.
func (l *ledger) holds(s *slot, value float64, at time.Duration) {
	if !slices.ContainsFunc(s.offers, func(o offer) bool {
		return same(o.value, value) && o.write.began <= at && (!o.refused || l.mayRecur(s))
	}) {
		l.World.Failf("%v holds %v, which was never sent, or was refused", s, value)
	}
	if s.winner != nil && !same(*s.winner, value) && !l.mayRecur(s) {
		l.World.Failf("%v has had two values: %v and %v", s, *s.winner, value)
	}
	s.winner, s.visibleAt = &value, min(s.visibleAt, at)
}

// conflicts records that a value was refused because the slot has another.
func (l *ledger) conflicts(s *slot, value float64) {
	rivals := 0
	for i, o := range s.offers {
		if same(o.value, value) {
			s.offers[i].refused = true
		} else {
			rivals++
		}
	}
	if rivals == 0 || s.winner != nil && same(*s.winner, value) && !l.mayRecur(s) {
		l.World.Failf("%v was refused as a conflict at %v, which has no other value", value, s)
	}
	s.visibleAt = min(s.visibleAt, l.World.Now())
}

// snapshot checks all the raw points of a snapshot that was taken between began and ended.
func (l *ledger) snapshot(lines []chart.Line, began, ended time.Duration) {
	has, shown := make([]bool, len(l.slots)), map[*write]bool{}
	for _, line := range lines {
		for i, t := range line.T {
			s := l.byKey[key{line.Series, t}]
			if s == nil || has[s.number] || i > 0 && t <= line.T[i-1] {
				l.World.Failf("%v has a point at %d that is unknown, repeated or out of order", line.Series, t)
				return
			}
			has[s.number] = true
			l.holds(s, line.V[i], ended)
			if w := s.onlyWriter(line.V[i]); w != nil {
				// The snapshot comes after this write, and so after all that ended before the write began.
				shown[w], began = true, max(began, w.began)
			}
		}
	}
	for _, s := range l.slots {
		if !has[s.number] && s.visibleAt < began && !l.mayExpire(s) {
			l.World.Failf("lost: %v was stored by %v, but is not in a snapshot taken after %v", s, s.visibleAt, began)
		}
	}
	for _, w := range l.writes {
		for _, s := range w.slots {
			if shown[w] && !has[s.number] && !l.mayExpire(s) {
				l.World.Failf("a snapshot has part of the write that began at %v, but not %v", w.began, s)
			}
		}
	}
	for _, other := range l.snapshots {
		if a, b := l.onlyIn(has, other), l.onlyIn(other, has); a != nil && b != nil {
			l.World.Failf("two snapshots fit no one order: only one has %v, and only the other has %v", a, b)
		}
	}
	l.snapshots = append(l.snapshots[max(0, len(l.snapshots)-8):], has)
}

// onlyWriter returns the write that stored a value, unless several sent it.
func (s *slot) onlyWriter(value float64) (w *write) {
	for _, o := range s.offers {
		if same(o.value, value) {
			if w != nil {
				return nil
			}
			w = o.write
		}
	}
	return w
}

func (l *ledger) onlyIn(a, b []bool) *slot {
	for i, has := range a {
		if has && (i >= len(b) || !b[i]) && !l.mayExpire(l.slots[i]) {
			return l.slots[i]
		}
	}
	return nil
}
