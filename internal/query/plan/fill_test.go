package plan

import (
	"math"
	"slices"
	"testing"
)

// A fused multiply-add would put half as much in the fourth window.
func TestLinearFillHasTheSameBitsOnEveryProcessor(t *testing.T) {
	v := nulls(11)
	v[0], v[10] = -0.3, 0.7
	Filling{FillLinear, math.NaN()}.apply(v, false, false)
	want := []float64{-0.3, -0.19999999999999998, -0.09999999999999998, 5.551115123125783e-17, 0.10000000000000003, 0.2, 0.3000000000000001, 0.4000000000000001, 0.5, 0.6000000000000001, 0.7}
	if !slices.Equal(v, want) {
		t.Errorf("got %v, want %v", v, want)
	}
}
