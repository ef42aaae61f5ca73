package slicetest

import (
	"math"
	"math/rand/v2"
)

// Straight returns n points that lie mostly on straight stretches: levels, steps and steady counts. Some stretches only
// look straight, and the clock changes its ways independently of them. Times are below 2^62 in magnitude.
func Straight(r *rand.Rand, n int) ([]int64, []float64) {
	return patchyTimes(r, n), stretches(r, n)
}

func patchyTimes(r *rand.Rand, n int) []int64 {
	t := make([]int64, n)
	unit, usual := int64(1)<<r.IntN(40), 4<<r.IntN(14)
	jitter, step := int64(r.IntN(3)/2*5), int64(8)
	t[0] = []int64{epoch, -1000, 0}[r.IntN(3)]
	for i := 1; i < n; i++ {
		t[i] = t[i-1] + unit*(step+r.Int64N(jitter+1))
		if r.IntN(usual) > 0 {
			continue
		}
		switch r.IntN(3) {
		case 0:
			jitter = int64(r.IntN(2) * 5)
		case 1:
			step = 8 << r.IntN(2)
		default:
			t[i] += unit * 8 << r.IntN(6)
		}
	}
	return t
}

func stretches(r *rand.Rand, n int) []float64 {
	v := make([]float64, n)
	// Counts may cross zero, or the size beyond which links are not exact.
	origin := []float64{0, 0, 0, 1e9, 1<<52 - 300, -(1 << 53)}[r.IntN(6)]
	scale := []float64{1, 1, 1, 0.1, 0.25, 0x1p-1060, 1e100}[r.IntN(7)]
	usual, levels, steadily := 2<<r.IntN(11), 2+r.IntN(6), float64(r.IntN(4))
	var level, rise, noise float64
	for i := range v {
		if i == 0 || r.IntN(usual) == 0 {
			rise, noise = 0, 0
			switch r.IntN(8) {
			case 0, 1, 2:
				level = float64(r.IntN(levels))
			case 3:
				rise = float64(r.IntN(7) - 3)
			case 4:
				rise = steadily
			case 5:
				level, rise = level+float64(r.IntN(3)-1), steadily
			case 6:
				noise = float64(1 + r.IntN(3))
			case 7: // so steep that not all multiples of the rise are exact
				if origin == 0 && r.IntN(4) == 0 {
					level, rise = -(1<<53 - 1), 1<<50+1
				}
			}
		}
		level += rise
		if level > 1<<53 {
			level, rise = 0, 0
		}
		v[i] = (origin + level + math.Round(noise*r.NormFloat64())) * scale
		if v[i] == 0 && r.IntN(usual) == 0 {
			v[i] = math.Copysign(0, -1)
		}
	}
	return v
}

// Smooth returns n points of a curve, on a clock like Straight's. It may be rounded, or have a little noise or a few spikes.
func Smooth(r *rand.Rand, n int) ([]int64, []float64) {
	t, v := patchyTimes(r, n), make([]float64, n)
	size := math.Ldexp(1, []int{0, 0, r.IntN(1400) - 1000}[r.IntN(3)])
	offset, turns := math.Ldexp(float64(r.IntN(3)-1), r.IntN(45)), math.Ldexp(1+r.Float64(), r.IntN(9)-2)
	noise, parabola, oneIn := math.Ldexp(float64(r.IntN(3)/2), -r.IntN(30)), r.IntN(4) == 0, 64<<r.IntN(16)
	for i := range v {
		x := float64(t[i]-t[0]) / float64(t[n-1]-t[0]+1)
		y := math.Sin(turns*x) + 0.1*math.Sin(7*turns*x) + noise*r.NormFloat64()
		if parabola { // on which neighbours often tie
			y = float64((i - n/3) * (i - n/3))
		}
		if r.IntN(oneIn) == 0 {
			y = math.Ldexp(r.NormFloat64(), r.IntN(60))
		}
		v[i] = (offset + y) * size
	}
	return t, v
}
