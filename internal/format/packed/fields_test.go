package packed

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// padded returns data with no more bytes after it than FieldRoom asks for.
func padded(data []byte) []byte {
	return slices.Clip(append(data, make([]byte, max(0, FieldRoom-len(data)))...))
}

func TestNumbersComeBackAloneAndTogether(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	for range 5000 {
		x, least, spread := make([]int64, 1+rng.IntN(1<<rng.IntN(10))), rng.IntN(65), 1+rng.IntN(1<<rng.IntN(7))
		for i := range x {
			x[i] = int64(rng.Uint64()) >> ((least + rng.IntN(spread)) % 65)
		}
		data, got := padded(AppendNumbers([]byte{0xff}, x)), make([]int64, len(x))
		if ReadNumbers(got, data, 1); !slices.Equal(got, x) {
			t.Fatalf("read %v, want %v", got, x)
		}
		for i := range x {
			if got := Number(data, 1, len(x), i); got != x[i] {
				t.Fatalf("number %d is %d, want %d", i, got, x[i])
			}
		}
	}
}

func TestADirectoryRoundsSizesUpButForZeros(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 0))
	for range 5000 {
		asked, least, spread := make([]uint16, 1+rng.IntN(1<<rng.IntN(10))), rng.IntN(1<<rng.IntN(14)), 1+rng.IntN(1<<rng.IntN(15))
		for i := range asked {
			asked[i] = uint16(min(least+rng.IntN(spread), MaxSize, MaxTotal/len(asked)) * min(1, rng.IntN(200)))
		}
		sizes, sum := slices.Clone(asked), 0
		data := AppendDirectory([]byte{0xff}, sizes)
		for i := range sizes {
			before, size, end := Find(padded(data), 1, len(sizes), i)
			if before != sum || size != int(sizes[i]) || end != 8*len(data) || sizes[i] < asked[i] || asked[i] == 0 && size > 0 {
				t.Fatalf("%d became %d after %d, and is found as %d after %d", asked[i], sizes[i], sum, size, before)
			}
			quick := NewFinder(len(sizes), i)
			if head, codes, ok := quick.Codes(data[1:]); ok && (quick.Bit(data[1:], head, codes) != end-8+before || quick.Size(head, codes) != size) {
				t.Fatalf("a Finder does not have %d at %d", size, end-8+before)
			}
			sum += size
		}
	}
}

func TestConvertingKeepsEveryBitOrRefuses(t *testing.T) {
	rng, converted := rand.New(rand.NewPCG(2, 0)), 0
	for range 200_000 {
		decimals := float64(int64(rng.Uint64())>>rng.IntN(64)) / math.Pow10(rng.IntN(14))
		v := []float64{decimals, float64(float32(decimals)), math.Copysign(0, -1), math.MaxFloat64, 5e-324}[rng.IntN(5)]
		var x [2]int64
		from := ReadIntegers(x[:], AppendValues(nil, []float64{-v, v}))
		to := Kind(rng.IntN(lastKind + 1))
		integer, ok := to.Convert(x[1], from)
		if from.Value(x[1]) != v || ok && math.Float64bits(to.Value(integer)) != math.Float64bits(v) || !ok && (to == from || to == double) {
			t.Fatalf("%v as kind %d is %v, and as kind %d is %v, %v", v, from, from.Value(x[1]), to, to.Value(integer), ok)
		}
		if ok && to != from && to != double {
			converted++
		}
	}
	if converted < 5000 {
		t.Errorf("only %d values took another kind", converted)
	}
}
