package upkeep

import (
	"slices"

	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sampling/sift"
	"github.com/shardline/shardline/internal/storage/state"
)

// leastGainfulRun is about the shortest run that takes less in version 4 of the format.
const leastGainfulRun = 32

// outdated reports whether a slice on the disks may gain by the formats up to one, as far as its listing tells. In version 4, long runs
// get better sieves. Others gain only by costly times or wide values, which a file under half a byte a point has few of.
func outdated(f *state.FileInfo, format int) bool {
	switch {
	case !f.Live || f.Ref.Offloaded() || f.Ref.ID.Kind() != cluster.SliceFile:
		return false
	case format >= slice.Version5 && f.Ref.NeedsSalt():
		return true
	case format < slice.Version4 || f.Ref.Format >= slice.Version4:
		return false
	}
	return f.LongestRun >= sift.MinPoints || f.LongestRun >= leastGainfulRun && 2*f.Ref.Size >= f.Points
}

// Format returns the newest of slices that a cluster can write, or zero if that is below version 4.
func Format(t *cluster.Topology) int {
	switch {
	case t.Has(cluster.Version8):
		return slice.Version5
	case t.Has(cluster.Version7):
		return slice.Version4
	}
	return 0
}

// formatFor returns that to which a window's outdated slices are rewritten, or zero. A rewrite may take their neighbours
// too. Only a salt is worth bringing an offloaded one back.
func (s *Scheduler) formatFor(files []*file) int {
	format := Format(s.Layout().Topology)
	if format < slice.Version5 && slices.ContainsFunc(files, func(f *file) bool { return f.Ref.Offloaded() }) {
		return 0
	}
	return format
}

// observeFormat has the windows with outdated slices planned again, each time that the cluster can write a newer one.
func (s *Scheduler) observeFormat() {
	format := Format(s.Layout().Topology)
	if format <= s.seenFormat {
		return
	}
	s.seenFormat = format
	var files []*file
	for _, f := range s.state.FilesOf(cluster.SliceFile) {
		if outdated(&f, format) {
			files = append(files, &file{FileInfo: f})
		}
	}
	s.state.Unsettle(files)
}
