package batch

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
)

// checkSkipping holds a reader that skips fields to one that reads them all. It returns how many were skipped.
func checkSkipping(t *testing.T, data []byte) (skipped int) {
	t.Helper()
	var quick, plain Reader
	quick.Reset(data)
	plain.Reset(data)
	for quick.Next() {
		if !plain.Next() || plain.Ordinal != quick.Ordinal || string(plain.PackedValues()) != string(quick.PackedValues()) {
			t.Fatalf("got column %+v, want %+v", quick.Column, plain.Column)
		}
		for range quick.SkipFields() {
			if !plain.Next() || plain.NewDevice || plain.NewTimes {
				t.Fatalf("skipped column %+v: %v", plain.Column, plain.Err())
			}
			skipped++
		}
	}
	if plain.Next() && quick.Err() == nil || (plain.Err() == nil) != (quick.Err() == nil) {
		t.Fatalf("ended with %v, want %v", quick.Err(), plain.Err())
	}
	return skipped
}

func TestSkippingFieldsMissesNoColumnAndNoDamage(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	var b Builder
	for line := range 6 {
		b.BeginLine(b.Device(fmt.Appendf(nil, "k\xff%d\xff", line%5)), line)
		for field := range 50 {
			v := []float64{float64(rng.Int64N(1<<rng.IntN(50))) / 100, rng.Float64(), float64(rng.Float32()), math.Inf(1)}[rng.IntN(4)]
			b.Add(b.Name(fmt.Append(nil, "f", field)), int64(line+field/40), v)
		}
	}
	data := b.Split(1)[0].Data
	if skipped := checkSkipping(t, data); skipped < 4*45 {
		t.Errorf("only %d columns were skipped", skipped)
	}
	for i := range data {
		checkSkipping(t, data[:i+1])
		was := data[i]
		data[i] = byte(rng.Uint32())
		checkSkipping(t, data)
		data[i] = was
	}
}
