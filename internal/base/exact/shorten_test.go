package exact

import (
	"math"
	"math/big"
	"math/rand/v2"
	"testing"
)

func TestShortenBoundsWhatItDrops(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	value := func(s *Total) *big.Float {
		var digits big.Int
		e := s.Big(&digits)
		f := new(big.Float).SetPrec(4096).SetInt(&digits)
		return f.SetMantExp(f, e-1074)
	}
	for range 20_000 {
		var s, sent Total
		for range rng.IntN(14) {
			s.Add(math.Float64frombits(rng.Uint64N(0x7ff<<52)>>(rng.IntN(2)*rng.IntN(10)) | rng.Uint64()<<63))
		}
		dropped := value(&s)
		bound := s.Shorten(6, 3)
		data := s.Append(nil)
		if _, err := sent.Decode(data); err != nil {
			t.Fatal(err)
		}
		if dropped.Sub(dropped, value(&sent)); dropped.Abs(dropped).Cmp(big.NewFloat(bound)) > 0 {
			t.Fatalf("dropped %g, with a bound of %g", dropped, bound)
		}
		if len(data) > 2+NumLimbs+6*7 {
			t.Fatalf("%d bytes are left", len(data))
		}
	}
}
