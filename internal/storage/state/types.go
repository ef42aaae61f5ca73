package state

import (
	"maps"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/series"
)

// A series has the type of its first points, until a float is stored in it. Once all its points have been deleted or
// have expired, the next ones are its first again, whether or not it has been forgotten in between.

// retypings has, for each series, the changes of its type that a readable index lies before. They ascend.
type retypings map[uint32][]Retyping

// changesType reports whether the series would take the type of new points, if they were stored now. It stays a float
// while a slice may show a point of it: see Emptied. The slices of a backup do not count against others that are adopted.
func (s *State) changesType(r *record, to series.Type, adopting bool) bool {
	return r.kind != to && (to == series.Float || r.leaving() && !s.mayShowShelved(r, func(f *file) bool { return !adopting || !f.Adopted }))
}

// mayShowShelved reports whether one of some live slices that is shelved may have a point of the series.
func (s *State) mayShowShelved(r *record, among func(*file) bool) bool {
	return s.suspect(r, r.keepFrom, math.MaxInt64, func(f *file) bool {
		return f.live() && among(f) && r.shows(run{First: f.first, Last: f.last, file: f}, r.keepFrom, math.MaxInt64, math.MaxUint64)
	}) != nil
}

func (s *State) surelyVacant(r *record) bool {
	return r.vacant() && s.suspect(r, math.MinInt64, math.MaxInt64, everyFile) == nil
}

// retype is told whether the series was vacant before its new points, as then no snapshot can ask for the old type.
func (s *State) retype(r *record, to series.Type, wasVacant bool) {
	if !wasVacant {
		s.retypings.add(Retyping{Series: r.id, Index: s.Applied, From: uint8(r.kind)})
	}
	r.setKind(to)
}

func (all *retypings) add(changes ...Retyping) {
	for _, c := range changes {
		if *all == nil {
			*all = retypings{}
		}
		(*all)[c.Series] = append((*all)[c.Series], c)
	}
}

// addRetyping is addColumn where changesType holds. Replays and conflicts store nothing, and so change no type.
func (s *State) addRetyping(r *record, sv *sieve) (whole bool) {
	before, vacant := s.HeadPoints, s.surelyVacant(r)
	if whole = s.addColumn(r, sv); s.HeadPoints > before {
		s.retype(r, s.reader.Type, vacant)
	}
	return whole
}

// typeFiles must come before files of new points are added. Those are floats but for some series, which ascend.
func (s *State) typeFiles(files []manifest.Built, integers []uint32, adopting bool) {
	for _, built := range files {
		for _, run := range built.Runs {
			for id := range run.EachSeries {
				to := series.Float
				if _, found := slices.BinarySearch(integers, id); found {
					to = series.Integer
				}
				if r := s.index.byID(id); s.changesType(r, to, adopting) {
					s.retype(r, to, s.surelyVacant(r))
				}
			}
		}
	}
}

// typeAt returns a series' type at a readable index.
func (s *State) typeAt(r *record, index uint64) series.Type {
	for _, c := range s.retypings[r.id] {
		if c.Index > index {
			return series.Type(c.From)
		}
	}
	return r.kind
}

func (s *State) forgetRetypings() {
	for id, changes := range s.retypings {
		s.retypings[id] = slices.DeleteFunc(changes, func(c Retyping) bool { return !s.readable(0, c.Index) })
		if len(s.retypings[id]) == 0 {
			delete(s.retypings, id)
		}
	}
}

func (all retypings) stored() (changes []Retyping) {
	for _, id := range slices.Sorted(maps.Keys(all)) {
		changes = append(changes, all[id]...)
	}
	return changes
}
