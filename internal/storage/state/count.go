package state

import (
	"slices"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
)

// Tally counts the sealed points of some views. The manifest has the count of a whole run. Of any other stretch,
// a holder must tell how many of the run's points come before each end.
type Tally struct {
	Files  []cluster.FileRef
	Probes []manifest.Probe
	views  []int   // for each probe
	sealed []int64 // for each view
}

// NewTally begins to count. last is Selection.Last.
func NewTally(views []View, last int64) *Tally {
	t, places := &Tally{sealed: make([]int64, len(views))}, map[cluster.FileID]int{}
	for i := range views {
		view := &views[i]
		for _, run := range view.Runs {
			for from, to := range view.Hidden.In(run.File.ID).Around(max(view.First, run.First), min(last, run.Last)) {
				times := []int64{from, to + 1}
				if to == run.Last {
					t.sealed[i], times = t.sealed[i]+run.Count, times[:1]
				}
				if to == run.Last && from == run.First {
					continue
				}
				if _, known := places[run.File.ID]; !known {
					places[run.File.ID], t.Files = len(t.Files), append(t.Files, *run.File)
				}
				t.Probes, t.views = append(t.Probes, manifest.Probe{File: places[run.File.ID], Series: view.ID, Times: times}), append(t.views, i)
			}
		}
	}
	return t
}

// Finish returns the count for each view, given the ranks of the probes' times.
func (t *Tally) Finish(ranks [][]int) []int64 {
	sealed := slices.Clone(t.sealed)
	for k, ends := range ranks {
		sealed[t.views[k]] -= int64(ends[0])
		if len(ends) > 1 {
			sealed[t.views[k]] += int64(ends[1])
		}
	}
	return sealed
}
