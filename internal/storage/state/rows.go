package state

import (
	"math"
	"math/bits"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/storage/head"
)

// addRow stores a logged row as it is, if all its points are new and change no type. It reports whether it did.
func (s *State) addRow(st *stretch, sv *sieve, ordinal uint32) bool {
	d := s.index.byID(st.first).device
	ro := d.roster
	first, last := st.row.Span()
	if sv.judgesAny(ordinal, ordinal+uint32(st.points)) || !ro.rows.Admits(&st.row, s.Applied) {
		return false
	}
	if vacant := first >= s.latestCutoff && ro.rows.Vacant(first, last); !vacant && !s.isAllNew(st, d) || s.rowRetypes(st, d) {
		return false
	}
	s.changingRows(d)
	s.HeadBytes += int64(ro.rows.Add(st.row, s.Applied))
	s.countRow(d, &st.row, st.points)
	s.noteAdded(first, d.series...)
	return true
}

// rowRetypes looks only at the series whose types are not the row's. Floats may get integers for good.
func (s *State) rowRetypes(st *stretch, d *device) bool {
	for i, kinds := range st.kinds {
		for differ := kinds ^ d.roster.kinds[i]; differ != 0; differ &= differ - 1 {
			if place := 8*i + bits.TrailingZeros8(differ); st.row.Has(place) && s.changesType(d.series[place], st.kinds.at(place), false) {
				return true
			}
		}
	}
	return false
}

// isAllNew looks at each series of a row.
func (s *State) isAllNew(st *stretch, d *device) bool {
	for place, r := range d.series[:st.row.Places()] {
		t, _ := st.row.Read(place, &s.block)
		if len(t) == 0 {
			continue
		}
		s.stored = s.heads.AppendStored(s.stored[:0], &r.head, t)
		if len(s.stored) > 0 || t[0] < r.keepFrom {
			return false
		}
	}
	return true
}

// countRow is countInHead for a row. It is late if its middle is for the device's first series.
func (s *State) countRow(d *device, row *head.Row, points int) {
	s.HeadPoints += int64(points)
	s.dense.add(d, points, 0)
	first, last := row.Span()
	if first > s.SealedLast || first > d.sealedLast {
		return
	}
	if middle := first>>1 + last>>1; s.sealedSpan(d.series[0], middle, middle).meets(middle, middle) {
		free := min(points, freeLatePoints*len(d.series)-d.roster.late)
		d.roster.late += free
		s.noteLate(d, points-free)
	}
}

// dropRows takes out those that a job has sealed, and counts the others.
func (s *State) dropRows(d *device, job uint64) {
	d.roster.late = 0
	for _, row := range d.roster.rows.DropThrough(job) {
		s.countRow(d, &row, row.Points())
	}
	s.HeadBytes += int64(d.roster.rows.Bytes())
}

// columnsOf returns a stretch as a part, which lasts until the next call.
func (s *State) columnsOf(st *stretch) []byte {
	if st.part != nil {
		return st.part
	}
	numbered, d := batch.NewNumberer(s.columns), s.index.byID(st.first).device
	if st.coded {
		for _, place := range s.placesByName(&st.row, d) {
			t, v := st.row.Read(place, &s.block)
			numbered.AddPoints(d.roster.ids[place], st.kinds.at(place), t, v)
		}
	} else {
		s.fragments = st.row.Fragments(s.fragments)
		numberFragments(&numbered, s.fragments, d.roster, st.kinds)
	}
	s.columns = numbered.Data
	return s.columns
}

// placesByName returns those that a row has, until the next call.
func (s *State) placesByName(row *head.Row, d *device) []int {
	s.places = s.places[:0]
	for place := range row.Places() {
		if row.Has(place) {
			s.places = append(s.places, place)
		}
	}
	slices.SortFunc(s.places, func(a, b int) int { return strings.Compare(d.series[a].name, d.series[b].name) })
	return s.places
}

// earliest returns a time that no point of the stretch is before.
func (st *stretch) earliest() int64 {
	if first, _ := st.row.Span(); st.part == nil {
		return first
	}
	return math.MinInt64
}

// dissolveRows must come before the places of a device's series change. A seal must then be planned anew.
func (s *State) dissolveRows(d *device) {
	if d.roster == nil {
		return
	}
	if plan := s.sealPlan.Load(); plan != nil && !d.roster.rows.Empty() {
		s.sealPlan.Store(newSealPlan(plan.job, plan.only))
	}
	for _, r := range d.series {
		s.HeadBytes += int64(s.heads.Leave(&r.head))
	}
	d.roster = nil
}

// endsRoster returns the device's roster if this is its last series, with which a snapshot has the rows.
func (r *record) endsRoster() *roster {
	if d := r.device; d.roster != nil && d.series[len(d.series)-1] == r {
		return d.roster
	}
	return nil
}
