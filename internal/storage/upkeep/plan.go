package upkeep

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/state"
)

// kind is why a task is done. Earlier kinds come first.
type kind int

const (
	merge  kind = iota // bounds the runs that a chart meets, or drops dead files
	purge              // rewrites a file without its deleted and expired points
	split              // see longMerge
	piece              // likewise
	finish             // rewrites files that lack something
)

// task is one job, which replaces some files of a window with others.
type task struct {
	kind  kind
	files []*file
	tiers bool
	frees bool // its window has points to purge
	// These are of a longMerge.
	cut   uint32
	names []uint64
}

func (t *task) readsStore() bool {
	return slices.ContainsFunc(t.files, func(f *file) bool { return f.Ref.Offloaded() && f.DeadSeries < f.Series })
}

// policy is all that the choice of a window's next task depends on, besides its files.
type policy struct {
	filePoints int64
	quiet      bool   // no points have come lately, so more work is worth while
	written    bool   // it is the newest window, and is not quiet
	mayFinish  bool   // it is quiet or the newest; any other is being loaded
	mayCut     bool   // a longMerge may begin
	tierSpan   uint64 // how long a time a layer must span to deserve tiers
	aged       uint64 // a log index of some seconds ago
}

func (p policy) piecePoints() int64 { return pieceFiles * p.filePoints }

// plan returns what some files of a window need next: a task, a long merge, or nothing. Those that lie ahead of the
// present are kept apart, as a run that joined both kinds would have the live points inside it.
func (p policy) plan(files []*file) (*task, *longMerge) {
	dead := slices.DeleteFunc(slices.Clone(files), func(f *file) bool { return f.DeadSeries < f.Series })
	if len(dead) > 0 {
		return &task{kind: merge, files: dead}, nil
	}
	var sides [][]*layer
	for _, ahead := range []bool{false, true} {
		layers := layersOf(slices.DeleteFunc(slices.Clone(files), func(f *file) bool { return f.Ahead != ahead }))
		if t, long := p.planMerge(layers, p.mayCut && !ahead); t != nil || long != nil {
			return t, long
		}
		sides = append(sides, layers)
	}
	if at := slices.IndexFunc(files, wasteful); at >= 0 { // the oldest, so each has its turn
		return &task{kind: purge, files: files[at : at+1], tiers: true}, nil
	}
	return p.planFinish(slices.Concat(sides...)), nil
}

// wasteful leaves an offloaded file to expire whole. Its space for one more window costs less than bringing it back, time after time.
func wasteful(f *file) bool {
	return f.Holed || 4*f.Expired >= f.Points && !f.Ref.Offloaded() || 4*f.DeadSeries >= f.Series
}

func (p policy) planMerge(layers []*layer, mayCut bool) (*task, *longMerge) {
	if len(layers) < 2 || len(layers) <= MaxRuns && !p.quiet {
		return nil, nil
	}
	most := p.piecePoints()
	if mayCut {
		most = math.MaxInt64 / 8
	}
	chosen := chooseLayers(stackOf(layers), p.quiet, most)
	if chosen == nil && p.quiet { // small files are joined even if they share no series
		chosen = chooseLayers(smallLayers(layers, p.filePoints), true, most)
	}
	if chosen == nil {
		return nil, nil
	}
	if len(chosen) > pieceFiles && pointsOf(filesOf(chosen)) > p.piecePoints() { // a piece has a file of each
		from, _ := lightest(chosen, pieceFiles)
		chosen = chosen[from : from+pieceFiles]
	}
	files := filesOf(chosen)
	if mayCut && pointsOf(files) > p.piecePoints() {
		return nil, newLongMerge(chosen, p.deservesTiers(files))
	}
	return &task{kind: merge, files: files, tiers: p.deservesTiers(files)}, nil
}

// deservesTiers reports whether a merge's files will last long enough to pay for tiers, which take several times as
// long as the rest. A backfill's are soon merged again, and so are the newest window's until they span a good part of it.
func (p policy) deservesTiers(files []*file) bool {
	first, last := files[0].First, files[0].Last
	for _, f := range files {
		first, last = min(first, f.First), max(last, f.Last)
	}
	return p.quiet || p.written && uint64(last-first) >= p.tierSpan
}

// lacks is the one test of whether a file must be rewritten for its own sake: it has an old format, or lacks a summary
// that belongs in it. What seals and merges leave without tiers in the window that is being written will be merged again.
func lacks(f *state.FileInfo, written bool) bool {
	passing := written && f.Ref.Stage == cluster.LacksTiers && f.From != f.Added
	return f.Live && f.Ref.Stage != cluster.Finished && !passing
}

// planFinish takes neighbours of one layer. It leaves a file that has just come, which may be the first of a load.
func (p policy) planFinish(layers []*layer) *task {
	due := func(f *file) bool {
		return p.mayFinish && lacks(&f.FileInfo, p.written) && (f.Added <= p.aged || f.Ref.Stage == cluster.OldFormat)
	}
	for _, l := range layers {
		from := slices.IndexFunc(l.files, due)
		if from < 0 {
			continue
		}
		to, points := from+1, l.files[from].Points
		// The files of one long series go together, or they would become layers of their own.
		for ; to < len(l.files) && (l.files[to].FirstSeries <= l.files[to-1].LastSeries || due(l.files[to]) && points < p.piecePoints()); to++ {
			points += l.files[to].Points
		}
		for from > 0 && l.files[from].FirstSeries <= l.files[from-1].LastSeries {
			from--
		}
		return &task{kind: finish, files: l.files[from:to], tiers: true}
	}
	return nil
}
