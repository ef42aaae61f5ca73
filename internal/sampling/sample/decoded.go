package sample

import (
	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/format/slice"
)

const (
	// maxScan is the largest bucket that is decoded whole. Larger ones are searched in the pyramid.
	maxScan = 560
	// decodedLen is how many points of small buckets are decoded at a time. They fit the fastest cache.
	decodedLen = 2048
)

// decoded holds the Part's points [start, end).
type decoded struct {
	start, end int
	timed      bool // whether the times are decoded too
	points     columns
	buffer     columns
	picks      [decodedLen]int32
	straight   straightener
	magnified  []float64
}

// smallBuckets returns how many of the first buckets are small and fit in the buffer together.
func smallBuckets(edges []int) int {
	const stride = 16
	n, limit := 1, edges[0]+decodedLen
	for n+stride <= len(edges) && edges[n+stride-1] <= min(edges[n-1]+maxScan, limit) {
		n += stride
	}
	for n < len(edges) && edges[n] <= min(edges[n-1]+maxScan, limit) {
		n++
	}
	return n - 1
}

// load returns at most decodedLen points [i, j), which the next call overwrites. It decodes whole leaves
// straight into the buffer, at addresses that suit vector stores, and keeps what the next call may need.
// The times are arbitrary unless timed; without them the points must all be in one run.
func (p *Part) load(i, j int, timed bool) ([]int64, []float64) {
	w := &p.decoded
	if timed && !w.timed {
		w.end = w.start
	}
	if w.buffer.t == nil {
		const capacity = decodedLen + 2*slice.LeafLen + vector.Lanes
		w.buffer = columns{make([]int64, capacity), make([]float64, capacity)}
	}
	if i == j {
		return nil, nil
	}
	if i < w.start || j > w.end {
		kept, start := columns{}, i
		if w.start <= i && i < w.end {
			kept = w.points.slice(i-w.start, w.end-w.start)
		} else {
			start, _ = p.leafAround(i)
		}
		_, end := p.leafAround(j - 1)
		w.end = w.start // in case of damage
		skip := -len(kept.t) & (vector.Lanes - 1)
		if into := w.buffer.slice(skip, skip+end-start); timed {
			w.points = p.appendPoints(into.slice(0, 0).join(kept), start+len(kept.t), end)
		} else {
			g, n := p.groupOf(i), copy(into.v, kept.v)
			must(g.sources[0].open().Read(nil, into.v[n:], g.sources[0].from+start+n-g.start))
			w.points = into
		}
		w.start, w.end, w.timed = start, end, timed
	}
	return w.points.t[i-w.start : j-w.start], w.points.v[i-w.start : j-w.start]
}

// leafAround returns the Part's points that are decoded along with point i.
func (p *Part) leafAround(i int) (start, end int) {
	g := p.groupOf(i)
	if len(g.sources) > 1 {
		return i, i + 1
	}
	start = i - (g.sources[0].from+i-g.start)%slice.LeafLen
	return max(start, g.start), min(start+slice.LeafLen, g.end)
}

// counting is the times of evenly spaced points, in steps from the first.
var counting = func() (all [decodedLen]int64) {
	for i := range all {
		all[i] = int64(i)
	}
	return all
}()

// hasInOneRun reports whether the group is one run, and reaches as far as the edge j.
func (g *group) hasInOneRun(j int) bool {
	return len(g.sources) == 1 && j <= g.end && !g.sources[0].isLoose()
}

// spacing returns the time of point i and the step from each point to the next, if the points [i, j) are
// in one evenly spaced run. Otherwise the step is zero.
func (p *Part) spacing(i, j int) (first int64, step uint64) {
	g := p.groupOf(i)
	if !g.hasInOneRun(j) {
		return 0, 0
	}
	s := &g.sources[0]
	first, _ = s.run.Span()
	step = s.run.Step()
	return first + int64(step*uint64(s.from+i-g.start)), step
}
