package packed

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func checkTimes(t *testing.T, times []int64, base int64) (size int) {
	t.Helper()
	data := AppendTimes(nil, times, base)
	var block Times
	size = block.Open(data, base)
	if size != len(data) || !slices.Equal(block.Append(nil), times) || block.Last() != times[len(times)-1] {
		t.Fatalf("%v from %d came back as %v, up to %d, in %d of %d bytes", times, base, block.Append(nil), block.Last(), size, len(data))
	}
	if got := AppendRebased(nil, AppendTimes(nil, times, ^base/3), times[0], base); !slices.Equal(got, data) {
		t.Fatalf("%v were rebased to %x, want %x", times, got, data)
	}
	if block.Open(data[:size-1], base) != 0 {
		t.Fatalf("%v were accepted without their last byte", times)
	}
	return size
}

func checkValues(t *testing.T, values []float64) (size int) {
	t.Helper()
	data := AppendValues(nil, values)
	got := ReadValues(nil, data, len(values))
	if !slices.EqualFunc(got, values, func(a, b float64) bool { return math.Float64bits(a) == math.Float64bits(b) }) {
		t.Fatalf("%v came back as %v", values, got)
	}
	if len(values) <= BlockLen && (ValuesSize(data, len(values)) != len(data) || ValuesSize(data[:len(data)-1], len(values)) != 0) {
		t.Fatalf("the size of %v is wrong", values)
	}
	return len(data)
}

func TestBlocksComeBackBitForBit(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	edges := []float64{0, math.Copysign(0, -1), 3e38, -math.MaxFloat32, math.MaxFloat64, math.SmallestNonzeroFloat64, 0x1p46, 0x1p53, -1e-13}
	draws := []func() float64{
		func() float64 { return edges[rng.IntN(len(edges))] },
		func() float64 { return float64(float32(rng.NormFloat64())) },
		func() float64 { return math.Float64frombits(rng.Uint64() &^ (1 << 62)) },
		func() float64 { return float64(rng.Int64()>>rng.IntN(64)-5) / math.Pow10(rng.IntN(16)) },
		func() float64 { return float64(rng.IntN(2000)-1000) / 100 },
	}
	for range 20_000 {
		n := 1 + rng.IntN(1<<rng.IntN(9))
		times, values := make([]int64, min(n, BlockLen)), make([]float64, n)
		unit, shift := Unit(rng.IntN(4)), rng.IntN(64)
		for i := range times {
			times[i] = unit.Count(int64(rng.Uint64())>>shift) * unit.Nanos()
		}
		usual, rare := draws[rng.IntN(len(draws))], draws[rng.IntN(len(draws))]
		for i := range values {
			values[i] = usual()
			if rng.IntN(8) == 0 {
				values[i] = rare()
			}
		}
		slices.Sort(times)
		checkTimes(t, times, int64(rng.Uint64())>>rng.IntN(64))
		checkValues(t, values)
	}
	checkTimes(t, []int64{math.MinInt64, 0, math.MaxInt64}, math.MaxInt64)
}

func TestASensorsFewReadingsAreSmall(t *testing.T) {
	const ms, start = int64(1e6), int64(17e17)
	times := checkTimes(t, []int64{start + 803*ms, start + 1611*ms, start + 2402*ms, start + 3209*ms, start + 4001*ms}, start)
	decimals := checkValues(t, []float64{50.12, 50.2, 49.97, 50, 50.31})
	singles := checkValues(t, []float64{float64(float32(690.1)), float64(float32(690.4)), float64(float32(689.8))})
	if times != 8 || decimals != 7 || singles != 9 {
		t.Errorf("they take %d, %d and %d bytes, want 8, 7 and 9", times, decimals, singles)
	}
}

func FuzzBlocks(f *testing.F) {
	f.Add([]byte("000000\xff\x7f"))
	f.Add(AppendTimes(nil, []int64{1, 5, 6, 900}, 0))
	f.Add(AppendValues(nil, []float64{1.5, 2, math.Pi}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var block Times
		if block.Open(data, 0) > 0 && block.N > 0 && block.Append(nil)[block.N-1] != block.Last() {
			t.Fatal("the last time differs")
		}
		if ValuesSize(data, 3) > 0 {
			ReadValues(nil, data, 3)
		}
		var values []float64
		for ; len(data) >= 8; data = data[8:] {
			values = append(values, math.Float64frombits(binary.LittleEndian.Uint64(data)))
		}
		if len(values) > 0 {
			checkValues(t, values)
		}
	})
}

func TestFullBlocksOfEvenTimesAndDecimalsComeBack(t *testing.T) {
	for odd := range BlockLen + 1 {
		times, values := make([]int64, BlockLen), make([]float64, BlockLen)
		for i := range times {
			times[i], values[i] = int64(i-60)*Unit(odd%4).Nanos()*2, float64(i-60)/10
		}
		if odd < BlockLen {
			times[odd]++
			values[odd] = []float64{0.001, math.Copysign(0, -1), 1e15, math.Pi}[odd%4]
		}
		checkTimes(t, times, 0)
		checkValues(t, values)
	}
}
