package state

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/format/manifest"
)

// MergeOf returns the merge of some files of one window, with its Inputs and Series filled in. It lists each series'
// inputs without the lock, as that takes long in a large group.
func (s *State) MergeOf(files []*LiveFile) *manifest.Merge {
	var runs []uint64 // a series, and below it a place in files
	for place, f := range files {
		for id := range f.file.eachRun {
			runs = append(runs, uint64(id)<<32|uint64(place))
		}
	}
	slices.Sort(runs)
	merge, places := &manifest.Merge{Group: s.group, Window: files[0].Window}, make([]int, len(runs))
	for from, to := 0, 0; from < len(runs); from = to {
		for ; to < len(runs) && runs[to]>>32 == runs[from]>>32; to++ {
			places[to] = int(uint32(runs[to]))
		}
		merge.Series = append(merge.Series, manifest.MergeSeries{Series: uint32(runs[from] >> 32), Files: places[from:to:to]})
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, f := range files {
		merge.Inputs = append(merge.Inputs, *f.file.ref)
	}
	return merge
}

// Trim leaves a merge's expired and erased points out of it, and the runs and series that have no others. Its job
// must have begun, as the new files are taken to lack all that was erased by then. It returns false if the inputs
// have gone.
func (s *State) Trim(merge *manifest.Merge) bool {
	for some := range slices.Chunk(merge.Series, seriesPerStep) {
		if !s.trim(merge, some) {
			return false
		}
	}
	merge.Series = slices.DeleteFunc(merge.Series, func(of manifest.MergeSeries) bool { return len(of.Files) == 0 })
	return true
}

func (s *State) trim(merge *manifest.Merge, some []manifest.MergeSeries) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for i := range some {
		of := &some[i]
		r := s.index.byID(of.Series)
		if r == nil {
			return false
		}
		of.KeepFrom = r.keepFrom
		runs, places := r.runsIn(merge.Window), of.Files
		of.Files = places[:0]
		for _, place := range places {
			at := slices.IndexFunc(runs, func(run run) bool { return run.file.ref.ID == merge.Inputs[place].ID })
			if at < 0 {
				return false
			}
			if r.shows(runs[at], r.keepFrom, math.MaxInt64, s.Applied) {
				of.Files, of.Hidden = append(of.Files, place), r.appendHoles(of.Hidden, runs[at], s.Applied)
			}
		}
	}
	return true
}
