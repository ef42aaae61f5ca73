package vector

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestPackIsUndoneByUnpack(t *testing.T) {
	eachTier(t, func(t *testing.T, r *rand.Rand, n int) {
		width := 1 + r.IntN(40)
		unit := 1 + r.Int64N(1<<r.IntN(62-width))
		f := Fields{Divisor: NewDivisor(uint64(unit)), Stepwise: r.IntN(2) == 0, Low: int64(r.Uint64()) >> r.IntN(64), Width: width}
		fields, x := make([]int64, n), []int64{int64(r.Uint64())}
		for i := range fields {
			fields[i] = r.Int64N(1 << width)
			from := x[0]
			if f.Stepwise {
				from = x[i]
			}
			x = append(x, from+f.Low+unit*fields[i])
		}
		packed, got := make([]byte, (n*width+7)/8+Overread), make([]int64, n, n+Lanes)
		greatest := Pack(packed, x, &f)
		if Unpack(got, packed, &Packing{Unit: 1, Width: width}); !slices.Equal(got, fields) || greatest != uint64(slices.Max(fields)) {
			t.Fatalf("%+v packed %v as %v, with the greatest %d", f, fields, got, greatest)
		}
		wrong := []int64{unit << width, unit << 32, 1}[r.IntN(3)]
		if x[1+r.IntN(n)] += wrong; (wrong%unit != 0 || wrong/unit >= 1<<width) && wrong > 0 && Pack(packed, x, &f) < 1<<width {
			t.Fatalf("%+v packed a number that is %d too large", f, wrong)
		}
	})
}
