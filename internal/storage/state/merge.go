package state

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
)

// MergeOf returns the merge of some files of one span, with its Inputs and Series filled in. It lists each series'
// inputs without the lock, as that takes long in a large group.
func (s *State) MergeOf(files []*LiveFile) (*manifest.Merge, error) {
	tables, err := s.tablesOf(files)
	if err != nil {
		return nil, err
	}
	count, most := 0, 0
	for _, t := range tables {
		count, most = count+int(t.file.series), max(most, int(t.file.series))
	}
	runs := make([]uint64, 0, count) // a series, and below it a place in files
	for place, t := range tables {
		for id := range t.eachRun {
			runs = append(runs, uint64(id)<<32|uint64(place))
		}
	}
	slices.Sort(runs)
	merge, places := &manifest.Merge{Group: s.group, Window: files[0].Window, Span: files[0].Ref.Span}, make([]int, len(runs))
	merge.Series = make([]manifest.MergeSeries, 0, most)
	for from, to := 0, 0; from < len(runs); from = to {
		for ; to < len(runs) && runs[to]>>32 == runs[from]>>32; to++ {
			places[to] = int(uint32(runs[to]))
		}
		merge.Series = append(buffers.Grow(merge.Series, 1), manifest.MergeSeries{Series: uint32(runs[from] >> 32), Files: places[from:to:to]})
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, f := range files {
		merge.Inputs = append(merge.Inputs, *f.file.ref)
	}
	return merge, nil
}

// Trim leaves a merge's expired and erased points out of it, and the runs and series that have no others. Its job
// must have begun, as the new files are taken to lack all that was erased by then. It fails with ErrGone if an input has gone.
func (s *State) Trim(merge *manifest.Merge) error {
	ids := make([]cluster.FileID, len(merge.Inputs))
	for i, input := range merge.Inputs {
		ids[i] = input.ID
	}
	tables, err := s.tables(ids)
	if err != nil {
		return err
	}
	for some := range slices.Chunk(merge.Series, seriesPerStep) {
		if !s.trim(tables, some) {
			return ErrGone
		}
	}
	merge.Series = slices.DeleteFunc(merge.Series, func(of manifest.MergeSeries) bool { return len(of.Files) == 0 })
	return nil
}

func (s *State) trim(inputs []table, some []manifest.MergeSeries) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if slices.ContainsFunc(inputs, func(t table) bool { return s.manifest.find(t.file.ref.ID) != t.file }) { // its tombstones may have gone with it
		return false
	}
	for i := range some {
		of := &some[i]
		r := s.index.byID(of.Series)
		if r == nil {
			return false
		}
		places := of.Files
		of.KeepFrom, of.Files = s.purgeFrom(r), places[:0]
		for _, place := range places {
			if run, _ := inputs[place].runOf(r.id); r.shows(run, of.KeepFrom, math.MaxInt64, s.Applied) {
				of.Files, of.Hidden = append(of.Files, place), r.appendHoles(of.Hidden, run, s.Applied)
			}
		}
	}
	return true
}
