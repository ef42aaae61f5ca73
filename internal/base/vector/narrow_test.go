package vector

import (
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"testing"
)

// narrowWalk has buckets of up to four points, and a few of five. Its values lie near a line, so that rounding would
// decide many picks.
func narrowWalk(r *rand.Rand, buckets int) *Walk {
	w := &Walk{Base: 7, Edges: []int{7 + r.IntN(3)}, AnchorT: r.Int64N(1<<62) - 1<<61}
	for range buckets + 1 {
		w.Edges = append(w.Edges, w.Edges[len(w.Edges)-1]+1+r.IntN(4)+r.IntN(16)/15)
	}
	step, unit := int64(1)<<r.IntN(54), math.Ldexp(1, r.IntN(1800)-900)
	level, slope, noise := math.Ldexp(r.NormFloat64(), r.IntN(30)), r.NormFloat64(), math.Ldexp(1, -r.IntN(56))
	t := w.AnchorT
	w.AnchorV = level * unit
	for range w.Edges[buckets+1] - w.Base + r.IntN(4) {
		t += step + r.Int64N(step)
		w.T = append(w.T, t)
		w.V = append(w.V, (level+slope*float64(t-w.AnchorT)/float64(step)+noise*r.NormFloat64())*unit)
	}
	return w
}

// exactPick returns the first point of bucket k with the largest area.
func exactPick(w *Walk, k int) (pick int) {
	number := func() *big.Float { return new(big.Float).SetPrec(512) }
	x := func(i int) *big.Float { return number().SetInt64(w.T[i] - w.AnchorT) }
	y := func(i int) *big.Float { return number().Sub(big.NewFloat(w.V[i]), big.NewFloat(w.AnchorV)) }
	run, rise, top := number(), number(), big.NewFloat(-1)
	for i := w.Edges[k+1] - w.Base; i < w.Edges[k+2]-w.Base; i++ {
		run.Add(run, x(i))
		rise.Add(rise, y(i))
	}
	for i := w.Edges[k] - w.Base; i < w.Edges[k+1]-w.Base; i++ {
		area := number().Sub(number().Mul(run, y(i)), number().Mul(rise, x(i)))
		if area.Abs(area).Cmp(top) > 0 {
			pick, top = i, area
		}
	}
	return pick
}

func TestNarrowBucketsGetExactPicks(t *testing.T) {
	proved, doubted := 0, 0
	eachTier(t, func(t *testing.T, r *rand.Rand, _ int) {
		picks := make([]int32, 1+r.IntN(12))
		w := narrowWalk(r, len(picks))
		done := w.Run(picks)
		for k, pick := range picks[:done] {
			if want := exactPick(w, k); int(pick) != want {
				t.Fatalf("bucket %d of %+v: got %d, want %d", k, w, pick, want)
			}
			w.AnchorT, w.AnchorV = w.T[pick], w.V[pick]
		}
		proved, doubted = proved+done, doubted+min(len(picks)-done, 1)
	})
	if proved < 5000 || doubted < 500 {
		t.Errorf("%d picks were proved and %d were not; the test needs many of both", proved, doubted)
	}
}

func BenchmarkWalk(b *testing.B) {
	const buckets = 1500
	for _, points := range []int{1800, 3600, 6000, 7200} {
		r, w, picks := rand.New(rand.NewPCG(1, 2)), &Walk{AnchorT: -1}, make([]int32, buckets-1)
		for i := range points {
			w.T, w.V = append(w.T, int64(i)), append(w.V, r.NormFloat64())
		}
		for k := range buckets + 1 {
			w.Edges = append(w.Edges, k*points/buckets)
		}
		b.Run(fmt.Sprint(points), func(b *testing.B) {
			for b.Loop() {
				w.Run(picks)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*buckets), "ns/bucket")
		})
	}
}
