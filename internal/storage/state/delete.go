package state

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
)

// A delete goes through a group's devices in the order of their keys, some in each entry. The group remembers how
// far each recent delete has come, and refuses one that it may have forgotten. So no device is visited twice, whoever
// repeats the request and however late.

const (
	// MaxDeletions is the most deletes whose progress a group remembers.
	MaxDeletions = 1 << 16
	// DeletionBytes is the memory of one.
	DeletionBytes = 160
)

// Target is the points that a delete is about.
type Target struct {
	Selectors   []selector.Selector
	Exact       []series.Series
	Narrowed    *retention.Picker // of those, only the series that it picks, unless it is nil
	First, Last int64             // inclusive
}

func (t *Target) allows(name series.Series) bool {
	return t.Narrowed == nil || t.Narrowed.Matches(name)
}

func (e *Delete) apply(s *State, _ []byte) *Result {
	done := s.deletions.byID[e.ID]
	if done == nil {
		if s.mayHaveLost(e.Began) {
			return &Result{Stale: true}
		}
		done = &Deletion{ID: e.ID, Digest: e.Digest, Began: e.Began}
	}
	if done.Done || done.Next != e.From || done.Digest != e.Digest || !e.stillHolds(s) {
		return &Result{Stale: true}
	}
	for o := range barRecord(e.Barred).onsets {
		o.Except = s.transfers.visited[e.ID]
	}
	s.recordBar(e.Barred)
	var eraser *eraser
	for i, id := range e.Series {
		if eraser == nil {
			eraser, s.LastDelete = s.newEraser(e.First, e.Last), s.Applied
		}
		r := s.index.byID(id)
		s.markErasure(r, e.First, e.Last)
		s.noteErased(r, e.First, e.Last)
		s.recordDeleted(r, e.First, e.Last, e.Recorded)
		unsealed := eraser.erase(r)
		expired, _ := slices.BinarySearch(unsealed, r.keepFrom)
		done.AddSeries(r.name, e.Sealed[i]+int64(len(unsealed)-expired))
	}
	done.Index, done.Next, done.Done = s.Applied, e.Next, e.Done
	if done.Done {
		done.Next = ""
		delete(s.transfers.visited, e.ID)
	}
	s.remember(done, e.Keep)
	return &Result{}
}

// Add counts the points of one series.
func (d *Deletion) Add(points int64) {
	d.Series, d.Points = d.Series+min(points, 1), d.Points+points
}

// AddSeries is Add for a series that may be of stale markers, which are no points.
func (d *Deletion) AddSeries(name string, points int64) {
	if !series.IsStale(name) {
		d.Add(points)
	}
}

// stillHolds reports whether the entry lists all the series that it should, and has the right counts.
func (e *Delete) stillHolds(s *State) bool {
	var previous *device
	for _, id := range e.Series {
		r := s.index.byID(id)
		if r == nil || s.LastAdded > e.Checked && s.overlapsAdded(r, e.First, e.Last, e.Checked) ||
			slices.ContainsFunc(r.tombstones, func(t Tombstone) bool { return t.Index > e.Checked }) ||
			r.device != previous && slices.ContainsFunc(r.device.series, func(r *record) bool { return r.id > e.Newest }) {
			return false
		}
		previous = r.device
	}
	return max(s.Floor, s.LastTransfer) <= e.Checked && !s.Halted
}

// deletions are the deletes that the group remembers.
type deletions struct {
	byID  map[WriteID]*Deletion
	order []*Deletion
}

func (ds *deletions) add(d *Deletion) {
	if ds.byID == nil {
		ds.byID = map[WriteID]*Deletion{}
	}
	ds.byID[d.ID], ds.order = d, append(ds.order, d)
}

// remember forgets the deletes that have been idle longest, or without a Delete.Keep those that began first.
func (s *State) remember(d *Deletion, keep int) {
	ds := &s.deletions
	if ds.byID[d.ID] == nil {
		ds.add(d)
	} else if keep > 0 {
		at := slices.Index(ds.order, d)
		ds.order = append(slices.Delete(ds.order, at, at+1), d)
	}
	for len(ds.order) > cmp.Or(keep, MaxDeletions) {
		s.forgetOldestDelete()
	}
}

func (s *State) forgetOldestDelete() {
	ds := &s.deletions
	s.LostDeletes = max(s.LostDeletes, ds.order[0].Began)
	delete(ds.byID, ds.order[0].ID)
	delete(s.transfers.visited, ds.order[0].ID)
	ds.order[0], ds.order = nil, ds.order[1:]
}

func (s *State) mayHaveLost(began uint64) bool { return began != 0 && began <= s.LostDeletes }

func (s *State) storedDeletions() []Deletion {
	stored := make([]Deletion, len(s.deletions.order))
	for i, d := range s.deletions.order {
		stored[i] = *d
	}
	return stored
}

// Deletion says how far a delete has come. Its Index is zero if it has not begun, or if the group may have lost it.
func (s *State) Deletion(id WriteID, began uint64) (_ Deletion, lost bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if d := s.deletions.byID[id]; d != nil {
		return *d, false
	}
	return Deletion{ID: id}, s.mayHaveLost(began)
}
