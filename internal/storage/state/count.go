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
	views  []int                 // for each probe
	sealed []int64               // for each view
	masks  map[int]manifest.Hole // by probe, of the runs that have one
}

// NewTally begins to count. last is Selection.Last.
func NewTally(views []View, last int64) *Tally {
	t, places := &Tally{sealed: make([]int64, len(views)), masks: map[int]manifest.Hole{}}, map[cluster.FileID]int{}
	ask := func(view int, run Run, times []int64) {
		if _, known := places[run.File.ID]; !known {
			places[run.File.ID], t.Files = len(t.Files), append(t.Files, *run.File)
		}
		t.Probes = append(t.Probes, manifest.Probe{File: places[run.File.ID], Series: views[view].ID, Times: times})
		t.views = append(t.views, view)
	}
	for i := range views {
		view := &views[i]
		for _, run := range view.Runs {
			holes := view.Hidden.In(run.File.ID)
			if holes.Masked() {
				t.masks[len(t.Probes)] = holes[0]
				times := []int64{view.First}
				if last < run.Last {
					times = append(times, last+1)
				}
				ask(i, run, times)
				continue
			}
			for from, to := range holes.Around(max(view.First, run.First), min(last, run.Last)) {
				times := []int64{from, to + 1}
				if to == run.Last {
					t.sealed[i], times = t.sealed[i]+run.Count, times[:1]
				}
				if to == run.Last && from == run.First {
					continue
				}
				ask(i, run, times)
			}
		}
	}
	return t
}

// Finish returns the count for each view, given the ranks of the probes' times.
func (t *Tally) Finish(ranks [][]int) []int64 {
	sealed := slices.Clone(t.sealed)
	for k, ends := range ranks {
		if mask, masked := t.masks[k]; masked {
			sealed[t.views[k]] += countLeft(mask, ends)
			continue
		}
		sealed[t.views[k]] -= int64(ends[0])
		if len(ends) > 1 {
			sealed[t.views[k]] += int64(ends[1])
		}
	}
	return sealed
}

// countLeft returns how many points a mask leaves from one rank on, and before a second if there is one.
func countLeft(mask manifest.Hole, ranks []int) (count int64) {
	end := 8 * len(mask.Mask)
	if len(ranks) > 1 {
		end = ranks[1]
	}
	for rank := ranks[0]; rank < end; rank++ {
		if mask.Leaves(rank) {
			count++
		}
	}
	return count
}
