package sample

import (
	"math"
	"math/bits"

	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/format/slice"
)

const (
	// Buckets of minSkim to vector.MaxSkim points are first searched in float32 estimates.
	minSkim = 20
	// These are the limits where times must be estimated too.
	minUnevenSkim, maxUnevenSkim = 50, 600
	// The estimates are made for at most so many leaves and buckets at a time. More buckets would blur each.
	skimLeaves, skimBuckets = len(slice.FieldRing{}), 48
	// A skim that ends within goodSkim points has cost more than it saved. The next waits longer, up to longestRest
	// buckets, and begins with timidSkim.
	goodSkim, longestRest, timidSkim = 2048, 512, 4
	// A skim goes on past a bucket that it cannot prove, if it has saved up for that. Proving a point earns one credit.
	// Settling takes one for each point of two buckets, and settleCost more.
	settleCost, mostCredit = 1000, 8000
)

// skimmer holds some leaves of one source as fields, and estimates of their points.
type skimmer struct {
	x, y   [skimLeaves * slice.LeafLen]float32
	buffer [2][skimLeaves][slice.LeafLen]int32
	t, v   slice.FieldRing
	coarse [skimLeaves]vector.Coarse
	picks  [4 * skimBuckets]int32
	exact  columns

	reach      int // how many buckets to decode next
	source     *source
	first, end int    // the leaves held
	shift      int    // from an index in the Part to that in the run
	step       uint64 // between the points held, if even
	start      int64  // and then the time that the run's first point would have on their line
	estimated  bool   // x, y and the fields below are for the leaves held
	originT    int64
	originV    float64
	trend      float64 // taken off the values for each point, which changes no area
	skim       vector.Skim
	size       struct{ x, y float64 }
}

// skimRest spaces out the tries at skimming where they fail.
type skimRest struct{ buckets int }

// after is told how many points a skim passed, and returns how many buckets to search otherwise.
func (r *skimRest) after(points int) int {
	if points >= goodSkim {
		r.buckets /= 2
	} else {
		r.buckets = min(2*r.buckets+1, longestRest)
	}
	return max(r.buckets-1, 1)
}

func suitsSkim(edges []int, least, most int) bool {
	points, buckets := edges[len(edges)-1]-edges[0], len(edges)-1
	return points >= least*buckets && points <= min(most, vector.MaxSkim())*buckets
}

// skimsLTTB reports whether some buckets are worth skimming for LTTB.
func (p *Part) skimsLTTB(edges []int) bool {
	if !suitsSkim(edges, minSkim, math.MaxInt) {
		return false
	}
	_, step := p.spacing(edges[0], edges[0]+1)
	return step != 0 || suitsSkim(edges, minUnevenSkim, maxUnevenSkim) || p.isPlainAround(edges[0])
}

// isPlainAround reports whether the leaf of point i has even times, as most do in a run with a few dropouts, or one
// value, as most do in a state signal. A skim passes such buckets without estimating times, or without a search.
func (p *Part) isPlainAround(i int) bool {
	s := p.spansOf(i, i+1)[0]
	first := s.i &^ (slice.LeafLen - 1)
	t, v := s.points(first, s.chunkEnd(first, s.size))
	if len(t) < 2 {
		return true
	}
	_, steps := vector.Spreads(t)
	low, high := vector.Extremes(v)
	return steps.Low == steps.High || low == high
}

// skim fills picks for as long as estimates prove them, and returns how many it did. The last edge only ends a bucket
// that is looked ahead to.
func (p *Part) skim(picks []Point, edges []int, anchor Point) (done int) {
	credit := 0
	for len(edges)-done > 2 {
		n := p.loadSkim(edges[done:])
		if n < 2 {
			break
		}
		got := p.skimmer.run(picks[done:], edges[done:done+n+1], anchor)
		done, credit = done+got, min(credit+edges[done+got]-edges[done], mostCredit)
		if got > 0 {
			anchor = picks[done-1]
		}
		if got == n-1 {
			continue
		}
		credit -= settleCost + edges[done+2] - edges[done]
		if credit < 0 || !p.skimmer.canSettle(edges[done:], anchor) {
			break
		}
		anchor = p.settleSkimmed(edges[done:done+3], anchor)
		picks[done], done = anchor, done+1
	}
	if p.skimmer != nil && edges[done]-edges[0] < goodSkim {
		p.skimmer.reach = timidSkim
	}
	return done
}

func (s *skimmer) canSettle(edges []int, anchor Point) bool {
	return max(edges[1]-edges[0], edges[2]-edges[1]) <= vector.MaxBucket && (s.step == 0 || isOnGrid(anchor, s.time(edges[0]+s.shift), s.step))
}

// settleSkimmed returns the pick of the first of two buckets whose fields are held, from their exact points.
func (p *Part) settleSkimmed(edges []int, anchor Point) Point {
	s := p.skimmer
	t, v := s.exact.t[:0], s.exact.v[:0]
	for i, j := edges[0]+s.shift, edges[2]+s.shift; i < j; i = i | (slice.LeafLen - 1) + 1 {
		leaf := i / slice.LeafLen
		a, b := i%slice.LeafLen, min(j-leaf*slice.LeafLen, slice.LeafLen)
		v = s.v.At(leaf).AppendValues(v, a, b)
		if s.step == 0 {
			t = s.t.At(leaf).AppendNumbers(t, a, b)
		}
	}
	s.exact = columns{t, v}
	var pick [1]Point
	if s.step == 0 {
		p.scanPoints(pick[:], t, v, edges, anchor)
	} else {
		p.scanEven(pick[:], v, edges, anchor, s.time(edges[0]+s.shift), s.step)
	}
	return pick[0]
}

// loadSkim makes sure of the fields of the first two buckets or more, if it can, and returns how many have them.
func (p *Part) loadSkim(edges []int) (buckets int) {
	if edges[0] == edges[2] {
		return 0
	}
	g := p.groupOf(edges[0])
	if !g.hasInOneRun(edges[2]) {
		return 0
	}
	if p.skimmer == nil {
		p.skimmer = newSkimmer()
	}
	s, src := p.skimmer, &g.sources[0]
	shift := src.from - g.start
	first := (edges[0] + shift) / slice.LeafLen
	if s.source != src || first < s.first || first > s.end {
		s.source, s.shift, s.first, s.end = src, shift, first, first
	}
	if edges[2]+shift <= s.end*slice.LeafLen {
		return s.fit(edges, min(g.end, s.end*slice.LeafLen-shift))
	}
	n := s.fit(edges[:min(len(edges), s.reach+1)], min(g.end, (first+skimLeaves)*slice.LeafLen-shift))
	s.reach = min(2*s.reach, skimBuckets)
	if n < 2 {
		return 0
	}
	s.decode(first, (edges[n]+shift+slice.LeafLen-1)/slice.LeafLen)
	for n > 0 && edges[n]+shift > s.end*slice.LeafLen {
		n--
	}
	return n
}

// fit returns how many of the first buckets may be skimmed together without passing a limit.
func (s *skimmer) fit(edges []int, limit int) (n int) {
	places, from := 0, edges[0]
	for _, end := range edges[1:min(len(edges), skimBuckets+1)] {
		if end > limit || uint(end-from-1) >= 2*vector.MaxBucket {
			break
		}
		n, places, from = n+1, places|(end-from-1), end
	}
	s.skim.Places = 1 << bits.Len(uint(places))
	return n
}

func newSkimmer() *skimmer {
	s := &skimmer{reach: skimBuckets}
	for k := range skimLeaves {
		s.t[k].Use(&s.buffer[0][k])
		s.v[k].Use(&s.buffer[1][k])
	}
	return s
}

// decode moves on to the leaves [first, end), but stops at one that has no fields.
func (s *skimmer) decode(first, end int) {
	t := &s.t
	s.start, _ = s.source.run.Span()
	if s.step = s.source.run.Step(); s.step != 0 {
		t = nil
	}
	stop, err := s.source.open().Fields(s.end, end, t, &s.v)
	must(err)
	s.first, s.end, s.estimated = first, stop, false
	if t != nil && first < stop { // one dropout makes a run uneven, but only one of its leaves
		s.start, s.step = t.Spacing(first, stop)
	}
}

// estimate measures the leaves' points from the first time, and from about the anchor's value.
func (s *skimmer) estimate(anchor Point) {
	coarse := s.coarse[:s.end-s.first]
	n := len(coarse) * slice.LeafLen
	s.estimated = true
	s.originT, s.trend = s.time(s.first*slice.LeafLen), 0
	if s.step != 0 { // a counter's rise would drown its detail
		s.trend = s.v.Trend(s.first, s.end)
	}
	s.originV = float64(float32(min(max(anchor.V-s.trend*s.since(anchor.T), -0x1p100), 0x1p100)))
	s.skim.X, s.skim.Y, s.skim.Base = vector.Counting[:n], s.y[:n], s.first*slice.LeafLen-s.shift
	s.size.x = float64(n)
	if s.step == 0 {
		s.skim.X, s.size.x = s.x[:n], s.t.EstimateTimes(coarse, s.first, s.originT)
		s.size.x = max(s.size.x, float64(vector.Coarsen(s.x[:], coarse)))
	}
	s.size.y = s.v.EstimateValues(coarse, s.first, s.originV, s.trend)
	s.size.y = max(s.size.y, float64(vector.Coarsen(s.y[:], coarse)), 0x1p-40)
}

// since returns a time as the estimates have it.
func (s *skimmer) since(t int64) float64 { return vector.Since(t, s.originT) / float64(max(s.step, 1)) }

// time returns that of the run's point i.
func (s *skimmer) time(i int) int64 {
	if s.step != 0 {
		return s.start + int64(s.step*uint64(i))
	}
	return s.t.At(i / slice.LeafLen).Number(i & (slice.LeafLen - 1))
}

// points fills dst with the points at some indexes among the estimates.
func (s *skimmer) points(dst []Point, indexes []int32) {
	first := uint(s.first * slice.LeafLen)
	for k, index := range indexes[:len(dst)] {
		i := first + uint(index)
		leaf, at := int(i/slice.LeafLen), int(i%slice.LeafLen)
		v := s.v.At(leaf)
		dst[k] = Point{s.start + int64(s.step*uint64(i)), v.Value(v.Number(at))}
		if s.step == 0 {
			dst[k].T = s.t.At(leaf).Number(at)
		}
	}
}

// run is Part.skim for buckets that have fields.
func (s *skimmer) run(picks []Point, edges []int, anchor Point) (done int) {
	for len(edges)-done > 2 {
		n := 0
		i, j := edges[done]+s.shift, edges[done+2]+s.shift
		if s.isLevel(i, j, anchor.V) || s.step != 0 && s.v.CountsSteadily(i, j) { // no area is larger than the first
			s.picks[0], n = int32(i-s.first*slice.LeafLen), 1
		} else if s.aim(i, anchor) {
			s.skim.Edges = edges[done:]
			n = s.skim.Run(s.picks[:])
		}
		if n == 0 {
			break
		}
		s.points(picks[done:done+n], s.picks[:n])
		done += n
		anchor = picks[done-1]
	}
	return done
}

// aim sets the anchor of the bucket that begins at the run's point i, and reports whether the numbers suit a Skim.
func (s *skimmer) aim(i int, anchor Point) bool {
	if !s.estimated {
		s.estimate(anchor)
	}
	x := s.since(anchor.T)
	y := anchor.V - s.originV - s.trend*x
	sizeX, sizeY := max(s.size.x, math.Abs(x)), max(s.size.y, math.Abs(y), math.Abs(s.trend*x)*0x1p-24)
	s.skim.AnchorX, s.skim.AnchorY, s.skim.SizeX, s.skim.SizeY = float32(x), float32(y), float32(sizeX), float32(sizeY)
	_, last := s.source.run.Span()
	return anchor.T < s.time(i) && sizeX < 0x1p60 && sizeY < 0x1p60 && uint64(last-s.originT) < 1<<62
}

// isLevel reports whether the run's points [i, j) are known to have one value.
func (s *skimmer) isLevel(i, j int, value float64) bool {
	for ; i < j; i = i | (slice.LeafLen - 1) + 1 {
		f, at := s.v.At(i/slice.LeafLen), i%slice.LeafLen
		if f.Value(f.Number(at)) != value || !f.Level(at, min(at+j-i, slice.LeafLen)) {
			return false
		}
	}
	return true
}
