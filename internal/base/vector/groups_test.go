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
		g := Groups{int32(r.Uint32()), int32(r.Uint32()), uint8(r.IntN(64)), uint8(r.IntN(maxCodeBits + 1)), r.IntN(2) == 0, nil}
		limit := 5*n + 8
		src, got := randomBytes(r, limit+Overread+r.IntN(1000)), make([]int32, n, PaddedGroups(n))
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
		limit = r.IntN(size + 1)
		if limit < size && g.Decode(got, src[:limit+Overread], limit) <= limit {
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
		b := make([]byte, (len(codes)*maxCodeBits+7)/8)
		for bit := range len(codes) * maxCodeBits {
			b[bit/8] |= codes[bit/maxCodeBits] >> (bit % maxCodeBits) & 1 << (bit % 8)
		}
		b = AppendGroups(b, fields, codes)
		size := (&Groups{CodeBits: maxCodeBits}).Decode(got, slices.Concat(b, randomBytes(r, Overread)), len(b))
		if size != len(b) || !slices.Equal(got, fields) {
			t.Fatalf("%d of %d bytes give %v, want %v", size, len(b), got, fields)
		}
	})
}

func TestWidenInPlace(t *testing.T) {
	eachTier(t, func(t *testing.T, r *rand.Rand, n int) {
		p := Packing{Base: int64(r.Uint64()), Step: int64(r.Uint64()), Unit: int64(r.Uint64())}
		p.Decimal = r.IntN(2) == 0
		if p.Decimal {
			p = Packing{Base: p.Base >> 18, Step: p.Step >> 30, Unit: 1 + r.Int64N(3), Decimal: true, Digits: uint8(r.IntN(MaxDigits + 1))}
		}
		got, want := make([]int64, n, padded(n)), make([]int64, n)
		for i := range want {
			Tail(got)[i] = int32(r.Uint32())
			want[i] = p.Base + p.Step*int64(i) + p.Unit*int64(Tail(got)[i])
			if p.Decimal {
				want[i] = int64(math.Float64bits(float64(want[i]) / math.Pow10(int(p.Digits))))
			}
		}
		Widen(got, Tail(got), &p)
		if !slices.Equal(got, want) {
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
		RoundToSingles(rounded)
		if !slices.Equal(Bits(got), Bits(rounded)) {
			t.Fatalf("widened to %v, but rounded to %v", got, rounded)
		}
	})
}

func TestGroupsUnpackAsInTwoSteps(t *testing.T) {
	eachTier(t, func(t *testing.T, r *rand.Rand, n int) {
		g := Groups{Least: uint8(r.IntN(12)), CodeBits: uint8(r.IntN(3)), Stepwise: r.IntN(2) == 0}
		p := &Packing{Base: int64(r.Uint64()), Step: int64(r.Uint64()), Unit: int64(r.Uint64())}
		switch r.IntN(3) {
		case 0:
			p = &Packing{Base: p.Base >> 18, Step: p.Step >> (26 + r.IntN(38)), Unit: 1 + r.Int64N(3), Decimal: true, Digits: uint8(r.IntN(MaxDigits + 1))}
		case 1:
			p, g.Start, g.Step = nil, 1<<30, r.Int32N(1000)
		}
		limit := 5*n + 8
		src, fields := randomBytes(r, limit+Overread+r.IntN(1000)), make([]int32, n, PaddedGroups(n))
		got, want := make([]int64, padded(n)+1), make([]int64, n, padded(n))
		size := g.Decode(fields, src, limit)
		if p == nil {
			WidenSingles(Values(want), fields)
		} else {
			Widen(want, fields, p)
		}
		if g.Unpack(got[:n], src, limit, p) != size || !slices.Equal(got[:n], want) || got[padded(n)] != 0 {
			t.Fatalf("%+v and %+v give %v, want %v", g, p, got, want)
		}
	})
}

// BenchmarkGroups decodes 256 fields of about a byte.
func BenchmarkGroups(b *testing.B) {
	src, dst := randomBytes(rand.New(rand.NewPCG(1, 2)), 2048), make([]int64, 256)
	p := Packing{Unit: 1, Width: 8, Decimal: true, Digits: 2}
	steps, direct := Groups{Least: 7, CodeBits: 1, Stepwise: true}, Groups{Least: 7, CodeBits: 1}
	for _, c := range []struct {
		name   string
		decode func()
	}{
		{"plain", func() { Unpack(dst, src, &p) }},
		{"direct", func() { direct.Unpack(dst, src, 512, &p) }},
		{"stepwise", func() { steps.Unpack(dst, src, 512, &p) }},
		{"directFields", func() { direct.Decode(Tail(dst), src, 512) }},
		{"stepwiseFields", func() { steps.Decode(Tail(dst), src, 512) }},
	} {
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				c.decode()
			}
		})
	}
}
