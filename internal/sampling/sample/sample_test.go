package sample_test

import (
	"bytes"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/base/exact"
	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/format/slice/slicetest"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/reference"
	"github.com/shardline/shardline/internal/sampling/sample"
)

var seeds = flag.Int("seeds", 6, "random cases for each pair of time and value shapes")

func buildRun(tb testing.TB, t []int64, v []float64) slice.Run {
	tb.Helper()
	var b slice.Builder
	if t, v := slicetest.Neighbour(t); t != nil {
		b.Format = slice.Version4
		b.Add(0, t, v)
	}
	b.Add(1, t, v)
	return openRun(tb, b.Finish())
}

func openRun(tb testing.TB, data []byte) slice.Run {
	tb.Helper()
	f, err := slice.Open(data)
	if err != nil {
		tb.Fatal(err)
	}
	run, err := f.Run(1)
	if err != nil {
		tb.Fatal(err)
	}
	return run
}

// scatter deals the points out to runs and loose points: in long stretches, one by one, or both.
func scatter(tb testing.TB, r *rand.Rand, t []int64, v []float64) (runs []slice.Run, looseT []int64, looseV []float64) {
	tb.Helper()
	piles := 1 + r.IntN(6)
	ts, vs := make([][]int64, piles), make([][]float64, piles)
	stray, shuffled := []float64{0, 0, 0, 0.001, 0.05, 1}[r.IntN(6)], r.IntN(4) == 0
	pile, stretch := r.IntN(piles), 1+r.IntN(len(t))
	for i := range t {
		if !shuffled {
			pile = min(i/stretch, piles-1)
		} else if r.IntN(stretch/8+1) == 0 {
			pile = r.IntN(piles)
		}
		to := pile
		if r.Float64() < stray {
			to = r.IntN(piles)
		}
		ts[to], vs[to] = append(ts[to], t[i]), append(vs[to], v[i])
	}
	if r.IntN(2) == 0 {
		piles--
		looseT, looseV = ts[piles], vs[piles]
	}
	for _, k := range r.Perm(piles) {
		if len(ts[k]) > 0 {
			runs = append(runs, buildRun(tb, ts[k], vs[k]))
		}
	}
	return runs, looseT, looseV
}

func lttbEdges(n, m int) []int {
	edges := make([]int, m-1)
	for i := range edges {
		edges[i] = 1 + i*(n-2)/(m-2)
	}
	return edges
}

func lttb(dst []sample.Point, p *sample.Part, edges []int) []sample.Point {
	var after sample.Sum
	first, last := p.At(0), p.At(p.Len()-1)
	after.Add(last)
	return append(p.Walk(append(dst, first), edges, first, &after), last)
}

func wantPoints(tb testing.TB, what string, got []sample.Point, t []int64, v []float64) {
	tb.Helper()
	for i := range min(len(got), len(t)) {
		if got[i].T != t[i] || math.Float64bits(got[i].V) != math.Float64bits(v[i]) {
			tb.Fatalf("%s: point %d of %d is %v, want {%d %v}", what, i, len(t), got[i], t[i], v[i])
		}
	}
	if len(got) != len(t) {
		tb.Fatalf("%s: got %d points, want %d", what, len(got), len(t))
	}
}

// trial is a Part and the points that it should hold.
type trial struct {
	*testing.T
	r    *rand.Rand
	part *sample.Part
	t    []int64
	v    []float64
}

// eachTier runs a test with each set of instructions that the processor has.
func eachTier(t *testing.T, test func(t *testing.T, tier vector.Tier)) {
	t.Helper()
	defer vector.Limit(vector.AVX512)
	for tier := vector.Portable; tier <= vector.AVX512 && vector.Limit(tier) == tier; tier++ {
		t.Run(fmt.Sprint("tier", tier), func(t *testing.T) { test(t, tier) })
	}
}

func TestPartEqualsReference(t *testing.T) { eachTier(t, testEveryShape) }

func testEveryShape(t *testing.T, tier vector.Tier) {
	for vi, values := range slicetest.ValueShapes {
		t.Run(values.Name, func(t *testing.T) {
			t.Parallel()
			var part sample.Part
			for ti, times := range slicetest.TimeShapes {
				for seed := range *seeds {
					t.Run(fmt.Sprint(times.Name, seed), func(t *testing.T) {
						r := rand.New(rand.NewPCG(uint64(seed)<<2|uint64(tier), uint64(vi<<8|ti)))
						tryShape(t, r, &part, times.Name, values.Name, []int{12, 300, 3000, 3000, 20000, 70000}[seed%6])
					})
				}
			}
		})
	}
}

func FuzzPart(f *testing.F) {
	f.Add(uint64(1))
	f.Fuzz(func(t *testing.T, seed uint64) {
		eachTier(t, func(t *testing.T, _ vector.Tier) {
			r, times, values := rand.New(rand.NewPCG(seed, 0)), slicetest.TimeShapes, slicetest.ValueShapes
			tryShape(t, r, new(sample.Part), times[r.IntN(len(times))].Name, values[r.IntN(len(values))].Name, 1<<r.IntN(15))
		})
	})
}

func tryShape(t *testing.T, r *rand.Rand, part *sample.Part, times, values string, most int) {
	t.Helper()
	n := 1 + r.IntN(most)
	ts, vs := slicetest.Make(r, times, values, n)
	runs, looseT, looseV := scatter(t, r, ts, vs)
	i, j := r.IntN(n/3+1)*r.IntN(2), n-r.IntN(n/3+1)*r.IntN(2)
	part.Reset(runs, looseT, looseV, ts[i], ts[j-1])
	trial{t, r, part, ts[i:j], vs[i:j]}.check()
}

func (c trial) check() {
	if c.part.Len() != len(c.t) {
		c.Fatalf("Len is %d, want %d (%v)", c.part.Len(), len(c.t), c.part.Err())
	}
	c.checkAccess()
	c.checkWalk()
	c.checkM4()
	c.checkGaps()
	c.checkSummaries()
	if err := c.part.Err(); err != nil {
		c.Fatal(err)
	}
}

// buckets draws a count up to n so that every scale of bucket size is as likely.
func (c trial) buckets(n int) int { return int(math.Pow(float64(n), c.r.Float64())) }

func (c trial) checkAccess() {
	i := c.r.IntN(len(c.t))
	j := i + c.r.IntN(len(c.t)-i+1)
	wantPoints(c, "At", []sample.Point{c.part.At(i)}, c.t[i:i+1], c.v[i:i+1])
	t, v := c.part.AppendPoints(nil, nil, i, j)
	var points []sample.Point
	var got, want sample.Sum
	for k := range t {
		points = append(points, sample.Point{T: t[k], V: v[k]})
		want.Add(points[k])
	}
	wantPoints(c, "AppendPoints", points, c.t[i:j], c.v[i:j])
	c.part.Sum(&got, i, j)
	if !bytes.Equal(got.Append(nil), want.Append(nil)) {
		c.Fatalf("Sum(%d, %d) is %x, want %x", i, j, got.Append(nil), want.Append(nil))
	}
	times := []int64{math.MinInt64, math.MaxInt64}
	for range c.buckets(len(c.t)) {
		times = append(times, c.t[c.r.IntN(len(c.t))]+c.r.Int64N(3)-1)
	}
	for at, step := 0, len(c.t)/c.buckets(len(c.t)); at < len(c.t) && i%2 == 0; at += step { // as a grid would ask
		if at == 0 {
			times = times[:2]
		}
		times = append(times, c.t[at]+c.r.Int64N(3)-1)
	}
	slices.Sort(times)
	for k, got := range c.part.AppendRanks(nil, times) {
		if want, _ := slices.BinarySearch(c.t, times[k]); got != want {
			c.Fatalf("rank of %d is %d, want %d", times[k], got, want)
		}
	}
}

func (c trial) checkWalk() {
	n := len(c.t)
	if n < 4 {
		return
	}
	m := 2 + c.buckets(n-3)
	edges := lttbEdges(n, m)
	t, v := reference.Chart(chart.LTTB, c.t, c.v, math.MinInt64, math.MaxInt64, m)
	picks := lttb(nil, c.part, edges)
	wantPoints(c, fmt.Sprintf("LTTB of %d to %d", n, m), picks, t, v)
	if m < 4 {
		return
	}
	// Walk a stretch in the middle, as a shard would.
	from := c.r.IntN(m - 3)
	to := from + 1 + c.r.IntN(m-3-from)
	var after, decoded sample.Sum
	c.part.Sum(&after, edges[to], edges[to+1])
	if rest, err := decoded.Decode(after.Append(nil)); err != nil || len(rest) > 0 {
		c.Fatalf("Decode left %d bytes: %v", len(rest), err)
	}
	got := c.part.Walk(nil, edges[from:to+1], picks[from], &decoded)
	wantPoints(c, "stretch", got, t[from+1:to+1], v[from+1:to+1])
	got = c.part.Walk(nil, edges[from:to+2], picks[from], nil)
	wantPoints(c, "stretch with no sum", got, t[from+1:to+1], v[from+1:to+1])
	for i := edges[to-1]; i < min(edges[to], edges[to-1]+50); i++ {
		p := sample.Point{T: c.t[i], V: c.v[i]}
		if sample.Larger(p, picks[to], picks[to-1], &after) ||
			p.T < picks[to].T && !sample.Larger(picks[to], p, picks[to-1], &after) {
			c.Fatalf("Larger prefers %v to the pick %v", p, picks[to])
		}
	}
}

// anyEdges bounds buckets of uneven size, some of them empty.
func (c trial) anyEdges() []int {
	edges := []int{0, len(c.t)}
	for range c.buckets(len(c.t)) - 1 {
		edges = append(edges, c.r.IntN(len(c.t)+1))
	}
	slices.Sort(edges)
	return edges
}

func (c trial) checkSummaries() {
	edges := c.anyEdges()
	functions := []chart.Functions{chart.AllFunctions, chart.SetOf(chart.Mean), 1 + chart.Functions(c.r.IntN(int(chart.AllFunctions)))}[c.r.IntN(3)]
	for k, j := range edges[1:] {
		i := edges[k]
		if i == j {
			continue
		}
		var got chart.Window
		var sum exact.Total
		total, v := c.part.Summarize(&got, functions, edges[k:]), c.v[i:j]
		for _, x := range v {
			sum.Add(x)
		}
		if got.Count != int64(len(v)) || functions.Adds() && !bytes.Equal(total.Append(nil), sum.Append(nil)) {
			c.Fatalf("[%d, %d) has %d points of sum %x, want %x", i, j, got.Count, total.Append(nil), sum.Append(nil))
		}
		places := [...]int{chart.First: 0, chart.Last: len(v) - 1, chart.Min: slices.Index(v, slices.Min(v)), chart.Max: slices.Index(v, slices.Max(v))}
		for f := range functions.All() {
			if f.Selects() {
				wantPoints(c, "Summarize", []sample.Point{sample.Point(got.Results[f])}, c.t[i+places[f]:][:1], v[places[f]:][:1])
			}
		}
	}
}

func (c trial) checkM4() {
	edges := c.anyEdges()
	var t []int64
	var v []float64
	for k, j := range edges[1:] {
		if i := edges[k]; i < j {
			mt, mv := reference.Chart(chart.M4, c.t[i:j], c.v[i:j], math.MinInt64, math.MaxInt64, 1)
			t, v = append(t, mt...), append(v, mv...)
		}
	}
	wantPoints(c, "M4", c.part.AppendM4(nil, edges), t, v)
}

func (c trial) checkGaps() {
	i := c.r.IntN(len(c.t))
	nanos, limit := max(c.t[i]-c.t[max(i-1, 0)]-c.r.Int64N(2), 1), c.buckets(len(c.t))
	var t []int64
	var v []float64
	for i := 1; i < len(c.t) && len(t) < 2*limit; i++ {
		if uint64(c.t[i]-c.t[i-1]) > uint64(nanos) {
			t, v = append(t, c.t[i-1:i+1]...), append(v, c.v[i-1:i+1]...)
		}
	}
	wantPoints(c, "gaps", c.part.AppendGaps(nil, nanos, limit), t, v)
}
