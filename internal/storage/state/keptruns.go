package state

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
)

// A snapshot from before a seal has only some points of the seal's runs. Rather than fetch those, a read may give the
// run itself, and hide the points that came later. The state knows their ranks.

const (
	// A run with at most mostEdges, and pointsPerEdge for each, gets holes, between which its summaries still serve.
	// A holder tells their times. Any other run gets a mask.
	mostEdges, pointsPerEdge = 32, 64
	// The points of a run that is no longer than shortRun take fewer bytes than its place in a plan.
	shortRun = 16
)

// keptRun is a run of a view that lacks its holes.
type keptRun struct {
	view        int
	series      uint32
	run         Run
	hiddenFirst bool
	edges       []int64 // the ranks of the points that are visible after a hidden one, or the reverse
}

// maskedRun is a run of a view, by its hole.
type maskedRun struct {
	view int
	hole manifest.Hole
}

// keep reports whether a run that was sealed after the index can stand for its visible points.
func (rd *reading) keep(view int, r *record, of run, whole Run) bool {
	u, visible := &rd.unsealing, rd.visible(r, of)
	allowed := rd.sel.KeepSealed && of.file.Sealed <= rd.lastSeal
	switch {
	case allowed && u.keep(view, r.id, whole, visible, cmp.Or(rd.sel.perEdge, pointsPerEdge)):
		return true
	case !rd.sel.Masks || len(visible) <= shortRun || !slices.Contains(visible, true):
		return false
	case !allowed:
		u.Needless += int64(len(visible))
		return false
	}
	u.masked = append(u.masked, maskedRun{view, manifest.Hole{File: whole.File.ID, First: whole.First, Last: whole.Last, Mask: manifest.MaskOf(visible)}})
	return true
}

// keep reports whether holes can hide the rest of a run, with perEdge points for each edge.
func (u *Unsealing) keep(view int, series uint32, run Run, visible []bool, perEdge int) bool {
	if !slices.Contains(visible, true) {
		return false
	}
	kept := keptRun{view: view, series: series, run: run, hiddenFirst: !visible[0]}
	for i := 1; i < len(visible); i++ {
		if visible[i] == visible[i-1] {
			continue
		}
		if len(kept.edges) == min(mostEdges, len(visible)/perEdge) {
			return false
		}
		kept.edges = append(kept.edges, int64(i))
	}
	if len(kept.edges) > 0 {
		u.kept = append(u.kept, kept)
	}
	return true
}

// TimeFinder takes probes that have ranks in place of times, and returns the times of those points.
type TimeFinder func(files []cluster.FileRef, probes []manifest.Probe) ([][]int64, error)

// Hide gives the reading the holes of its kept runs. It asks about so many runs at a time.
func (u *Unsealing) Hide(reading *Reading, atOnce int, find TimeFinder) error {
	for _, m := range u.masked {
		reading.Views[m.view].Hidden = append(reading.Views[m.view].Hidden, m.hole)
	}
	for some := range slices.Chunk(u.kept, atOnce) {
		var files []cluster.FileRef
		probes := make([]manifest.Probe, len(some))
		for i, k := range some {
			at := slices.IndexFunc(files, func(f cluster.FileRef) bool { return f.ID == k.run.File.ID })
			if at < 0 {
				at, files = len(files), append(files, *k.run.File)
			}
			probes[i] = manifest.Probe{File: at, Series: k.series, Times: k.edges}
		}
		times, err := find(files, probes)
		if err != nil {
			return err
		}
		for i := range some {
			view := &reading.Views[some[i].view]
			view.Hidden = some[i].appendHoles(view.Hidden, times[i])
		}
	}
	return nil
}

// appendHoles takes the times of the edges.
func (k *keptRun) appendHoles(holes manifest.Holes, edges []int64) manifest.Holes {
	hidden, from := k.hiddenFirst, k.run.First
	for _, t := range edges {
		if hidden {
			holes = append(holes, manifest.Hole{File: k.run.File.ID, First: from, Last: t - 1})
		}
		hidden, from = !hidden, t
	}
	if hidden {
		holes = append(holes, manifest.Hole{File: k.run.File.ID, First: from, Last: k.run.Last})
	}
	return holes
}
