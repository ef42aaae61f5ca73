package state

import (
	"fmt"
	"maps"
	"math"

	"github.com/shardline/shardline/internal/model/cluster"
)

// A group's old slices are shelved: their runs leave memory for a manifest, which is a file on holders like any other.
// The state keeps only each slice's outline, and for each device the span of its shelved points.
//
// Applying an entry never reads a manifest. Where it would need a shelved run, it assumes that there may be one:
//
//	a write, a bulk job or a delete   is stale if such a slice came after the leader's check, which then reads the manifest
//	a tombstone                       stays until the slice is rewritten, or a Vet says that it hides nothing there
//	a Forget                          takes the leader's word, unless more has been shelved since
//	an Adopt                          clashes
//
// Reads fetch the runs that they need without the lock: see recall.go.

// span is the times [first, last].
type span struct{ first, last int64 }

var noSpan = span{math.MaxInt64, math.MinInt64}

func (s span) meets(first, last int64) bool { return max(s.first, first) <= min(s.last, last) }

func (d *device) noteShelved(first, last int64) {
	d.shelved = span{min(d.shelved.first, first), max(d.shelved.last, last)}
	d.sealedLast = max(d.sealedLast, last)
}

func (e *Shelve) apply(s *State, _ []byte) *Result {
	if !s.closeJob(e.Job) {
		return &Result{Stale: true}
	}
	m := &s.manifest
	for _, stored := range e.Shelves {
		if stored.Ref.ID.Kind() != cluster.ManifestFile {
			continue
		}
		shelf := &file{ref: &stored.Ref, window: stored.Window, Lifetime: Lifetime{From: s.Applied}}
		s.enter(shelf)
		for _, id := range stored.Slices {
			if f := m.find(id); f != nil && f.isSlice() { // it may have died meanwhile
				s.shelve(f, shelf)
			}
		}
	}
	s.drop((*file).isEmptyManifest) // a holder that has lost one is not ready until then
	m.shelved.sort()
	m.byWindow, s.LastShelve = maps.Collect(maps.All(m.byWindow)), s.Applied // a map never shrinks
	s.countRetired()
	return &Result{}
}

func (f *file) isEmptyManifest() bool {
	return f.ref.ID.Kind() == cluster.ManifestFile && f.listed == 0
}

func (s *State) shelve(f, shelf *file) {
	s.progress.Add(1)
	before := f.shelf
	f.shelf, shelf.listed = shelf, shelf.listed+1
	if before != nil { // that manifest was lost
		before.listed--
		return
	}
	if !s.wasteOf(f.table()).hidden {
		f.vetted = s.Applied
	}
	for d := range s.index.devicesOf(f) {
		d.unlist(f)
		d.noteShelved(f.first, f.last)
	}
	m := &s.manifest
	if f.live() {
		m.bytes -= f.bytes()
	}
	m.thin(f.window, func(other *file) bool { return other == f })
	f.runs, f.devices, f.shelvedAt = nil, 0, s.Applied
	m.shelved.add(f)
	s.ShelvedAdded, s.ShelvedSeal = max(s.ShelvedAdded, f.Added), max(s.ShelvedSeal, f.Sealed)
}

func (e *Vet) apply(s *State, _ []byte) *Result {
	m := &s.manifest
	for _, v := range e.Slices {
		f := m.find(v.ID)
		if f == nil || f.shelf == nil {
			continue
		}
		if f.vetted = max(f.vetted, v.Index); m.cleared[f] <= f.vetted {
			delete(m.cleared, f)
		}
	}
	return &Result{}
}

// mayHave reports whether a shelved slice may have a point of a series in [first, last].
func (f *file) mayHave(r *record, first, last int64) bool {
	return f.firstSeries <= r.id && r.id <= f.lastSeries && r.device.shelved.meets(max(first, f.first), min(last, f.last))
}

// suspect returns the latest shelved slice that is accepts, and that may have a point of a series in [first, last].
func (s *State) suspect(r *record, first, last int64, is func(*file) bool) *file {
	own := r.device.shelved
	if !own.meets(first, last) {
		return nil
	}
	for f := range s.manifest.shelvedIn(max(first, own.first), min(last, own.last)) {
		if f.mayHave(r, first, last) && is(f) {
			return f
		}
	}
	return nil
}

// shelvedSince reports whether points in [first, last] may have entered slices after an index, and been shelved.
func (s *State) shelvedSince(first, last int64, since uint64) bool {
	if s.ShelvedAdded <= since {
		return false
	}
	for f := range s.manifest.shelvedIn(first, last) {
		if f.live() && f.Added > since {
			return true
		}
	}
	return false
}

// unsettleShelved has the leader look at the shelved slices that may have points in [first, last].
func (m *fileList) unsettleShelved(first, last int64) {
	for f := range m.shelvedIn(first, last) {
		if f.live() {
			m.unsettle(f.span())
		}
	}
}

func (f *file) storedShelved() storedShelved {
	return storedShelved{
		*f.ref, f.window, f.Lifetime, f.shelf.ref.ID, f.vetted,
		f.first, f.last, f.leastLast, f.points, f.longest, f.series, f.firstSeries, f.lastSeries,
	}
}

func (s *State) storedSpans() (spans []storedSpan) {
	if s.LastShelve == 0 {
		return nil
	}
	for r := range s.eachSeries {
		if d := r.device; d.series[0] == r && d.shelved != noSpan {
			spans = append(spans, storedSpan{r.id, d.shelved.first, d.shelved.last})
		}
	}
	return spans
}

// restoreShelves follows the series.
func (s *State) restoreShelves(header *storedState) error {
	m := &s.manifest
	for _, other := range header.Others {
		if other.Ref.ID.Kind() == cluster.SliceFile {
			return fmt.Errorf("slice %v has no runs", other.Ref.ID)
		}
		s.enter(&file{ref: new(other.Ref), window: other.Window, Lifetime: Lifetime{From: other.From, Until: other.Until}})
	}
	windows := map[int64]struct{}{}
	for i := range header.Shelved {
		stored := &header.Shelved[i]
		shelf := m.find(stored.Manifest)
		if shelf == nil || stored.Manifest.Kind() != cluster.ManifestFile || stored.Ref.ID.Kind() != cluster.SliceFile {
			return fmt.Errorf("slice %v has an unknown manifest", stored.Ref.ID)
		}
		f := &file{
			ref: new(stored.Ref), window: stored.Window, Lifetime: stored.Lifetime, shelf: shelf, shelvedAt: 1, vetted: stored.Vetted,
			outline: outline{stored.First, stored.Last, stored.LeastLast, stored.Points, stored.Longest, stored.Series, stored.FirstSeries, stored.LastSeries},
		}
		shelf.listed++
		windows[f.window] = struct{}{}
		m.shelved.add(f)
		s.enter(f)
	}
	m.shelved.sort()
	m.spanned += len(windows)
	for _, stored := range header.Spans {
		r := s.index.byID(stored.Series)
		if r == nil {
			return fmt.Errorf("series %d has shelved points, and is unknown", stored.Series)
		}
		r.device.noteShelved(stored.First, stored.Last)
	}
	return nil
}
