package state

import (
	"fmt"
	"math/bits"
	"slices"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
)

// A snapshot from before a seal has only some points of the seal's runs. Rather than fetch those, a read may give the
// run itself, with holes over the points that came later. The state knows their ranks, and asks a holder for times.

const (
	// A run is kept if it has at most mostEdges, and pointsPerEdge for each. If not, its points are cheaper to fetch,
	// as the search for an edge takes several rounds of triesPerEdge times and ranks.
	mostEdges, pointsPerEdge = 32, 512
	// triesPerEdge is how many parts each round of a search divides a span into.
	triesPerEdge = 16
)

// keptRun is a run of a view that lacks its holes.
type keptRun struct {
	view        int
	series      uint32
	run         Run
	hiddenFirst bool
	edges       []edge
}

// edge is where a run's points change between visible and hidden. It is found once some time has so many points before it.
type edge struct {
	rank      int
	low, high ranked // around it, or both at it
}

type ranked struct {
	time int64
	rank int
}

// keep reports whether a run can stand for its visible points, with perEdge points for each edge.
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
		e := edge{rank: i, low: ranked{run.First, 0}}
		e.learn(ranked{run.Last, len(visible) - 1})
		kept.edges = append(kept.edges, e)
	}
	if len(kept.edges) > 0 {
		u.kept = append(u.kept, kept)
	}
	return true
}

func (e *edge) found() bool { return e.low.rank == e.rank }

// learn takes a time between the two that are known.
func (e *edge) learn(r ranked) {
	if r.rank <= e.rank {
		e.low = r
	}
	if r.rank >= e.rank {
		e.high = r
	}
}

// appendTries appends even steps through the span, and the time that is right if the points are evenly spaced.
func (e *edge) appendTries(times []int64) []int64 {
	part := func(of, in int) int64 {
		hi, lo := bits.Mul64(uint64(e.high.time-e.low.time), uint64(of))
		offset, _ := bits.Div64(hi, lo, uint64(in))
		return e.low.time + int64(offset)
	}
	for i := 1; i < triesPerEdge; i++ {
		times = append(times, part(i, triesPerEdge))
	}
	return append(times, part(2*(e.rank-e.low.rank)-1, 2*(e.high.rank-e.low.rank)))
}

// narrow takes the ranks of what appendTries gave, and reports whether they told anything new.
func (e *edge) narrow(times []int64, ranks []int) (moved bool) {
	for i, t := range times {
		if e.low.time < t && t < e.high.time {
			e.learn(ranked{t, ranks[i]})
			moved = true
		}
	}
	return moved
}

// Ranker returns, for each time of each probe, how many of the run's points are earlier.
type Ranker func(files []cluster.FileRef, probes []manifest.Probe) ([][]int, error)

// Hide gives the reading the holes of its kept runs. It asks about so many runs at a time.
func (u *Unsealing) Hide(reading *Reading, atOnce int, rank Ranker) error {
	for some := range slices.Chunk(u.kept, atOnce) {
		if err := findEdges(some, rank); err != nil {
			return err
		}
		for i := range some {
			view := &reading.Views[some[i].view]
			view.Hidden = some[i].appendHoles(view.Hidden)
		}
	}
	return nil
}

func findEdges(runs []keptRun, rank Ranker) error {
	for {
		var files []cluster.FileRef
		var probes []manifest.Probe
		var edges []*edge // of each probe
		for _, k := range runs {
			for i := range k.edges {
				e := &k.edges[i]
				if e.found() {
					continue
				}
				at := slices.IndexFunc(files, func(f cluster.FileRef) bool { return f.ID == k.run.File.ID })
				if at < 0 {
					at, files = len(files), append(files, *k.run.File)
				}
				probes, edges = append(probes, manifest.Probe{File: at, Series: k.series, Times: e.appendTries(nil)}), append(edges, e)
			}
		}
		if len(probes) == 0 {
			return nil
		}
		ranks, err := rank(files, probes)
		if err != nil {
			return err
		}
		for i, e := range edges {
			if !e.narrow(probes[i].Times, ranks[i]) {
				return fmt.Errorf("slice %v lacks points of series %d that its seal counted", files[probes[i].File].ID, probes[i].Series)
			}
		}
	}
}

func (k *keptRun) appendHoles(holes manifest.Holes) manifest.Holes {
	hidden, from := k.hiddenFirst, k.run.First
	for _, e := range k.edges {
		if hidden {
			holes = append(holes, manifest.Hole{File: k.run.File.ID, First: from, Last: e.low.time - 1})
		}
		hidden, from = !hidden, e.low.time
	}
	if hidden {
		holes = append(holes, manifest.Hole{File: k.run.File.ID, First: from, Last: k.run.Last})
	}
	return holes
}
