package state

import (
	"cmp"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/series"
)

// An entry cannot always tell that a float series has lost all its points: a shelved slice may have some, and so may a run
// between its holes. So before a leader logs integers for such a series, it looks there.

//go:generate go tool msgp -file emptied.go -o emptied_gen.go -io=false -tests=false
//msgp:vartuple Emptied
//msgp:ignore Census

const kindEmptied byte = 71

// Emptied makes integers of those of some series that have no points. The leader has found none in the files of index
// Checked.
type Emptied struct {
	Checked uint64
	Series  []uint32
}

func (*Emptied) kind() byte { return kindEmptied }

func (e *Emptied) apply(s *State, _ []byte) *Result {
	if s.regroupedSince(e.Checked) {
		return &Result{Stale: true}
	}
	unchecked := func(f *file) bool { return f.Added > e.Checked }
	for _, id := range e.Series {
		if r := s.index.byID(id); r != nil && r.kind == series.Float && !r.mayShow(unchecked) && !s.mayShowShelved(r, unchecked) {
			s.retype(r, series.Integer, false)
		}
	}
	return &Result{}
}

// showsAnEnd reports whether the series surely has a point in a run.
func (r *record) showsAnEnd(run run, index uint64, going manifest.Holes) bool {
	shows := func(t int64) bool { return t >= r.keepFrom && r.shows(run, t, t, index) && !going.Cover(t, t) }
	return shows(run.First) || shows(run.Last)
}

// mayBeEmptied reports whether it takes a file to tell if integers would change the series' type.
func (s *State) mayBeEmptied(r *record) bool {
	return r.kind == series.Float && !r.head.HasFrom(r.keepFrom) && !r.hasRun(r.keepFrom, math.MaxInt64, func(run run) bool {
		return run.file.live() && r.showsAnEnd(run, math.MaxUint64, nil)
	}) && !s.changesType(r, series.Integer, false)
}

// mayBeEmptiedSince reports whether a leader that last looked at an index must look again.
func (s *State) mayBeEmptiedSince(r *record, checked uint64) bool {
	return r != nil && (s.LastExpiry > checked || slices.ContainsFunc(r.tombstones, func(t Tombstone) bool { return t.Index > checked })) &&
		s.mayBeEmptied(r)
}

// meetsEmptied asks that of the series of a write's integers.
func (s *State) meetsEmptied(w *Write) bool {
	if !w.Typed || max(s.LastErasure, s.LastExpiry) <= w.Checked {
		return false
	}
	reader := batch.Reader{SkipValues: true}
	for _, st := range s.stretches {
		var at cursor
		for reader.Reset(s.columnsOf(&st)); reader.Next(); {
			if reader.Type == series.Integer && s.mayBeEmptiedSince(at.find(&s.index, &reader.Column), w.Checked) {
				return true
			}
		}
	}
	return false
}

// Census is an Emptied in the making.
type Census struct {
	entry Emptied
	// Hollow has a view for each run of those series that may have points between its holes.
	Hollow []View
}

// Finish returns the entry, given how many points each of Hollow has.
func (c *Census) Finish(points []int64) *Emptied {
	occupied := map[uint32]bool{}
	for i, n := range points {
		occupied[c.Hollow[i].ID] = occupied[c.Hollow[i].ID] || n > 0
	}
	c.entry.Series = slices.DeleteFunc(c.entry.Series, func(id uint32) bool { return occupied[id] })
	return &c.entry
}

// TakeCensus looks for points of the floats among some series, outside some spans. The IDs ascend.
func (s *State) TakeCensus(ids []uint32, spans []Replaced) (*Census, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	going := map[*record]manifest.Holes{}
	for _, span := range slices.SortedFunc(slices.Values(spans), func(a, b Replaced) int { return cmp.Compare(a.First, b.First) }) {
		r := s.index.find(span.Series)
		going[r] = append(going[r], manifest.Hole{First: span.First, Last: span.Last})
	}
	c, rd := &Census{entry: Emptied{Checked: s.Applied}}, s.newReading(s.Applied, &Selection{Fetch: s.FetchForWrite})
	look := func(k *seeker, run run) {
		if k.done = k.showsAnEnd(run, rd.index, going[k.record]); k.done {
			return
		}
		if view := k.viewOf(run, rd.index, going[k.record]); !view.Hidden.Cover(max(view.First, run.First), run.Last) {
			c.Hollow = append(c.Hollow, view)
		}
	}
	var all seekers
	for _, id := range ids {
		if r := s.index.byID(id); r != nil && r.kind == series.Float {
			k := seeker{record: r, first: r.keepFrom}
			r.hasRun(k.first, math.MaxInt64, func(run run) bool {
				if run.file.live() {
					look(&k, run)
				}
				return k.done
			})
			if !s.surelyVacant(r) {
				all = append(all, k)
			}
		}
	}
	files := slices.DeleteFunc(slices.Collect(s.manifest.shelvedIn(math.MinInt64, math.MaxInt64)), func(f *file) bool { return !f.live() })
	rd.open(files, func(f *file) bool { return all.want(f, math.MaxInt64) }, func(t table) { all.each(t, look) })
	occupied := map[uint32]bool{}
	for _, k := range all {
		if occupied[k.id] = k.done; !k.done {
			c.entry.Series = append(c.entry.Series, k.id)
		}
	}
	c.Hollow = slices.DeleteFunc(c.Hollow, func(v View) bool { return occupied[v.ID] })
	return c, rd.err
}

// viewOf returns one run at an index, less some more holes.
func (k *seeker) viewOf(run run, index uint64, going manifest.Holes) View {
	holes := k.appendHoles(nil, run, index)
	for _, hole := range going {
		hole.File = run.file.ref.ID
		holes = append(holes, hole)
	}
	slices.SortFunc(holes, func(a, b manifest.Hole) int { return cmp.Compare(a.First, b.First) })
	return View{ID: k.id, First: k.first, Runs: []Run{{run.file.ref, run.First, run.Last, int64(run.Count)}}, Hidden: holes}
}
