package fold

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/shardline/shardline/internal/sampling/reference"
)

func TestBinsEqualReferenceAroundEdges(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	widths := []float64{0.1, 0.3, 0.05, 0.5, 1, 3, 1e-7, 1e23, 1.0 / 3, 0.1 + math.Pi, 0x1p-30, 5e-324, 1e-310, 3e-308, 1e300, math.MaxFloat64}
	for range 60 {
		widths = append(widths, float64(1+rng.Int64N(1<<rng.IntN(53)))/math.Pow10(rng.IntN(26)))
	}
	for _, width := range widths {
		e := newEdges(width)
		for range 40 {
			k := int64(rng.Uint64()) >> (2 + rng.IntN(62))
			edge := reference.Edge(k, width)
			for _, x := range []float64{edge, math.Nextafter(edge, math.Inf(1)), math.Nextafter(edge, math.Inf(-1)), edge + float64(width*rng.Float64())} {
				if math.IsInf(x, 0) {
					continue
				}
				want := reference.Bin(x, width)
				if got, ok := e.binOf(x); !ok || got != want {
					t.Fatalf("%v is in bin %d of width %v (%t), want %d", x, got, width, ok, want)
				}
			}
		}
	}
	for _, x := range []float64{1e18, -1e18, math.MaxFloat64, math.Inf(1), math.NaN()} {
		if got, ok := newEdges(0.1).binOf(x); ok {
			t.Errorf("%v is in bin %d, want none", x, got)
		}
	}
}
