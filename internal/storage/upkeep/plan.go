package upkeep

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sampling/sift"
	"github.com/shardline/shardline/internal/storage/state"
)

// kind is why a task is done. Earlier kinds come first.
type kind int

const (
	merge  kind = iota // bounds the runs that a chart meets, or drops dead files
	purge              // rewrites a file without its deleted and expired points
	piece              // one block of a merge that is too large for one job
	finish             // rewrites files that lack something
)

// task is one job, which replaces some files of a window with others.
type task struct {
	kind  kind
	files []*file
	tiers bool
	frees bool // its window has points to purge
	// cuts are series at which its files must end, besides those that their size asks for.
	cuts []uint32
	// through is the newest layer that it or the jobs which follow from it will take, if that is none of its own.
	through uint64
	// respan is set if it takes series to other spans.
	respan *spanPlan
}

func (t *task) readsStore() bool {
	return slices.ContainsFunc(t.files, func(f *file) bool { return f.Ref.Offloaded() && f.DeadSeries < f.Series })
}

// isCheap reports whether each holder should do the task for itself. Tiers cost more to build three times than to send.
func (t *task) isCheap() bool {
	var longest int64
	for _, l := range layersOf(t.files) {
		longest += slices.MaxFunc(l.files, func(a, b *file) int { return cmp.Compare(a.LongestRun, b.LongestRun) }).LongestRun
	}
	offloaded := slices.ContainsFunc(t.files, func(f *file) bool { return f.Ref.Offloaded() })
	return !offloaded && (!t.tiers || longest < sift.MinPoints)
}

// policy is all that the choice of a window's next task depends on, besides its files.
type policy struct {
	filePoints int64
	quiet      bool // no points have come lately, so more work is worth while
	written    bool // it is the newest window, and is not quiet
	mayFinish  bool // it is quiet or the newest; any other is being loaded
	present    bool // its time is now, or has only just ended
	format     int  // to which outdated files are rewritten, or zero
	clock      clock
	aged       uint64 // a log index of some seconds ago
}

// plan returns what some files of a window need next, if anything. Those that lie ahead of the
// present are kept apart, as a run that joined both kinds would have the live points inside it.
func (p policy) plan(files []*file) *task {
	dead := slices.DeleteFunc(slices.Clone(files), func(f *file) bool { return f.DeadSeries < f.Series })
	if len(dead) > 0 {
		return &task{kind: merge, files: dead}
	}
	var sides [][]*layer
	for _, ahead := range []bool{false, true} {
		layers := layersOf(slices.DeleteFunc(slices.Clone(files), func(f *file) bool { return f.Ahead != ahead }))
		if t := p.planMerge(layers, p.present && !ahead); t != nil {
			return t
		}
		sides = append(sides, layers)
	}
	if at := slices.IndexFunc(files, wasteful); at >= 0 { // the oldest, so each has its turn
		return &task{kind: purge, files: files[at : at+1], tiers: true}
	}
	return p.planFinish(slices.Concat(sides...))
}

// wasteful leaves an offloaded file to expire whole. Its space for one more window costs less than bringing it back, time after time.
func wasteful(f *file) bool {
	return f.Holed || 4*f.Expired >= f.Points && !f.Ref.Offloaded() || 4*f.DeadSeries >= f.Series
}

// lacks is the one test of whether a file must be rewritten for its own sake: it has an old format, or lacks a summary
// that belongs in it. What seals and merges leave without tiers in the window that is being written will be merged again.
func lacks(f *state.FileInfo, written bool, format int) bool {
	passing := written && f.Ref.Stage == cluster.LacksTiers && f.From != f.Added
	return f.Live && f.Ref.Stage != cluster.Finished && !passing || !written && outdated(f, format)
}

// planFinish takes neighbours of one layer. It leaves a file that has just come, which may be the first of a load.
func (p policy) planFinish(layers []*layer) *task {
	due := func(f *file) bool {
		return p.mayFinish && lacks(&f.FileInfo, p.written, p.format) && (f.Added <= p.aged || f.Ref.Stage == cluster.OldFormat)
	}
	for _, l := range layers {
		from := slices.IndexFunc(l.files, due)
		if from < 0 {
			continue
		}
		to, points := from+1, weigh(l.files[from])
		// The files of one long series go together, or they would become layers of their own.
		for ; to < len(l.files) && (l.files[to].FirstSeries <= l.files[to-1].LastSeries || due(l.files[to]) && points < p.blockPoints()); to++ {
			points += weigh(l.files[to])
		}
		for from > 0 && l.files[from].FirstSeries <= l.files[from-1].LastSeries {
			from--
		}
		return &task{kind: finish, files: l.files[from:to], tiers: true}
	}
	return nil
}
