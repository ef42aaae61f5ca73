package state

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
)

// Shelving says which slices a leader wants shelved. Replicas need not agree on it.
type Shelving struct {
	// A live slice that reaches into [NearFirst, NearLast] always keeps its runs in memory.
	NearFirst, NearLast int64
	// One that ends before RecentFirst, or lies ahead, is shelved once its window has settled, if there are LeastBytes of those.
	RecentFirst int64
	LeastBytes  int64
	// When all tables take over MostBytes, any others are too, farthest first, until they take half of that.
	MostBytes int64
	// ManifestBytes of memory go into one manifest.
	ManifestBytes int64
}

// manifestsPerJob bounds the memory of one, and the time that its entry takes.
const manifestsPerJob = 16

func (p *Shelving) allows(f *file) bool {
	return f.runs != nil && (!f.live() || !span{p.NearFirst, p.NearLast}.meets(f.first, f.last))
}

// distance is from the present.
func (p *Shelving) distance(f *file) uint64 {
	if f.last < p.NearFirst {
		return uint64(p.NearFirst - f.last)
	}
	return uint64(max(f.first, p.NearLast) - p.NearLast)
}

// ShelvableBytes returns the memory that shelving could free.
func (s *State) ShelvableBytes(p *Shelving) (bytes int64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, f := range s.manifest.files {
		if p.allows(f) {
			bytes += f.bytes()
		}
	}
	return bytes
}

// PlanShelves returns the slices of each manifest that is due.
func (s *State) PlanShelves(p *Shelving) (shelves [][]cluster.FileID) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	s.workMu.Lock()
	defer s.workMu.Unlock()
	var (
		m              = &s.manifest
		chosen, others []*file
		bytes          int64
	)
	for _, f := range m.files {
		if !p.allows(f) {
			continue
		}
		if _, unsettled := m.windows[f.span()]; f.live() && !unsettled && (f.last < p.RecentFirst || f.first > p.NearLast) {
			chosen, bytes = append(chosen, f), bytes+f.bytes()
		} else {
			others = append(others, f)
		}
	}
	if left := m.bytes + m.passing - bytes; left+bytes > p.MostBytes {
		slices.SortStableFunc(others, func(a, b *file) int { return cmp.Compare(p.distance(b), p.distance(a)) })
		for ; len(others) > 0 && left > p.MostBytes/2; others = others[1:] {
			chosen, left = append(chosen, others[0]), left-others[0].bytes()
		}
	} else if bytes < p.LeastBytes {
		return nil
	}
	slices.SortFunc(chosen, compareFiles)
	for bytes = p.ManifestBytes; len(chosen) > 0; chosen = chosen[1:] {
		if bytes >= p.ManifestBytes {
			if len(shelves) == manifestsPerJob {
				break
			}
			shelves, bytes = append(shelves, nil), 0
		}
		shelves[len(shelves)-1], bytes = append(shelves[len(shelves)-1], chosen[0].ref.ID), bytes+chosen[0].bytes()
	}
	return shelves
}

// SlicesOf returns those that a manifest lists.
func (s *State) SlicesOf(manifest cluster.FileID) (ids []cluster.FileID) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for f := range s.manifest.shelved.each {
		if f.shelf.ref.ID == manifest {
			ids = append(ids, f.ref.ID)
		}
	}
	return ids
}

// NewManifest returns one that lists some slices, and the window of the first.
func (s *State) NewManifest(ids []cluster.FileID) (_ *Manifest, window int64, _ error) {
	tables, err := s.tables(ids)
	if err != nil {
		return nil, 0, err
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	m := new(Manifest)
	for _, t := range tables {
		m.slices = append(m.slices, listed(t.file.ref, t.file.window, *t.runTable))
	}
	slices.SortFunc(m.slices, func(a, b listedSlice) int { return compareListed(&a, &b) })
	return m, tables[0].file.window, nil
}

// PlanVet returns the entry for the slices that LiveFiles has found to have no erased points, or nil if there are none.
func (s *State) PlanVet() *Vet {
	s.mu.RLock()
	defer s.mu.RUnlock()
	s.workMu.Lock()
	defer s.workMu.Unlock()
	if len(s.manifest.cleared) == 0 {
		return nil
	}
	entry := new(Vet)
	for f, index := range s.manifest.cleared {
		entry.Slices = append(entry.Slices, Vetted{f.ref.ID, index})
	}
	slices.SortFunc(entry.Slices, func(a, b Vetted) int { return cluster.CompareFileIDs(a.ID, b.ID) })
	return entry
}

// SurplusFiles counts the small slices that merges may yet get rid of, in the windows outside [first, last].
func (s *State) SurplusFiles(first, last, filePoints int64) (surplus int) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	s.workMu.Lock()
	defer s.workMu.Unlock()
	for window := range s.manifest.windows {
		small := 0
		for _, f := range s.manifest.slicesIn(window) {
			if f.live() && f.points < filePoints/2 && !(span{first, last}).meets(f.first, f.last) {
				small++
			}
		}
		surplus += max(0, small-1)
	}
	return surplus
}

// WindowsWith returns how many windows would have slices, if these did too.
func (s *State) WindowsWith(more map[int64]struct{}) (all, fresh int) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for window := range more {
		if !s.manifest.hasWindow(window) {
			fresh++
		}
	}
	return s.manifest.spanned + fresh, fresh
}
