package stitch

import (
	"math/big"
	"math/rand/v2"
	"testing"
)

func TestStepsAreExactAtAnySize(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 3000 {
		length, cells := r.Uint64()>>r.IntN(64), max(1, r.Uint64()>>(1+r.IntN(1<<r.IntN(7))%63))
		lift, base := []uint64{0, cells - 1}[r.IntN(2)], r.Int64()
		to := 1 + r.Int64N(int64(cells))
		from := max(0, to-r.Int64N(100))
		got := appendSteps([]int64{7}, base, length, cells, lift, from, to)
		if len(got) != int(1+to-from) || got[0] != 7 {
			t.Fatalf("the cells (%d, %d] gave %v", from, to, got)
		}
		for i, x := range got[1:] {
			want := new(big.Int).SetUint64(length)
			want.Mul(want, big.NewInt(from+int64(i)+1)).Add(want, new(big.Int).SetUint64(lift)).Div(want, new(big.Int).SetUint64(cells))
			if x != base+int64(want.Uint64()) {
				t.Fatalf("step %d after %d, of %d over %d with %d: got %d, want %v", i, from, length, cells, lift, x-base, want)
			}
		}
	}
}
