package state

import (
	"cmp"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/head"
)

// A tombstone erases a span of one series at one log index. Its times can be written again at once, while
// earlier indexes still read as they did:
//
//	                   before the tombstone's index       from it on
//	older files        read whole                         read around the span
//	unsealed points    read from the tombstone            gone from the head
//	newer files        not yet there                      read whole: they hold only later writes
//
// Compaction rewrites the older files without the span. The tombstone goes when the last of them does.

const (
	tombstoneBytes = 56
	buriedBytes    = 96 // of a Buried, with what its short arrays are rounded up by
)

// TombstoneBytes returns the memory of the tombstones, and of the points that they keep, less what only pins need.
func (s *State) TombstoneBytes() int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.manifest.entombed + s.strings.buried.bytes()
}

// BurialBytes returns about what erasing the unsealed points of some views would add to that.
func BurialBytes(views []View) (bytes int64) {
	var times []int64
	for i := range views {
		t := views[i].T
		if len(t) > 0 && !slices.Equal(t, times) {
			bytes, times = bytes+int64(len(t))*tickBytes, t
		}
		bytes += int64(len(t)) * valueBytes
	}
	return bytes
}

func (m *fileList) entomb(bytes int) {
	m.passing, m.entombed = m.passing+int64(bytes), m.entombed+int64(bytes)
}

// asOf returns the index up to which the file was built with all tombstones applied. A merge reads them once its
// job has begun. A bulk job's points count as written when it ends.
func (f *file) asOf() uint64 {
	if f.Added == f.From {
		return f.From
	}
	return f.ref.ID.Job
}

// mayHide is hides for a shelved slice.
func (t *Tombstone) mayHide(f *file) bool { return max(f.asOf(), f.vetted) < t.Index }

func (t *Tombstone) hides(run run) bool {
	return run.First <= t.Last && run.Last >= t.First && run.file.asOf() < t.Index
}

// appendHoles appends what the tombstones up to an index have cut out of a run.
func (r *record) appendHoles(holes manifest.Holes, run run, index uint64) manifest.Holes {
	from := len(holes)
	for i := range r.tombstones {
		t := &r.tombstones[i]
		switch n := len(holes); {
		case t.Index > index || !t.hides(run):
		case n > from && t.First <= holes[n-1].Last:
			holes[n-1].Last = max(holes[n-1].Last, t.Last)
		default:
			holes = append(holes, manifest.Hole{File: run.file.ref.ID, First: t.First, Last: t.Last})
		}
	}
	return holes
}

// shows reports whether the tombstones up to an index leave anything of a run in [first, last].
func (r *record) shows(run run, first, last int64, index uint64) bool {
	first, last = max(first, run.First), min(last, run.Last)
	return first <= last && (len(r.tombstones) == 0 || !r.appendHoles(nil, run, index).Cover(first, last))
}

// buried returns the points in [first, last] that were in the head at an index, and have since been erased.
func (r *record) buried(first, last int64, index uint64) (points []head.Point) {
	for i := range r.tombstones {
		t := &r.tombstones[i]
		if t.Index <= index || t.Unsealed == nil {
			continue
		}
		var some []head.Point
		for k, written := range t.Unsealed.Index {
			if written <= index {
				some = append(some, head.Point{T: t.Unsealed.T[k], V: t.Unsealed.V[k]})
			}
		}
		points = head.MergeInto(points, head.Within(some, first, last))
	}
	return points
}

// eraser erases one span of time from one series after another, within one entry.
type eraser struct {
	s           *State
	first, last int64
	spares      bool // it leaves what the series keep of the points that are gone
	taken       *head.Selection
	buried      Buried     // the last, whose times the next may share
	previous    *head.Head // that lost points
	windows     map[cluster.Span]struct{}
}

func (s *State) newEraser(first, last int64) *eraser {
	s.LastErasure = s.Applied
	s.manifest.unsettleShelved(first, last)
	return &eraser{
		s: s, first: first, last: last, taken: head.Between(first, last),
		previous: new(head.Head), windows: map[cluster.Span]struct{}{},
	}
}

// erase returns the times of the unsealed points that it took.
func (e *eraser) erase(r *record) []int64 {
	s, t := e.s, Tombstone{Index: e.s.Applied, First: e.first, Last: e.last}
	t.Unsealed = e.bury(&r.head)
	for _, run := range r.appendRuns(nil, t.First, t.Last) {
		if !run.file.live() || !t.hides(run) {
			continue
		}
		t.hiddenFile = run.file
		if _, seen := e.windows[run.file.span()]; !seen {
			e.windows[run.file.span()] = struct{}{}
			s.manifest.unsettle(run.file.span())
		}
	}
	if t.hiddenFile == nil {
		t.hiddenFile = s.suspect(r, t.First, t.Last, func(f *file) bool { return f.live() && t.mayHide(f) })
	}
	tookSpared := !e.spares && s.eraseGone(r, t.First, t.Last) // a transfer learns of that from the tombstone
	if t.hiddenFile == nil && t.Unsealed == nil && !tookSpared {
		return nil
	}
	if len(r.tombstones) == 0 {
		s.entombed = append(s.entombed, r)
	}
	at, _ := slices.BinarySearchFunc(r.tombstones, t.First, func(t Tombstone, first int64) int { return cmp.Compare(t.First, first) })
	r.tombstones = slices.Insert(r.tombstones, at, t)
	s.manifest.entomb(tombstoneBytes)
	return e.taken.T
}

// bury takes the span's points out of a head, and returns them, or nil.
func (e *eraser) bury(h *head.Head) *Buried {
	s, taken := e.s, e.taken.Of(h)
	if len(taken.T) == 0 {
		return nil
	}
	if !slices.Equal(taken.T, e.buried.T) || !slices.Equal(taken.Index, e.buried.Index) {
		e.buried = Buried{T: slices.Clone(taken.T), Index: slices.Clone(taken.Index)}
		s.manifest.entomb(len(taken.T) * tickBytes)
	}
	buried := &Buried{T: e.buried.T, Index: e.buried.Index, V: slices.Clone(taken.V)}
	s.manifest.entomb(buriedBytes + len(buried.V)*valueBytes)

	s.HeadBytes += int64(s.heads.Erase(h, e.first, e.last))
	h.AdoptShape(e.previous)
	e.previous = h
	s.LastBurial, s.HeadPoints = s.Applied, s.HeadPoints-int64(len(buried.V))
	s.LatePoints = min(s.LatePoints, s.HeadPoints)
	return buried
}

// forgetTombstones drops those that no readable index needs. One stays at least until the floor has passed it, so
// that it can be told whether a span has changed since any index above the floor.
func (s *State) forgetTombstones() {
	freesText := false
	s.entombed = slices.DeleteFunc(s.entombed, func(r *record) bool {
		for i := range r.tombstones {
			t := &r.tombstones[i]
			if t.Unsealed != nil && t.Index <= s.Floor && !s.readable(slices.Min(t.Unsealed.Index), t.Index) {
				t.Unsealed, freesText = nil, freesText || series.IsText(r.name)
			}
			if f := t.hiddenFile; f == nil || !f.live() && !s.readable(f.From, f.Until) || !t.mayHide(f) {
				t.hiddenFile = s.newestHiddenBy(r, t)
			}
		}
		r.tombstones = slices.DeleteFunc(r.tombstones, func(t Tombstone) bool {
			return t.Index <= s.Floor && t.Unsealed == nil && t.hiddenFile == nil
		})
		if len(r.tombstones) == 0 {
			r.tombstones = nil
		}
		return r.tombstones == nil
	})
	if freesText {
		s.sortStrings()
	}
}

// newestHiddenBy returns the file with the latest points that a tombstone hides, which is the last to be rewritten.
// Failing that, it returns a shelved one that may have such points.
func (s *State) newestHiddenBy(r *record, t *Tombstone) *file {
	for _, f := range slices.Backward(r.device.files) {
		if f.asOf() >= t.Index || f.first > t.Last || f.last < t.First {
			continue
		}
		if run, ok := f.table().runOf(r.id); ok && t.hides(run) {
			return f
		}
	}
	return s.suspect(r, t.First, t.Last, t.mayHide)
}

// countTombstones gives their memory to count, with the index before which it is needed.
func (s *State) countTombstones(count func(until uint64, bytes int64)) {
	shared := map[*int64]bool{}
	for _, r := range s.entombed {
		for i := range r.tombstones {
			t := &r.tombstones[i]
			until := t.Index
			if t.hiddenFile != nil {
				until = max(until, cmp.Or(t.hiddenFile.Until, math.MaxUint64))
			}
			count(until, tombstoneBytes)
			if t.Unsealed == nil {
				continue
			}
			pointBytes := valueBytes
			if times := &t.Unsealed.T[0]; !shared[times] {
				shared[times], pointBytes = true, valueBytes+tickBytes
			}
			count(t.Index, int64(buriedBytes+len(t.Unsealed.V)*pointBytes))
		}
	}
}

func (s *State) storedTombstones() []storedTombstones {
	var stored []storedTombstones
	previous := new(Buried)
	for _, r := range s.entombed {
		list := slices.Clone(r.tombstones)
		for i := range list {
			switch b := list[i].Unsealed; {
			case b == nil || !s.SharesBuried:
			case b.hasTimesOf(previous):
				list[i].Unsealed = &Buried{V: b.V}
			default:
				previous = b
			}
		}
		stored = append(stored, storedTombstones{r.id, list})
	}
	return stored
}

func (b *Buried) hasTimesOf(other *Buried) bool {
	return slices.Equal(b.T, other.T) && slices.Equal(b.Index, other.Index)
}

// restoreTombstones reports whether the stored ones are sound.
func (s *State) restoreTombstones(stored []storedTombstones) bool {
	previous := new(Buried)
	for _, of := range stored {
		r := s.index.byID(of.Series)
		if r == nil || len(r.tombstones) > 0 || len(of.List) == 0 {
			return false
		}
		r.tombstones, s.entombed = of.List, append(s.entombed, r)
		for i := range of.List {
			t := &of.List[i]
			t.hiddenFile = s.newestHiddenBy(r, t)
			b := t.Unsealed
			if b == nil {
				continue
			}
			if len(b.T)+len(b.Index) == 0 || b.hasTimesOf(previous) {
				b.T, b.Index = previous.T, previous.Index
			}
			if len(b.T) == 0 || len(b.V) != len(b.T) || len(b.Index) != len(b.T) {
				return false
			}
			previous = b
		}
	}
	return true
}
