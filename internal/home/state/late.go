package state

import (
	"slices"

	"github.com/shardline/shardline/internal/batch"
	"github.com/shardline/shardline/internal/cluster"
	"github.com/shardline/shardline/internal/holder"
)

// Lookups is what must be read from files before a part can be logged: its points that lie inside sealed runs.
type Lookups struct {
	Files  []cluster.FileRef
	Probes []holder.Probe

	Columns int // in the whole part

	index  uint64
	places map[*file]int
	points []lookedUp // for each probe
}

type lookedUp struct {
	ordinal uint32
	values  []float64
}

// Lookups returns what must be read for a part. It fails if the part cannot be decoded.
func (s *State) Lookups(part []byte) (*Lookups, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.lateLookups(part, 0)
}

// lateLookups considers only the files with points that were sealed or imported after index since.
func (s *State) lateLookups(part []byte, since uint64) (*Lookups, error) {
	l := &Lookups{index: s.Applied}
	var (
		reader batch.Reader
		at     cursor
	)
	for reader.Reset(part); reader.Next(); l.Columns++ {
		col := &reader.Column
		if col.T[0] > s.SealedLast {
			continue
		}
		if r := at.find(&s.index, col.Device, col.Name); r != nil {
			l.addColumn(r, col, since)
		}
	}
	return l, reader.Err()
}

func (l *Lookups) addColumn(r *record, col *batch.Column, since uint64) {
	var (
		t []int64
		v []float64
	)
	for _, run := range r.runs {
		if run.first > col.T[len(col.T)-1] {
			break
		}
		if run.last < col.T[0] || !run.file.live() || run.file.Added <= since {
			continue
		}
		i, _ := slices.BinarySearch(col.T, run.first)
		j, _ := slices.BinarySearchFunc(col.T, run.last, func(t, last int64) int {
			if t <= last {
				return -1
			}
			return 1
		})
		if i == j {
			continue
		}
		if t == nil {
			t, v = slices.Clone(col.T), slices.Clone(col.V)
		}
		l.Probes = append(l.Probes, holder.Probe{File: l.place(run.file), Series: r.id, Times: t[i:j]})
		l.points = append(l.points, lookedUp{col.Ordinal + uint32(i), v[i:j]})
	}
}

func (l *Lookups) place(f *file) int {
	i, ok := l.places[f]
	if !ok {
		if l.places == nil {
			l.places = map[*file]int{}
		}
		i, l.places[f] = len(l.Files), len(l.Files)
		l.Files = append(l.Files, *f.ref)
	}
	return i
}

// Write returns the entry for the part, given what the files held.
func (l *Lookups) Write(id WriteID, hits []holder.Hit) *Write {
	w := &Write{ID: id, Checked: l.index}
	for _, hit := range hits {
		p := l.points[hit.Probe]
		if ordinal := p.ordinal + uint32(hit.Time); sameBits(p.values[hit.Time], hit.Value) {
			w.Replays = append(w.Replays, ordinal)
		} else {
			w.Conflicts = append(w.Conflicts, ordinal)
		}
	}
	slices.Sort(w.Replays)
	slices.Sort(w.Conflicts)
	return w
}

// overlapsAdded reports whether points in [first, last] may have entered files after index since.
func (r *record) overlapsAdded(first, last int64, since uint64) bool {
	return slices.ContainsFunc(r.runs, func(run run) bool {
		return run.first <= last && run.last >= first && run.file.live() && run.file.Added > since
	})
}
