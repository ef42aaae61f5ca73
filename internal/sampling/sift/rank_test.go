package sift

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/format/slice/colddisk"
)

// rankBursts ranks times in a run that has a tier and comes in bursts, so that the guide's guesses are poor.
// The file is partly in memory, and is then damaged.
func rankBursts(t *testing.T, seed uint64) {
	t.Helper()
	r := rand.New(rand.NewPCG(seed, 0))
	times, burst := make([]int64, 2*slice.LeafLen+r.IntN(40_000)), 2<<r.IntN(12)
	for i := 1; i < len(times); i++ {
		times[i] = times[i-1] + 1 + r.Int64N(1000)
		if r.IntN(burst) == 0 {
			times[i] += r.Int64N(1 << r.IntN(40))
		}
	}
	var b slice.Builder
	b.Add(0, times, make([]float64, len(times)))
	run := must(must(slice.Open(b.Finish())).Run(0))
	run = must(Run(&run, slice.Sieve{Points: 500, BlockBits: 4}))
	data := must(run.Extract(math.MaxInt))

	asked := make([]int64, 1+r.IntN(300))
	for k := range asked {
		asked[k] = []int64{times[r.IntN(len(times))] + r.Int64N(3) - 1, r.Int64N(times[len(times)-1])}[r.IntN(2)]
	}
	slices.Sort(asked)
	got, want := make([]int, len(asked)), make([]int, len(asked))
	for k, at := range asked {
		want[k], _ = slices.BinarySearch(times, at)
	}
	var reader slice.Reader
	disk := colddisk.New(data, 4096)
	disk.Prompt = true
	run = must(must(slice.OpenFrom(disk, len(data))).Run(0))
	for damage := range 20 {
		reader.Reset(&run)
		err := reader.Ranks(got, asked)
		if err == nil && !slices.Equal(got, want) || err != nil && (damage == 0 || !errors.Is(err, slice.ErrDamaged)) {
			t.Fatalf("seed %d, %d damaged bytes: got %v, %v, want %v", seed, damage, got, err, want)
		}
		data[r.IntN(len(data))] ^= 1 << r.IntN(8)
	}
}

func FuzzRanks(f *testing.F) {
	for seed := range uint64(30) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		for _, tier := range []vector.Tier{vector.Portable, vector.AVX2, vector.AVX512} {
			vector.Limit(tier)
			rankBursts(t, seed)
		}
	})
}
