package sample_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/format/slice/slicetest"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/reference"
	"github.com/shardline/shardline/internal/sampling/sample"
)

// plantRivals gives each bucket two spikes whose distances differ by about what float32 can tell, or a little more.
// A few other points take up what the spikes add, so that the bucket's mean stays where it was.
func plantRivals(r *rand.Rand, ts []int64, vs []float64, edges []int, height float64, round func(float64) float64) {
	anchor := 0
	for k := 0; k+2 < len(edges); k++ {
		var run, rise, added float64
		for i := edges[k+1]; i < edges[k+2]; i++ {
			run, rise = run+float64(ts[i]-ts[anchor]), rise+vs[i]-vs[anchor]
		}
		places, lead := r.Perm(edges[k+1]-edges[k]), math.Ldexp(1, -8-r.IntN(18))
		for n, place := range places[:2] {
			i, side := edges[k]+place, float64(1-2*r.IntN(2))
			spike := round(vs[anchor] + rise/run*float64(ts[i]-ts[anchor]) + side*height*(1-float64(n)*lead))
			vs[i], added = spike, added+spike-vs[i]
		}
		for _, place := range places[2:] {
			vs[edges[k]+place] = round(vs[edges[k]+place] - added/float64(len(places)-2))
		}
		anchor, height = edges[k]+places[0], height*1.0001
	}
}

// skimTrial checks a chart whose picks only the bound on the estimates' error keeps right.
func skimTrial(t *testing.T, part *sample.Part, seed uint64) {
	r := rand.New(rand.NewPCG(seed, 11))
	bucket, m := 20+r.IntN(1<<(2+r.IntN(8))), 12+r.IntN(60)
	ts, vs := slicetest.Make(r, []string{"regular", "jittered", "deadband", "outages"}[r.IntN(4)], "noise", bucket*m)
	round := []func(float64) float64{
		func(x float64) float64 { return math.Round(x*1e3) / 1e3 },
		func(x float64) float64 { return float64(float32(x)) },
		func(x float64) float64 { return float64(float32(math.Round(x*10) / 10)) },
	}[r.IntN(3)]
	offset, slope := math.Ldexp(r.NormFloat64(), r.IntN(36)), math.Ldexp(r.NormFloat64(), r.IntN(14+12*r.IntN(2))-4)
	for i := range vs {
		vs[i] = round(offset + slope*float64(ts[i]-ts[0])/1e9 + vs[i])
	}
	edges := lttbEdges(len(ts), m)
	plantRivals(r, ts, vs, edges, math.Ldexp(1, 6+r.IntN(12)), round)
	part.Reset([]slice.Run{buildRun(t, ts, vs)}, nil, nil, math.MinInt64, math.MaxInt64)
	wantT, wantV := reference.Chart(chart.LTTB, ts, vs, math.MinInt64, math.MaxInt64, m)
	wantPoints(t, fmt.Sprint("seed ", seed), lttb(nil, part, edges), wantT, wantV)
}

func TestRivalsThatEstimatesBlur(t *testing.T) {
	eachTier(t, func(t *testing.T, _ vector.Tier) {
		var part sample.Part
		for seed := range uint64(60 * *seeds) {
			skimTrial(t, &part, seed)
		}
	})
}

// A leaf's head shows only its own spacing, so the run changes between leaves too.
func TestEvenStretchesOfUnevenRuns(t *testing.T) {
	eachTier(t, func(t *testing.T, _ vector.Tier) {
		var part sample.Part
		for seed := range uint64(10 * *seeds) {
			r := rand.New(rand.NewPCG(seed, 12))
			ts, vs := make([]int64, 20_000+r.IntN(1000)), []float64{}
			at, step, level := r.Int64N(1<<60)-1<<59, int64(1e9), 0
			for i := range ts {
				at += step
				switch odds := 8 + 8000*min(i%slice.LeafLen, 1); r.IntN(2 * odds) {
				case 0:
					at += 1 + r.Int64N(100*step)
				case 1:
					step = 1e8 * (1 + r.Int64N(20))
				}
				level += r.IntN(201) - 100 + int(seed%2)*1000
				ts[i], vs = at, append(vs, float64(level)/100)
			}
			m := 40 + r.IntN(300)
			part.Reset([]slice.Run{buildRun(t, ts, vs)}, nil, nil, math.MinInt64, math.MaxInt64)
			wantT, wantV := reference.Chart(chart.LTTB, ts, vs, math.MinInt64, math.MaxInt64, m)
			wantPoints(t, fmt.Sprint("seed ", seed), lttb(nil, &part, lttbEdges(len(ts), m)), wantT, wantV)
		}
	})
}

func FuzzRivals(f *testing.F) {
	f.Add(uint64(1))
	f.Fuzz(func(t *testing.T, seed uint64) {
		eachTier(t, func(t *testing.T, _ vector.Tier) { skimTrial(t, new(sample.Part), seed) })
	})
}
