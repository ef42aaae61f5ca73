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

// outdated reports whether a slice on the disks may gain by version 4, as far as its listing tells. Long runs get better
// sieves. Others gain only by costly times or wide values, which a file under half a byte a point has few of.
func outdated(f *state.FileInfo) bool {
	if !f.Live || f.Ref.Format >= slice.Version4 || f.Ref.Offloaded() || f.Ref.ID.Kind() != cluster.SliceFile {
		return false
	}
	return f.LongestRun >= sift.MinPoints || f.LongestRun >= leastGainfulRun && 2*f.Ref.Size >= f.Points
}

// upgrades reports whether a window's outdated slices are rewritten. A rewrite may take their neighbours too, so none
// may be offloaded.
func (s *Scheduler) upgrades(files []*file) bool {
	return s.Layout().Has(cluster.Version7) && !slices.ContainsFunc(files, func(f *file) bool { return f.Ref.Offloaded() })
}

// observeFormat has the windows with outdated slices planned again, once the cluster can write version 4.
func (s *Scheduler) observeFormat() {
	if s.upgrading || !s.Layout().Has(cluster.Version7) {
		return
	}
	s.upgrading = true
	var files []*file
	for _, f := range s.state.FilesOf(cluster.SliceFile) {
		if outdated(&f) {
			files = append(files, &file{FileInfo: f})
		}
	}
	s.state.Unsettle(files)
}
