package state

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/series"
)

// judge records a point whose time already holds the value stored.
func (r *Receipt) judge(ordinal uint32, v, stored float64) {
	if sameBits(v, stored) {
		r.Replays++
	} else {
		r.Conflicts = append(r.Conflicts, ordinal)
	}
}

func sameBits(a, b float64) bool { return math.Float64bits(a) == math.Float64bits(b) }

// ordinals is an ascending list that is asked about in ascending order.
type ordinals []uint32

func (o *ordinals) has(ordinal uint32) bool {
	for len(*o) > 0 && (*o)[0] < ordinal {
		*o = (*o)[1:]
	}
	return len(*o) > 0 && (*o)[0] == ordinal
}

// sieve is the duplicate check: it sorts a part's points into new ones, replays, conflicts and expired ones.
type sieve struct {
	replays, conflicts ordinals // found in files
	noRoom             ordinals
	receipt            *Receipt
}

func (w *Write) sieve(receipt *Receipt) sieve {
	return sieve{w.Replays, w.Conflicts, w.NoRoom, receipt}
}

// idle reports whether the leader has judged none of the points that are left.
func (sv *sieve) idle() bool { return len(sv.replays)+len(sv.conflicts)+len(sv.noRoom) == 0 }

// sift appends the column's new points to fresh, and puts the others on the receipt.
func (sv *sieve) sift(fresh []point, r *record, col *batch.Column) []point {
	for i, t := range col.T {
		ordinal, v := col.Ordinal+uint32(i), col.V[i]
		switch {
		case t < r.keepFrom:
			sv.receipt.TooOld = append(sv.receipt.TooOld, ordinal)
		case sv.noRoom.has(ordinal):
			sv.receipt.NoRoom = append(sv.receipt.NoRoom, ordinal)
		case sv.replays.has(ordinal):
			sv.receipt.Replays++
		case sv.conflicts.has(ordinal):
			sv.receipt.Conflicts = append(sv.receipt.Conflicts, ordinal)
		case len(fresh) > 0 && fresh[len(fresh)-1].t == t:
			sv.receipt.judge(ordinal, v, fresh[len(fresh)-1].v)
		case r.head.endsBefore(t):
			fresh = append(fresh, point{t, v})
		default:
			if stored, ok := r.head.find(t); ok {
				sv.receipt.judge(ordinal, v, stored)
			} else {
				fresh = append(fresh, point{t, v})
			}
		}
	}
	return fresh
}

// apply adds a part's new points to the heads. Series that report together have the same times, so once one
// column has been sifted and added, the next ones follow it and skip the duplicate check.
func (w *Write) apply(s *State, part []byte) *Result {
	if first := s.receipts.find(w.ID); first != nil {
		return &Result{Receipt: first}
	}
	if s.LastAdded > w.Checked {
		if late, _ := s.lateLookups(part, w.Checked, nil); len(late.Probes) > 0 {
			return &Result{Stale: true}
		}
	}
	if s.LastErasure > w.Checked && len(w.Replays)+len(w.Conflicts) > 0 { // the points that it found may be gone
		return &Result{Stale: true}
	}
	if s.LastForget > w.Checked && s.namesForgotten(part) {
		return &Result{Stale: true}
	}
	sv := w.sieve(&Receipt{ID: w.ID, Index: s.Applied})
	unjudged := sv.idle()
	var (
		at            cursor
		previous      = new(head) // the last head whose column went through the sieve
		previousShape shape       // its shape before that
		whole         bool        // it took the whole of the column before this one
	)
	for s.reader.Reset(part); s.reader.Next(); {
		col := &s.reader.Column
		r := at.find(&s.index, col)
		if r == nil && (!w.hasRoom(&s.index, at.device) || sv.refusesAll(col)) {
			for i := range col.T {
				sv.receipt.NoRoom = append(sv.receipt.NoRoom, col.Ordinal+uint32(i))
			}
			whole = false
			continue
		}
		if r == nil {
			r = s.define(series.Series{Name: string(col.Name), Device: string(col.Device)})
			at.device = r.device
		}
		before := r.head.shape()
		if whole && !col.NewTimes && before == previousShape && col.T[0] >= r.keepFrom {
			s.follow(&r.head, previous, col.V)
			s.countInHead(r, col.T)
			continue
		}
		t, v := col.T, col.V
		if !r.head.endsBefore(t[0]) || !sv.passes(r, col) {
			s.fresh = sv.sift(s.fresh[:0], r, col)
			s.t, s.v = appendColumns(s.t[:0], s.v[:0], s.fresh)
			t, v = s.t, s.v
		}
		if whole = len(t) == len(col.T) && unjudged; len(t) > 0 {
			s.HeadBytes += int64(r.head.add(t, v, s.Applied, previous))
			s.countInHead(r, t)
			previous, previousShape = &r.head, before
		}
	}
	for _, store := range s.stores {
		*store.at = store.v
	}
	clear(s.stores)
	s.stores = s.stores[:0]
	if s.reader.Reset(nil); len(part) > 1<<20 {
		s.scratch = scratch{}
	}
	s.receipts.add(sv.receipt)
	return &Result{Receipt: sv.receipt}
}

// Shorten returns what to log for a part: its series' IDs in place of their labels, if that is worth a pass over
// it and the group has them all. IDs are committed and never reused, so every replica reads them alike.
func (s *State) Shorten(part []byte, l *Lookups) []byte {
	if 4*l.labelBytes < len(part) {
		return part
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	var at cursor
	numbered := batch.Numbered(part, func(col *batch.Column) (uint32, bool) {
		if r := at.find(&s.index, col); r != nil {
			return r.id, true
		}
		return 0, false
	})
	if numbered == nil {
		return part
	}
	return numbered
}

// scratch is memory that Apply reuses.
type scratch struct {
	reader batch.Reader
	fresh  []point
	stores []store
	t      []int64
	v      []float64
}

// store is a value on its way into a head. Each head's end is a cache miss, and a loop that does nothing else
// has many misses in flight at once.
type store struct {
	at *float64
	v  float64
}

// follow adds values to h at the times that leader has just been given. They had one shape before that.
func (s *State) follow(h, leader *head, v []float64) {
	late := len(leader.late.v) - len(h.late.v)
	if late > 0 {
		s.followColumn(&h.late, leader.late.axis, v[:late])
	}
	if late < len(v) {
		s.followColumn(&h.column, leader.axis, v[late:])
	}
	h.last = leader.last
	s.HeadBytes += int64(len(v)) * valueBytes
}

func (s *State) followColumn(c *column, a *axis, v []float64) {
	if c.axis != a {
		c.axis = a
	}
	if n := len(c.v); len(v) == 1 && n < cap(c.v) {
		c.v = c.v[:n+1]
		s.stores = append(s.stores, store{&c.v[n], v[0]})
	} else {
		c.v = append(c.v, v...)
	}
}

// countInHead adds points at ascending times to the head's counters.
func (s *State) countInHead(r *record, t []int64) {
	s.HeadPoints += int64(len(t))
	if len(t) == 0 || t[0] > s.SealedLast || len(r.runs) == 0 {
		return
	}
	runs := r.runs
	for len(runs) > 0 && s.isAhead(runs[len(runs)-1].First) {
		runs = runs[:len(runs)-1]
	}
	if len(runs) > 0 {
		i, _ := slices.BinarySearch(t, runs[0].First)
		j, _ := slices.BinarySearch(t, runs[len(runs)-1].Last)
		s.LatePoints += int64(j - i)
	}
}

// define returns the record of a series, which it adds if need be.
func (s *State) define(name series.Series) *record {
	r := s.index.find(name)
	if r == nil {
		r = s.index.add(name)
		s.applyRules(r)
	}
	return r
}

// refusesAll reports whether the leader found no room for any point of the column, which then defines no series.
func (sv *sieve) refusesAll(col *batch.Column) bool {
	n := len(col.T)
	return sv.noRoom.has(col.Ordinal) && len(sv.noRoom) >= n && sv.noRoom[n-1] == col.Ordinal+uint32(n-1)
}

// passes is a quick test that sift would keep the whole column, if the head has nothing in its span.
func (sv *sieve) passes(r *record, col *batch.Column) bool {
	for i := 1; i < len(col.T); i++ {
		if col.T[i] == col.T[i-1] {
			return false
		}
	}
	return sv.idle() && col.T[0] >= r.keepFrom
}
