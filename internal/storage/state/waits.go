package state

import (
	"cmp"
	"slices"
	"time"
)

//go:generate go tool msgp -file waits.go -o waits_gen.go -io=false -tests=false
//msgp:vartuple Waits Wait Tick Renew

// Waits is what a group waits for, on a clock that its log carries. So no wait begins again with a new leader, or when
// replicas restart. A leader moves the clock on by the time that has passed since it applied the last Tick, so it is
// never fast. It needs cluster.Version8. Its lists are never changed in place.
type Waits struct {
	Now    int64  // nanoseconds; zero before the first Tick
	Marks  []Wait // oldest first: indexes that a cut has covered, to which the floor may then rise
	Leases []Wait // by index: those that readers need, and when they lapse

	Condemned []Condemn // the latest of each store that has dead objects
}

// Wait ends at a time of the group's clock.
type Wait struct {
	Index uint64
	Until int64 // zero until the next Tick begins it
}

// Tick moves the clock to Now, and begins waits of DelayNanos. The zero value does nothing.
type Tick struct {
	Now, DelayNanos int64
	Mark            uint64 // or zero
	Leases          []uint64
}

// After returns the waits that are left after a tick that raises the floor.
func (w Waits) After(t Tick, floor uint64) Waits {
	w.Now = max(w.Now, t.Now)
	for _, index := range t.Leases {
		w = w.renewing(index)
	}
	w.Leases = slices.DeleteFunc(slices.Clone(w.Leases), func(l Wait) bool { return l.endsBy(w.Now) })
	for i, l := range w.Leases {
		w.Leases[i].Until = cmp.Or(l.Until, w.Now+t.DelayNanos)
	}
	w.Condemned = slices.Clone(w.Condemned)
	for i, c := range w.Condemned {
		w.Condemned[i].At = cmp.Or(c.At, w.Now)
	}
	w.Marks = slices.DeleteFunc(slices.Clone(w.Marks), func(m Wait) bool { return m.Index <= floor })
	if t.Mark > max(floor, w.LastMark().Index) {
		w.Marks = append(w.Marks, Wait{t.Mark, w.Now + t.DelayNanos})
	}
	return w
}

func (w Wait) endsBy(now int64) bool { return w.Until != 0 && w.Until <= now }

func (w Waits) renewing(index uint64) Waits {
	w.Leases = append(slices.DeleteFunc(slices.Clone(w.Leases), func(l Wait) bool { return l.Index == index }), Wait{Index: index})
	slices.SortFunc(w.Leases, func(a, b Wait) int { return cmp.Compare(a.Index, b.Index) })
	return w
}

// Any reports whether something needs the clock to move.
func (w Waits) Any() bool { return len(w.Marks)+len(w.Leases)+len(w.Condemned) > 0 }

// LastMark returns zero if there is none.
func (w Waits) LastMark() Wait {
	if len(w.Marks) == 0 {
		return Wait{}
	}
	return w.Marks[len(w.Marks)-1]
}

// Floor returns the last mark whose wait has ended by a time, or zero.
func (w Waits) Floor(now int64) (floor uint64) {
	for _, m := range w.Marks {
		if m.endsBy(now) {
			floor = m.Index
		}
	}
	return floor
}

// Leased returns the indexes whose leases are good at a time.
func (w Waits) Leased(now int64) (indexes []uint64) {
	for _, l := range w.Leases {
		if !l.endsBy(now) {
			indexes = append(indexes, l.Index)
		}
	}
	return indexes
}

func (w Waits) stored() *Waits {
	if w.Now == 0 && !w.Any() {
		return nil
	}
	return &w
}

// OpenWaits also returns when this replica learnt of their time, by its Clock.
func (s *State) OpenWaits() (w Waits, tickedAt time.Duration) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.waits, s.tickedAt
}

func (s *State) tick(t Tick) {
	if t.Now != 0 {
		s.waits, s.tickedAt = s.waits.After(t, s.Floor), s.now()
	}
}

const kindRenew byte = 56

// Renew says that a reader still needs an index. It needs cluster.Version8.
type Renew struct {
	Index uint64
}

func (*Renew) kind() byte { return kindRenew }

func (e *Renew) apply(s *State, _ []byte) *Result {
	readable := s.readable(e.Index, e.Index+1)
	if readable {
		s.waits = s.waits.renewing(e.Index)
	}
	return &Result{Stale: !readable}
}
