package state

import (
	"math"
	"slices"
	"sort"

	"github.com/shardline/shardline/internal/batch"
	"github.com/shardline/shardline/internal/series"
)

// receipts keeps the outcome of each write until the floor passes it.
type receipts struct {
	byID  map[WriteID]*Receipt
	order []*Receipt
}

func (rs *receipts) add(r *Receipt) {
	if rs.byID == nil {
		rs.byID = map[WriteID]*Receipt{}
	}
	rs.byID[r.ID] = r
	rs.order = append(rs.order, r)
}

func (rs *receipts) forget(floor uint64) {
	for len(rs.order) > 0 && rs.order[0].Index <= floor {
		delete(rs.byID, rs.order[0].ID)
		rs.order[0], rs.order = nil, rs.order[1:]
	}
}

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
	receipt            *Receipt
}

// sift appends the column's new points to fresh, and puts the others on the receipt.
func (sv *sieve) sift(fresh []point, r *record, col *batch.Column, index uint64) []point {
	for i, t := range col.T {
		ordinal, v := col.Ordinal+uint32(i), col.V[i]
		switch {
		case t < r.keepFrom:
			sv.receipt.TooOld = append(sv.receipt.TooOld, ordinal)
		case sv.replays.has(ordinal):
			sv.receipt.Replays++
		case sv.conflicts.has(ordinal):
			sv.receipt.Conflicts = append(sv.receipt.Conflicts, ordinal)
		case len(fresh) > 0 && fresh[len(fresh)-1].t == t:
			sv.receipt.judge(ordinal, v, fresh[len(fresh)-1].v)
		case r.head.endsBefore(t):
			fresh = append(fresh, point{t, v, index})
		default:
			if stored, ok := r.head.find(t); ok {
				sv.receipt.judge(ordinal, v, stored)
			} else {
				fresh = append(fresh, point{t, v, index})
			}
		}
	}
	return fresh
}

func (w *Write) apply(s *State, part []byte) *Result {
	if first := s.receipts.byID[w.ID]; first != nil {
		return &Result{Receipt: first}
	}
	if s.LastAdded > w.Checked {
		if late, _ := s.lateLookups(part, w.Checked); len(late.Probes) > 0 {
			return &Result{Stale: true}
		}
	}
	sv := sieve{w.Replays, w.Conflicts, &Receipt{ID: w.ID, Index: s.Applied}}
	var (
		at        = cursor{learn: true}
		neighbour *axis
	)
	for s.reader.Reset(part); s.reader.Next(); {
		col := &s.reader.Column
		r := at.find(&s.index, col.Device, col.Name)
		if r == nil {
			r = s.define(series.Series{Name: string(col.Name), Device: string(col.Device)})
		}
		t, v := col.T, col.V
		if !r.head.endsBefore(t[0]) || !sv.passes(r, col) {
			t, v = s.addLate(r, &sv, col)
		}
		if len(t) > 0 {
			s.HeadBytes += int64(r.head.extend(t, v, s.Applied, neighbour))
			s.countInHead(r, t)
			neighbour = r.head.axis
		}
	}
	if s.reader.Reset(nil); len(part) > 1<<20 {
		s.scratch = scratch{}
	}
	s.receipts.add(sv.receipt)
	return &Result{Receipt: sv.receipt}
}

// scratch is memory that Apply reuses.
type scratch struct {
	reader batch.Reader
	fresh  []point
	t      []int64
	v      []float64
}

// addLate sifts a column, adds its new points that lie among the head's, and returns those that follow.
func (s *State) addLate(r *record, sv *sieve, col *batch.Column) ([]int64, []float64) {
	s.fresh = sv.sift(s.fresh[:0], r, col, s.Applied)
	s.t, s.v = appendColumns(s.t[:0], s.v[:0], s.fresh)
	n := sort.Search(len(s.t), func(i int) bool { return r.head.endsBefore(s.t[i]) })
	if n > 0 {
		s.HeadBytes += int64(r.head.insert(s.fresh[:n]))
		s.countInHead(r, s.t[:n])
	}
	return s.t[n:], s.v[n:]
}

// countInHead adds points at ascending times to the head's counters.
func (s *State) countInHead(r *record, t []int64) {
	s.HeadPoints += int64(len(t))
	if len(t) == 0 || t[0] > s.SealedLast || len(r.runs) == 0 {
		return
	}
	i, _ := slices.BinarySearch(t, r.runs[0].first)
	j, _ := slices.BinarySearch(t, r.runs[len(r.runs)-1].last)
	s.LatePoints += int64(j - i)
}

// define returns the record of a series, which it adds if need be.
func (s *State) define(name series.Series) *record {
	r := s.index.find(name)
	if r == nil {
		r = s.index.add(name)
		r.keepFrom = keepFrom(s.rules, name)
	}
	return r
}

// passes is a quick test that sift would keep the whole column, if the head has nothing in its span.
func (sv *sieve) passes(r *record, col *batch.Column) bool {
	for i := 1; i < len(col.T); i++ {
		if col.T[i] == col.T[i-1] {
			return false
		}
	}
	return len(sv.replays)+len(sv.conflicts) == 0 && col.T[0] >= r.keepFrom
}
