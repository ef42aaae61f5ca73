package state

import (
	"cmp"
	"math"
	"slices"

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
	var at cursor
	for s.reader.Reset(part); s.reader.Next(); {
		col := &s.reader.Column
		r := at.find(&s.index, col.Device, col.Name)
		if r == nil {
			r = s.define(series.Series{Name: string(col.Name), Device: string(col.Device)})
		}
		if s.fresh = sv.sift(s.fresh[:0], r, col, s.Applied); len(s.fresh) > 0 {
			s.addToHead(r, s.fresh)
		}
	}
	s.reader.Reset(nil)
	if cap(s.fresh) > 1<<16 {
		s.fresh, s.reader = nil, batch.Reader{}
	}
	s.receipts.add(sv.receipt)
	return &Result{Receipt: sv.receipt}
}

func (s *State) addToHead(r *record, points []point) {
	r.head.add(points)
	s.countInHead(r, points)
}

// countInHead adds sorted points to the head's counters.
func (s *State) countInHead(r *record, points []point) {
	s.HeadPoints += int64(len(points))
	if points[0].t > s.SealedLast || len(r.runs) == 0 {
		return
	}
	s.LatePoints += int64(len(within(points, r.runs[0].first, r.runs[len(r.runs)-1].last)))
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

func (b *Begin) apply(s *State, _ []byte) *Result {
	s.jobs = append(s.jobs, s.Applied)
	result := &Result{Series: make([]uint32, len(b.Define))}
	for i, name := range b.Define {
		result.Series[i] = s.define(name).id
	}
	return result
}

// Column is new points of one series.
type Column struct {
	Series uint32
	T      []int64
	V      []float64
}

// Sift does for a bulk job what applying w would do, but returns the new points, sorted by series, and
// stores nothing. ids are the series of the part's columns. The result is nil if w's check is stale.
func (s *State) Sift(w *Write, part []byte, ids []uint32, points int) ([]Column, *Bulk) {
	t, v := make([]int64, 0, points), make([]float64, 0, points)
	columns := make([]Column, 0, len(ids))
	commit := &Bulk{Checked: w.Checked, Receipt: Receipt{ID: w.ID}}
	sv := sieve{w.Replays, w.Conflicts, &commit.Receipt}
	var (
		reader batch.Reader
		fresh  []point
	)
	for reader.Reset(part); reader.Next(); ids = ids[1:] {
		col, from := &reader.Column, len(t)
		s.mu.RLock()
		if s.LastAdded > w.Checked && s.index.series[ids[0]].overlapsAdded(col.T[0], col.T[len(col.T)-1], w.Checked) {
			s.mu.RUnlock()
			return nil, nil
		}
		if r := s.index.series[ids[0]]; sv.allNew(r, col) {
			t, v = append(t, col.T...), append(v, col.V...)
		} else {
			fresh = sv.sift(fresh[:0], r, col, 0)
			t, v = appendColumns(t, v, fresh)
		}
		s.mu.RUnlock()
		if len(t) > from {
			columns = append(columns, Column{ids[0], t[from:], v[from:]})
		}
	}
	slices.SortFunc(columns, func(a, b Column) int { return cmp.Compare(a.Series, b.Series) })
	return columns, commit
}

// allNew is a quick test that sift would keep the whole column.
func (sv *sieve) allNew(r *record, col *batch.Column) bool {
	for i := 1; i < len(col.T); i++ {
		if col.T[i] == col.T[i-1] {
			return false
		}
	}
	return len(sv.replays)+len(sv.conflicts) == 0 && col.T[0] >= r.keepFrom &&
		!r.head.holds(col.T[0], col.T[len(col.T)-1], 0, math.MaxUint64)
}

func appendColumns(t []int64, v []float64, points []point) ([]int64, []float64) {
	n := len(t)
	t, v = slices.Grow(t, len(points))[:n+len(points)], slices.Grow(v, len(points))[:n+len(points)]
	for i, p := range points {
		t[n+i], v[n+i] = p.t, p.v
	}
	return t, v
}

func (b *Bulk) apply(s *State, _ []byte) *Result {
	open := s.closeJob(b.Job)
	if first := s.receipts.byID[b.Receipt.ID]; first != nil {
		return &Result{Receipt: first}
	}
	if !open {
		return &Result{Stale: true}
	}
	for _, built := range b.Files {
		for _, run := range built.Runs {
			r := s.index.series[run.Series]
			if r.head.holds(run.First, run.Last, b.Checked, math.MaxUint64) || r.overlapsAdded(run.First, run.Last, b.Checked) {
				return &Result{Stale: true}
			}
		}
	}
	s.addFiles(b.Files, Lifetime{From: s.Applied, Added: s.Applied})
	receipt := b.Receipt
	receipt.Index = s.Applied
	s.receipts.add(&receipt)
	return &Result{Receipt: &receipt}
}
