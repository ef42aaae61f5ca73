package lineproto

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
)

func FuzzParseFloat(f *testing.F) {
	for _, text := range []string{
		"5e-324", "-5E-324", "-0e-320", "-1e-399", "2.4703282292062327e-324", "2.4703282292062328e-324", "2.2250738585072011e-308",
		".e-310", "1.e-310", ".1e-310", "--1e-310", "1.2.3e-310", "1e-3_1", "1e-3x1", "010e-310", "0b1e-310",
	} {
		f.Add(text)
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		f.Add(fmt.Sprintf("%de-%d", random.Int64()>>random.IntN(63), 300+random.IntN(50)))
	}
	f.Fuzz(func(t *testing.T, text string) {
		got, err := parseFloat(text)
		want, wantErr := strconv.ParseFloat(text, 64)
		if (err == nil) != (wantErr == nil) || math.Float64bits(got) != math.Float64bits(want) {
			t.Errorf("%q is %v, %v; want %v, %v", text, got, err, want, wantErr)
		}
	})
}

func BenchmarkSubnormal(b *testing.B) {
	for b.Loop() {
		_, _ = parseFloat("5e-324")
	}
}
