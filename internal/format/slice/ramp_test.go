package slice

import (
	"errors"
	"testing"
)

// Whichever bit is flipped, a ramp is as it was, is shorter, or is an error.
func TestARampIsNeverWrong(t *testing.T) {
	f := calculated(5*LeafLen+9, func(x float64) float64 { return (7 + 3*x) / 100 })
	data := fileOf(Version4, []field{f})
	run := openRun(t, data, 0)
	for bit := 8*run.from - 1; bit < 8*len(data); bit++ {
		flip := func() {
			if bit >= 8*run.from {
				data[bit/8] ^= 1 << (bit % 8)
			}
		}
		flip()
		ramp, err := run.reader().Ramp(1, 9)
		flip()
		if err != nil && !errors.Is(err, ErrDamaged) || bit < 8*run.from && (ramp.End != 5*LeafLen || ramp.Period() != 25) {
			t.Fatalf("bit %d: got %+v, %v", bit, ramp, err)
		}
		for i := ramp.First; i < ramp.End && err == nil; i++ {
			if ramp.Time(i) != f.t[i] || ramp.Value(i) != f.v[i] {
				t.Fatalf("bit %d: point %d is wrong in %+v", bit, i, ramp)
			}
		}
	}
}
