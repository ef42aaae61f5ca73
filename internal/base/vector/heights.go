package vector

import "math"

// These loops are for building sieves. They round as the portable ones do, so every processor writes the same file.

// roughBits are those of a distance that give way to its place, so that one maximum finds both.
const roughBits = 1<<20 - 1

// AboutFarthest returns which of one or more points lies about farthest from a line. All distances must be finite.
func AboutFarthest(x, y []float64, slope, level float64) int {
	y = y[:len(x)]
	if tier != Portable && len(x) >= 4 {
		return roughBits - int(aboutFarthestAsm(&x[0], &y[0], len(x), slope, level)&roughBits)
	}
	var top uint64
	for k := range x {
		distance := y[k] - level - float64(slope*x[k])
		top = max(top, math.Float64bits(distance)&(math.MaxInt64&^roughBits)|uint64(roughBits-k))
	}
	return roughBits - int(top&roughBits)
}

// Records lists the points whose height above a line of some slope comes within margin of all that were met before
// them, going forwards or backwards. dst needs room for all. Heights must be finite.
func Records(dst []int32, x, y []float64, slope, margin float64, backwards bool) []int32 {
	dst, y = dst[:len(x)], y[:len(x)]
	if tier != Portable && len(x) > 0 && len(x)%4 == 0 {
		if backwards {
			return dst[:recordsBackAsm(&dst[0], &x[0], &y[0], len(x), slope, margin)]
		}
		return dst[:recordsAsm(&dst[0], &x[0], &y[0], len(x), slope, margin)]
	}
	n, i, step, best := 0, 0, 1, math.Inf(-1)
	if backwards {
		i, step = len(x)-1, -1
	}
	for ; uint(i) < uint(len(x)); i += step {
		if h := y[i] - float64(slope*x[i]); h+margin >= best {
			dst[n], n, best = int32(i), n+1, max(best, h)
		}
	}
	return dst[:n]
}
