package state

import (
	"iter"
	"slices"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/head"
)

// Unsealing is the points that belong in a Reading's T and V, but that this replica has since sealed.
type Unsealing struct {
	Files  []cluster.FileRef
	Probes []manifest.Probe
	masks  []mask                 // for each probe
	places map[cluster.FileID]int // in Files
	kept   []keptRun
	masked []maskedRun
	// Needless counts the points of the probes that a Read with KeepSealed and no Layout would leave where they lie.
	Needless int64
}

type mask struct {
	view    int
	visible []bool
}

func (u *Unsealing) add(view int, series uint32, f *file, visible []bool) {
	if !slices.Contains(visible, true) {
		return
	}
	u.Probes = append(u.Probes, manifest.Probe{File: u.place(f), Series: series})
	u.masks = append(u.masks, mask{view, visible})
}

// place returns a file's in Files, to which it adds the file if need be.
func (u *Unsealing) place(f *file) int {
	if u.places == nil {
		u.places = map[cluster.FileID]int{}
	}
	at, listed := u.places[f.ref.ID]
	if !listed {
		at, u.Files = len(u.Files), append(u.Files, *f.ref)
		u.places[f.ref.ID] = at
	}
	return at
}

// Parts cuts it into ones of about so many points, which can be finished one after another.
func (u *Unsealing) Parts(points int) iter.Seq[*Unsealing] {
	return func(yield func(*Unsealing) bool) {
		for from, to := 0, 0; from < len(u.masks); from = to {
			for n := 0; to < len(u.masks) && n < points; to++ {
				n += len(u.masks[to].visible)
			}
			if !yield(&Unsealing{Files: u.Files, Probes: u.Probes[from:to], masks: u.masks[from:to]}) {
				return
			}
		}
	}
}

// Points counts those of the probes' runs.
func (u *Unsealing) Points() (n int64) {
	for _, m := range u.masks {
		n += int64(len(m.visible))
	}
	return n
}

// Finish puts the visible points of the probes' runs into the reading. last is Selection.Last.
func (u *Unsealing) Finish(reading *Reading, runs []manifest.Points, last int64) {
	var all []head.Point
	for k := 0; k < len(runs); {
		at := u.masks[k].view
		view := &reading.Views[at]
		all = head.AppendPoints(all[:0], view.T, view.V, nil)
		for ; k < len(runs) && u.masks[k].view == at; k++ {
			if from, to := head.Span(runs[k].T, view.First, last); from < to {
				all = head.AppendPoints(all, runs[k].T[from:to], runs[k].V[from:to], u.masks[k].visible[from:to])
			}
		}
		head.SortByTime(all) // they are seldom out of order
		view.T, view.V = head.AppendColumns(nil, nil, all)
	}
}

// Charge takes the Needless points of an Unsealing from Spare, before they move. It fails if there are too few left.
func (sel *Selection) Charge(points int64) error {
	if points > 0 && sel.Spare != nil && sel.Spare.Add(-points) < 0 {
		return cluster.Errorf(cluster.Overtaken, "a seal has overtaken the query")
	}
	return nil
}
