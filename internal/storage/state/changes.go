package state

import (
	"math"

	"github.com/shardline/shardline/internal/storage/head"
)

// outlined is the outline of the latest head, which holds for the next if that has the same shape.
type outlined struct {
	head.Outline
	known              bool
	shape              head.Shape
	first, earliestNew int64
}

// compare sets a view's UnchangedBefore, which may be earlier than it need be. runs are all of the record's that
// reach into the span. It reports whether it has set Outline too, so that no point need be decoded.
//
// Points change in three ways, and the state remembers each at least while Since is not below the floor:
//
//	written, and still unsealed   the head has each point's index
//	sealed or loaded in bulk      the file counts from an index after Since, and stays though a merge replaces it
//	erased                        the tombstone has its index
//
// Below the floor, a merged file stands for the newest of its inputs, and the last delete for all tombstones.
func (rd *reading) compare(view *View, r *record, runs []run) (sufficient bool) {
	since, first := rd.sel.Since, view.First
	forgotten := since < rd.s.Floor
	if since > rd.index || forgotten && rd.s.LastDelete > since {
		view.UnchangedBefore = math.MinInt64
		return false
	}
	if last := &rd.outlined; !last.known || !r.head.HasShape(last.shape) || last.first != first {
		last.known, last.shape, last.first = true, r.head.Shape(), first
		last.Outline, last.earliestNew = r.head.Outline(first, rd.sel.Last, since, rd.index)
	}
	outline, before := rd.outlined.Outline, rd.outlined.earliestNew
	sufficient = len(r.tombstones) == 0
	for _, run := range runs {
		if run.file.mayHavePointsAfter(since, forgotten) {
			before = min(before, run.First)
		}
		sufficient = sufficient && run.Last < outline.First && !rd.inHead(run.file)
	}
	for i := range r.tombstones {
		// A tombstone after the read's index has taken from the head points that the read still sees.
		t := &r.tombstones[i]
		if t.Index > since && t.Last >= first && (t.First > first || t.Index > rd.index) {
			before = min(before, t.First)
		}
	}
	view.UnchangedBefore = before
	if sufficient {
		view.Outline = outline
	}
	return sufficient
}

// mayHavePointsAfter reports whether the file may have points that were written after an index. It passes over
// a merged file unless its inputs may have been forgotten.
func (f *file) mayHavePointsAfter(index uint64, forgotten bool) bool {
	if merged := f.Added < f.From; merged {
		return forgotten && f.Added > index
	}
	return f.From > index
}
