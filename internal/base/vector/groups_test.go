package vector

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func bitsAt(b []byte, at, n int) (x int64) {
	for k := range n {
		x |= int64(b[(at+k)/8]>>((at+k)%8)&1) << k
	}
	return x
}

func TestGroupsDecodeAnyBytes(t *testing.T) {
	eachTier(t, func(t *testing.T, r *rand.Rand, n int) {
		g := Groups{int32(r.Uint32()), int32(r.Uint32()), uint8(r.IntN(64)), uint8(r.IntN(7)), r.IntN(2) == 0}
		limit := 5*n + 8
		src, got := randomBytes(r, limit+Overread), make([]int32, n, PaddedGroups(n))
		size := g.Decode(got, src, limit)
		at, sum := (PaddedGroups(n)/GroupLen*int(g.CodeBits)+7)&^7, int32(0)
		for i := range got {
			width := CodedWidth(g.Least + uint8(bitsAt(src, i/GroupLen*int(g.CodeBits), int(g.CodeBits))))
			field := int32(bitsAt(src, at, width) << (64 - width) >> (64 - width))
			if !g.Stepwise {
				sum = 0
			}
			at, sum = at+width, sum+field
			if want := g.Start + g.Step*int32(i) + sum; got[i] != want {
				t.Fatalf("%+v: number %d is %d, want %d", g, i, got[i], want)
			}
		}
		if size != (at+7)/8 {
			t.Fatalf("%+v: %d numbers took %d bytes, want %d", g, n, size, (at+7)/8)
		}
		if limit = r.IntN(size + 1); limit < size && g.Decode(got, src[:limit+Overread], limit) <= limit {
			t.Fatalf("%+v: %d bytes passed for %d", g, limit, size)
		}
	})
}

func TestGroupsComeBack(t *testing.T) {
	eachTier(t, func(t *testing.T, r *rand.Rand, n int) {
		fields, got := make([]int32, n, PaddedGroups(n)), make([]int32, n, PaddedGroups(n))
		var codes []uint8
		for group := range slices.Chunk(fields, GroupLen) {
			cut := r.IntN(34)
			for i := range group {
				group[i] = int32(r.Uint32()) >> cut * int32(min(33-cut, 1))
			}
			codes = append(codes, WidthCode(int64(slices.Min(group)), int64(slices.Max(group))))
		}
		b := AppendGroups(slices.Clone(codes), fields, codes)
		size := (&Groups{CodeBits: 8}).Decode(got, append(b, randomBytes(r, Overread)...), len(b))
		if size != len(b) || !slices.Equal(got, fields) {
			t.Fatalf("%d of %d bytes give %v, want %v", size, len(b), got, fields)
		}
	})
}

func TestWidenInPlace(t *testing.T) {
	eachTier(t, func(t *testing.T, r *rand.Rand, n int) {
		p := Packing{Base: int64(r.Uint64()), Step: int64(r.Uint64()), Unit: int64(r.Uint64())}
		if p.Decimal = r.IntN(2) == 0; p.Decimal {
			p = Packing{Base: p.Base >> 18, Step: p.Step >> 30, Unit: 1 + r.Int64N(3), Decimal: true, Digits: uint8(r.IntN(MaxDigits + 1))}
		}
		got, want := make([]int64, n, padded(n)), make([]int64, n)
		for i := range want {
			Tail(got)[i] = int32(r.Uint32())
			if want[i] = p.Base + p.Step*int64(i) + p.Unit*int64(Tail(got)[i]); p.Decimal {
				want[i] = int64(math.Float64bits(float64(want[i]) / math.Pow10(int(p.Digits))))
			}
		}
		if Widen(got, Tail(got), &p); !slices.Equal(got, want) {
			t.Fatalf("%+v gives %v, want %v", p, got, want)
		}
	})
}

func TestSinglesWidenAndRound(t *testing.T) {
	eachTier(t, func(t *testing.T, r *rand.Rand, n int) {
		got, rounded := make([]float64, n, padded(n)), make([]float64, n, padded(n))
		for i := range got {
			rounded[i] = math.Ldexp(r.NormFloat64(), r.IntN(280)-160)
			Tail(Bits(got))[i] = int32(math.Float32bits(float32(rounded[i])))
		}
		WidenSingles(got, Tail(Bits(got)))
		if RoundToSingles(rounded); !slices.Equal(Bits(got), Bits(rounded)) {
			t.Fatalf("widened to %v, but rounded to %v", got, rounded)
		}
	})
}
