package state

import (
	"cmp"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/model/spell"
	"github.com/shardline/shardline/internal/storage/head"
)

//go:generate go tool msgp -file replace.go -o replace_gen.go -io=false -tests=false
//msgp:vartuple Replace Replaced
//msgp:ignore Staged

const kindReplace byte = 50

// Replace erases spans of series, and adds files that have points only in those. Both happen at its index, so no snapshot
// has one without the other. Whatever the spans held goes, so the files need no duplicate check.
type Replace struct {
	Spans    []Replaced
	Jobs     []uint64 // that built the files
	Files    []manifest.Built
	Integers []uint32 // as in Bulk
	Checked  uint64   // an index at which the group had all the devices
	Awaited  uint64   // as in Write
	// Seen, if not zero, is one more than an index. The entry clashes if a span may have gained points since, or
	// may have lost some that the files would bring back.
	Seen uint64
	ID   WriteID // of its receipt
	// Once has the entry only close its jobs if the group has that receipt already.
	Once   bool
	Barred []Barred // as in Delete
	// Emptied, if not nil, is applied once the spans are erased.
	Emptied *Emptied
	// Spared has the last new points that were too old to store. Each holds on, unless its series spares a later value.
	// It needs cluster.Version7.
	Spared []retention.Spared
	// These need a KeepLosses. Lost has the times of the points that were too old.
	Lost     []retention.Lost
	Recorded uint64 // as in Delete
	// Unchanged says that the points take their own place, so the spans lose nothing that has expired.
	Unchanged bool
	// BySender is Writer.IsSender for its points.
	BySender bool
	// Renames says that a rename has copied the points of the spans.
	Renames bool
}

// Replaced is a span of one series.
type Replaced struct {
	Series      series.Series
	First, Last int64 // inclusive
}

func (*Replace) kind() byte { return kindReplace }

func (e *Replace) apply(s *State, _ []byte) *Result {
	if !s.keepsStaged(e) || s.regroupedSince(e.Checked) || s.Bars(e.Awaited) {
		return &Result{Stale: true}
	}
	s.closeJobs(func(job uint64) bool { return slices.Contains(e.Jobs, job) })
	if e.Once && s.receipts.byID[e.ID] != nil {
		return &Result{}
	}
	if e.Seen != 0 && slices.ContainsFunc(e.Spans, func(span Replaced) bool {
		return s.mayHaveGained(span, e.Seen-1) || len(e.Files)+len(e.Spared) > 0 && s.mayHaveErased(span, e.Seen-1)
	}) {
		return &Result{Clash: true}
	}
	s.lastReplace = s.Applied
	s.recordBar(e.Barred)
	s.noteReplaced(e)
	s.eraseSpans(e.Spans, e.Recorded, e.Unchanged)
	if len(e.Spared) > 0 {
		s.bestow(&Bestow{Values: e.Spared, Lost: e.Lost})
	}
	if e.Emptied != nil {
		e.Emptied.apply(s, nil)
	}
	s.receipts.add(&Receipt{ID: e.ID, Index: s.Applied})
	s.typeFiles(e.Files, e.Integers, false)
	s.addPoints(e.Files, Lifetime{From: s.Applied, Added: s.Applied}) // which the tombstones of this index do not hide
	s.markFiles(e.Files, Writer{})
	if e.BySender {
		s.noteSentFiles(e.Files)
	}
	return &Result{}
}

func (s *State) eraseSpans(spans []Replaced, recorded uint64, spares bool) {
	var eraser *eraser
	for _, span := range spans {
		if r := s.index.find(span.Series); r != nil {
			if eraser == nil || eraser.first != span.First || eraser.last != span.Last {
				eraser, s.LastDelete = s.newEraser(span.First, span.Last), s.Applied
				eraser.spares = spares
			}
			s.markErasure(r, span.First, span.Last)
			s.recordErased(r, span.First, span.Last, recorded, math.MinInt64)
			eraser.erase(r)
		}
	}
}

// mayHaveGained also holds if older points of the span have been sealed since, or merged with newer ones.
func (s *State) mayHaveGained(span Replaced, since uint64) bool {
	r := s.index.find(span.Series)
	return r != nil && (r.head.Holds(span.First, span.Last, since, math.MaxUint64) || s.overlapsAdded(r, span.First, span.Last, since))
}

// mayHaveErased holds after any delete in the group, if the tombstones of that time may be gone. Points that have
// expired count only once their times are open again, since until then no file brings them back.
func (s *State) mayHaveErased(span Replaced, since uint64) bool {
	if s.LastReopen > since && span.First < s.ReopenedTo {
		return true
	}
	r := s.index.find(span.Series)
	return s.LastDelete > since && (s.Floor > since || r != nil && slices.ContainsFunc(r.tombstones, func(t Tombstone) bool {
		return t.Index > since && t.First <= span.Last && span.First <= t.Last
	}))
}

// HasReceipt reports whether the group remembers a write or a replacement.
func (s *State) HasReceipt(id WriteID) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.receipts.byID[id] != nil
}

// Unreplaced reports whether no Replace has taken effect from an index up to the one that it returns. It may wrongly say no,
// so replicas can differ.
func (s *State) Unreplaced(from uint64) (applied uint64, surely bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.Applied, s.lastReplace < from
}

// KeepsStaged reports whether the entry's files can still be added.
func (s *State) KeepsStaged(e *Replace) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.keepsStaged(e)
}

func (s *State) keepsStaged(e *Replace) bool {
	for _, built := range e.Files {
		for i := range built.Runs {
			if !s.index.hasAll(&built.Runs[i]) {
				return false
			}
		}
	}
	return !slices.ContainsFunc(e.Jobs, func(job uint64) bool { return !slices.Contains(s.jobs, job) })
}

// UnsealedIn returns the spans that have unsealed points, as views with only their times.
func (s *State) UnsealedIn(spans []Replaced) (views []View) {
	var (
		unsealed head.Selection
		times    []int64
	)
	for _, span := range spans {
		s.mu.RLock()
		if r := s.index.find(span.Series); r != nil {
			unsealed.Reset()
			unsealed.Aim(span.First, span.Last, math.MaxUint64)
			if t := unsealed.Of(&r.head).T; !slices.Equal(t, times) {
				times = slices.Clone(t)
			}
			if len(times) > 0 {
				views = append(views, View{T: times})
			}
		}
		s.mu.RUnlock()
	}
	return views
}

// Staged is a part of a replacement, as it goes into files.
type Staged struct {
	Columns  []Column // sorted by series
	Integers []uint32 // the series that were written as such
	TooOld   []uint32 // the ordinals of the points that are left out
}

// Stage decodes a part in which no time repeats. ids are the series of its columns.
func (s *State) Stage(part []byte, ids []uint32) (*Staged, error) {
	var (
		staged Staged
		reader batch.Reader
	)
	reader.Reset(part)
	for book := spell.Of(reader.Strings()); reader.Next(); ids = ids[1:] {
		expired, _ := slices.BinarySearch(reader.T, s.keepFrom(ids[0]))
		for i := range uint32(expired) {
			staged.TooOld = append(staged.TooOld, reader.Ordinal+i)
		}
		if expired == len(reader.T) {
			continue
		}
		t, v := reader.Keep()
		col := Column{Series: ids[0], T: t[expired:], V: v[expired:]}
		if series.IsText(reader.Name) {
			var err error
			if col.Strings, err = book.Append(nil, col.V); err != nil {
				return nil, err
			}
		}
		if staged.Columns = append(staged.Columns, col); reader.Type == series.Integer {
			staged.Integers = append(staged.Integers, col.Series)
		}
	}
	slices.SortFunc(staged.Columns, func(a, b Column) int { return cmp.Compare(a.Series, b.Series) })
	return &staged, reader.Err()
}

func (s *State) keepFrom(id uint32) int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if r := s.index.byID(id); r != nil {
		return r.keepFrom
	}
	return math.MinInt64 // its files will be stale
}
