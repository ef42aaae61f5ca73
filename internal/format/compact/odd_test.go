package compact

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// differences are those of decimals, as a formula gives them. Many are no decimals themselves.
func differences(n int) (t []int64, v []float64) {
	rng := rand.New(rand.NewPCG(uint64(n), 1))
	for i := range n {
		t, v = append(t, int64(i)), append(v, float64(5000+rng.IntN(999))/100-float64(rng.IntN(1800))/100)
	}
	return t, v
}

func TestEachValueIsOddOrNotWhateverItsNeighbours(t *testing.T) {
	var b block
	for n := 1; n <= len(b.odd); n += 1 + n/8 {
		_, v := differences(n)
		for i, x := range []float64{math.Copysign(0, -1), math.NaN(), math.Inf(1), 1e300, float64(float32(0.1))} {
			v[n-1-i*n/8] = x
		}
		for _, m := range []mode{modeDecimal | 2, modeNarrow | 2, modeSingle} {
			var fitting, odd []int64
			count := b.split(v, m)
			for i, x := range v {
				k := []int64{0}
				fits := m.integers(k, v[i:i+1])
				if fits == 1 {
					fitting = append(fitting, k[0])
				} else {
					odd = append(odd, int64(math.Float64bits(x)))
				}
				if int(b.bitmap[i/8]>>(i%8)&1) == fits {
					t.Fatalf("value %d of %d has the wrong bit in mode %d", i, n, m)
				}
			}
			if !slices.Equal(b.odd[:count], odd) || !slices.Equal(b.integers[:n-count], fitting) {
				t.Fatalf("%d values are divided wrongly in mode %d", n, m)
			}
		}
	}
}

func BenchmarkDifferences(b *testing.B) {
	var data []byte
	t, v := differences(100_000)
	for b.Loop() {
		data = AppendPoints(data[:0], 0, t, v)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(t)), "ns/point")
}
