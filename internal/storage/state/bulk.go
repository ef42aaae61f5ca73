package state

import (
	"cmp"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/model/spell"
	"github.com/shardline/shardline/internal/storage/head"
)

func (b *Begin) apply(s *State, _ []byte) *Result {
	s.jobs = append(s.jobs, s.Applied)
	result := &Result{Series: make([]uint32, len(b.Define))}
	for i, name := range b.Define {
		result.Series[i] = s.define(name).id
	}
	s.claim(s.Applied, result.Series)
	s.Present, s.NestedTables = b.Present, s.NestedTables || b.NestedTables
	if b.Runner != 0 {
		s.lasting = append(s.lasting, LastingJob{s.Applied, uint32(b.Runner)})
	}
	if b.Seal {
		s.sealPlan.Store(newSealPlan(s.Applied, b.Only))
		s.WalkBegun.Notify()
	}
	return result
}

// Column is new points of one series.
type Column struct {
	Series  uint32
	T       []int64
	V       []float64
	Strings []string // of each point, if the series is of text
}

// Sift does for a bulk job what applying w would do, but returns the new points, sorted by series, and
// stores nothing. ids are the series of the part's columns. The result is nil if w's check is stale.
func (s *State) Sift(w *Write, part []byte, ids []uint32) ([]Column, *Bulk) {
	columns := make([]Column, 0, len(ids))
	commit := &Bulk{Checked: w.Checked, Sent: w.Sent, By: w.By, Typed: w.Typed, Receipt: Receipt{ID: w.ID}}
	sv := w.sieve(&commit.Receipt)
	var (
		reader batch.Reader
		fresh  []head.Point
	)
	reader.Reset(part)
	for book := spell.Of(reader.Strings()); reader.Next(); ids = ids[1:] {
		col, kept := &reader.Column, Column{Series: ids[0]}
		s.mu.RLock()
		r := s.index.byID(ids[0])
		if r == nil || s.LastAdded > w.Checked && s.overlapsAdded(r, col.T[0], col.T[len(col.T)-1], w.Checked) {
			s.mu.RUnlock()
			return nil, nil
		}
		inHead := r.head.Holds(col.T[0], col.T[len(col.T)-1], 0, math.MaxUint64)
		if inHead && series.IsText(r.name) && s.meetsTwins(book) { // which only a Write tells apart
			s.mu.RUnlock()
			return nil, nil
		}
		if sv.passes(r, col) && !inHead {
			kept.T, kept.V = reader.Keep()
		} else {
			fresh = sv.sift(fresh[:0], r, col, r.head.AppendStored(nil, col.T))
			kept.T, kept.V = head.AppendColumns(nil, nil, fresh)
		}
		s.mu.RUnlock()
		if kept.spell(r, book) != nil {
			return nil, nil
		}
		if len(kept.T) > 0 {
			columns = append(columns, kept)
			if col.Type == series.Integer {
				commit.Integers = append(commit.Integers, kept.Series)
			}
		}
	}
	if w.Carries && len(commit.Receipt.TooOld) > 0 {
		var err error
		if commit.Left, err = LeftOut(part, commit.Receipt.TooOld); err != nil {
			return nil, nil
		}
		commit.Left.By = w.By
	}
	slices.Sort(commit.Integers)
	slices.SortFunc(columns, func(a, b Column) int { return cmp.Compare(a.Series, b.Series) })
	return columns, commit
}

func (b *Bulk) apply(s *State, _ []byte) *Result {
	open := s.closeJob(b.Job)
	if first := s.receipts.find(b.Receipt.ID); first != nil {
		return &Result{Receipt: first}
	}
	if !open || s.regroupedSince(b.Checked) || s.fencedOff(b.By) || s.Bars(b.Awaited) ||
		s.MayUndoErasure(b.Sent) || s.LastErasure > b.Checked && b.Receipt.Replays+len(b.Receipt.Conflicts) > 0 {
		return &Result{Stale: true}
	}
	if b.Typed && slices.ContainsFunc(b.Integers, func(id uint32) bool { return s.mayBeEmptiedSince(s.index.byID(id), b.Checked) }) {
		return &Result{Stale: true}
	}
	var points int64
	for _, built := range b.Files {
		for _, run := range built.Runs {
			for id := range run.EachSeries {
				r := s.index.byID(id)
				if r == nil || r.head.Holds(run.First, run.Last, b.Checked, math.MaxUint64) || s.overlapsAdded(r, run.First, run.Last, b.Checked) {
					return &Result{Stale: true}
				}
				if !series.IsStale(r.name) {
					points += int64(run.Count)
				}
			}
		}
	}
	s.typeFiles(b.Files, b.Integers, false)
	if b.Left != nil {
		s.bestow(b.Left)
	}
	s.addPoints(b.Files, Lifetime{From: s.Applied, Added: s.Applied})
	s.markFiles(b.Files, b.By)
	if b.By.IsSender() {
		s.noteSentFiles(b.Files)
	} else if b.By == ResultsWriter {
		s.checkCarriedFiles(b.Files)
	}
	s.credit(b.By, points)
	receipt := b.Receipt
	receipt.Index = s.Applied
	s.receipts.add(&receipt)
	return &Result{Receipt: &receipt}
}
