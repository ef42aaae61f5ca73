package exact

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/shardline/shardline/internal/base/vector"
)

// units returns n*v in units of the smallest float64.
func units(v float64, n int64) *big.Int {
	f := big.NewFloat(v)
	z, _ := f.SetMantExp(f, 1074).Int(nil)
	return z.Mul(z, big.NewInt(n))
}

func (s *Total) units() *big.Int {
	z := new(big.Int)
	return z.Lsh(z, uint(s.Big(z)))
}

func randomTotal(r *rand.Rand) (s Total, want *big.Int) {
	want = new(big.Int)
	low, span, signs := r.Uint64N(2047)*r.Uint64N(2), uint64(1)<<r.IntN(12), 1+r.Uint64N(2)
	value := func() float64 {
		return math.Float64frombits(r.Uint64N(signs)<<63 | min(low+r.Uint64N(span), 2046)<<52 | (r.Uint64()|-r.Uint64N(2))>>12)
	}
	for range r.IntN(8) {
		var part Total
		switch v := value(); r.IntN(3) {
		case 0:
			n := int64(r.Uint64()) >> (4 + r.IntN(60))
			part.AddTimes(v, n)
			want.Add(want, units(v, n))
		case 1:
			for range r.IntN(1200) {
				part.Add(v)
				want.Add(want, units(v, 1))
			}
		default:
			all := make([]float64, r.IntN(1500))
			for i := range all {
				all[i] = value()
				want.Add(want, units(all[i], 1))
			}
			part.AddAll(all)
		}
		s.Merge(&part)
	}
	return s, want
}

func TestTotalEqualsBigInt(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		s, want := randomTotal(r)
		var decoded, rebuilt Total
		if _, err := decoded.Decode(s.Append(nil)); err != nil || s.units().Cmp(want) != 0 || decoded.units().Cmp(want) != 0 {
			t.Fatalf("got %x, want %x (%v)", s.units(), want, err)
		}
		first, limbs := s.Limbs()
		for k, limb := range limbs {
			rebuilt.AddLimb(first+k, limb)
		}
		if !bytes.Equal(rebuilt.Append(nil), s.Append(nil)) {
			t.Fatalf("the limbs of %x add up to %x", want, rebuilt.units())
		}
		f := new(big.Float).SetInt(want)
		if near, _ := f.SetMantExp(f, -1074-80).Float64(); math.Abs(s.Float(-80)-near) > math.Abs(near)*0x1p-51+1e-323 {
			t.Fatalf("Float is %v, want %v", s.Float(-80), near)
		}
		unit := int(want.TrailingZeroBits()) + 3 - r.IntN(80)
		scaled := new(big.Int).Rsh(new(big.Int).Lsh(want, 100), uint(unit+100))
		got, whole := s.Wrapped(unit)
		if whole != (want.Sign() == 0 || unit <= int(want.TrailingZeroBits())) ||
			whole && uint64(got) != scaled.And(scaled, new(big.Int).SetUint64(math.MaxUint64)).Uint64() {
			t.Fatalf("%x in units of 2^%d is %x, %v", want, unit, got, whole)
		}
	}
}

// FuzzAddAll repeats its values, so that short inputs reach the longest sums too.
func FuzzAddAll(f *testing.F) {
	for _, seed := range [][]float64{{0.1, -0.3, 7.7}, {1 + 0x1p-42, 1 + 0x1p-42, 0x1p-90}, {2 - 0x1p-52, 2 - 0x1p-40, 0x1p-30}, {math.MaxFloat64, 0, -5e-324}} {
		raw, _ := binary.Append(nil, binary.LittleEndian, seed)
		f.Add(raw, uint16(1500))
	}
	f.Fuzz(func(t *testing.T, raw []byte, n uint16) {
		var all []float64
		var want Total
		for i := 0; len(raw) >= 8 && i < int(n%4096); i++ {
			if v := math.Float64frombits(binary.LittleEndian.Uint64(raw[i%(len(raw)/8)*8:])); math.Abs(v) <= math.MaxFloat64 {
				all = append(all, v)
				want.Add(v)
			}
		}
		for _, tier := range []vector.Tier{vector.Portable, vector.AVX2, vector.AVX512} {
			vector.Limit(tier)
			var got Total
			got.AddAll(all)
			if got.units().Cmp(want.units()) != 0 {
				t.Fatalf("tier %d: got %x, want %x", tier, got.units(), want.units())
			}
		}
	})
}

func TestInt128EqualsBigInt(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 4))
	for range 10000 {
		x, y, z := int64(r.Uint64())>>r.IntN(64), int64(r.Uint64())>>r.IntN(64), int64(r.Uint64())
		got, want := Mul64(x, y).Sub(From64(z)).Add(From64(x)), big.NewInt(x)
		want.Mul(want, big.NewInt(y)).Sub(want, big.NewInt(z)).Add(want, big.NewInt(x))
		near, _ := want.Float64()
		if got.Big(new(big.Int)).Cmp(want) != 0 || math.Abs(got.Float()-near) > math.Abs(near)*0x1p-51 {
			t.Fatalf("got %v, want %v", got, want)
		}
	}
}

func FuzzDecode(f *testing.F) {
	s, _ := randomTotal(rand.New(rand.NewPCG(5, 6)))
	f.Add(s.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		var s, again Total
		if _, err := s.Decode(data); err != nil {
			return
		}
		if _, err := again.Decode(s.Append(nil)); err != nil || again.units().Cmp(s.units()) != 0 {
			t.Fatalf("%x changed on a round trip (%v)", data, err)
		}
	})
}

func TestPairEqualsBigInt(t *testing.T) {
	for seed := range uint64(2000) {
		r := rand.New(rand.NewPCG(seed, 7))
		low, span := []uint64{0, r.Uint64N(2047), 2040}[r.IntN(3)], uint64(1)<<r.IntN(12)
		var pair Pair
		want := new(big.Int)
		for range r.IntN(100) {
			v := math.Float64frombits(r.Uint64N(2)<<63 | min(low+r.Uint64N(span), 2046)<<52 | (r.Uint64()|-r.Uint64N(2))>>12)
			pair.Add(v)
			want.Add(want, units(v, 1))
		}
		var got Total
		if pair.AddTo(&got); got.units().Cmp(want) != 0 {
			t.Fatalf("seed %d: the sum is wrong", seed)
		}
	}
}
