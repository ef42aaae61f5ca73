package fold_test

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/shardline/shardline/internal/sampling/fold"
)

// addWide gives one device many fields, which leaves each series few cuts.
func (n *tally) addWide(h habit, seed uint64) {
	var fleet []fold.Series
	one, want := h.day(1, seed)
	for field := range 100 {
		for _, s := range one {
			if s.Name = strconv.Itoa(field); field > 0 {
				s.T, s.V = []int64{0, minute, 2 * minute}, []float64{1, 1, 1}
			}
			fleet = append(fleet, s)
		}
	}
	n.add(fleet, want)
}

func TestADailyHourInBothModesDoublesNoLongTotal(t *testing.T) {
	var n tally
	for days := 10; days <= 40; days++ {
		n.addWide(func(rng *rand.Rand, _ int, report func(int, float64)) {
			mode, left := 0, 8
			for i := range days * 8640 {
				if report(mode, float64(i)/6); i%8640/360 == 6 {
					report(1-mode, float64(i)/6)
				}
				if left--; left == 0 {
					mode, left = 1-mode, 4+rng.IntN(9)
				}
			}
		}, 1)
	}
	n.check(t, anyShare)
}

func TestBurstsWithinAStepDoubleNoLongTotal(t *testing.T) {
	var n tally
	n.addWide(func(_ *rand.Rand, _ int, report func(int, float64)) {
		var at float64
		for i := range 15 * 8000 {
			mode := min(i%15/5, 1)
			at += []float64{1, 0.01}[mode] / 60
			report(mode, at)
		}
	}, 1)
	n.check(t, anyShare)
}
