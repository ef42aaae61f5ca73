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
	if isWide(len(x)) {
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

// isWide reports whether a loop over n numbers, which takes them four at a time, has vector instructions.
func isWide(n int) bool { return tier != Portable && n > 0 && n%4 == 0 }

// Elapsed fills dst with how long after origin each of some rising times is. That is under 2^63.
func Elapsed(dst []float64, t []int64, origin int64) {
	done := 0
	if n := len(t) &^ 3; isWide(n) && t[0] >= origin && t[n-1]-origin < 1<<52 {
		elapsedAsm(&dst[:n][0], &t[0], n, origin)
		done = n
	}
	for i := done; i < len(t); i++ {
		dst[i] = float64(t[i] - origin)
	}
}

// Range is the least and the greatest of some numbers.
type Range struct{ Low, High float64 }

var noRange = Range{math.Inf(1), math.Inf(-1)}

func (r Range) with(x float64) Range { return Range{min(r.Low, x), max(r.High, x)} }

// Heights returns how high one or more points are above the lines of two slopes through the origin. That must be finite.
func Heights(x, y []float64, slopeA, slopeB float64) (a, b Range) {
	y = y[:len(x)]
	if isWide(len(x)) {
		a.Low, a.High, b.Low, b.High = heightsAsm(&x[0], &y[0], len(x), slopeA, slopeB)
		return a, b
	}
	a, b = noRange, noRange
	for i := range x {
		a, b = a.with(y[i]-float64(slopeA*x[i])), b.with(y[i]-float64(slopeB*x[i]))
	}
	return a, b
}

// Tally returns the sums of one or more points, and which lie about lowest and highest beside a line of some slope.
func Tally(x, y []float64, slope float64) (sumX, sumY float64, low, high int) {
	var keys Range
	y = y[:len(x)]
	if isWide(len(x)) {
		sumX, sumY, keys.Low, keys.High = tallyAsm(&x[0], &y[0], len(x), slope)
	} else {
		var xs, ys lanes
		keys = noRange
		for i := range x {
			xs[i%4], ys[i%4] = xs[i%4]+x[i], ys[i%4]+y[i]
			height := y[i] - y[0] - float64(slope*(x[i]-x[0]))
			keys = keys.with(math.Float64frombits(math.Float64bits(height)&^roughBits | uint64(roughBits-i)))
		}
		sumX, sumY = xs.sum(), ys.sum()
	}
	return sumX, sumY, int(^math.Float64bits(keys.Low) & roughBits), int(^math.Float64bits(keys.High) & roughBits)
}

// lanes is four partial sums.
type lanes [4]float64

func (l *lanes) sum() float64 { return (l[0] + l[2]) + (l[1] + l[3]) }

// Shift fills dst with v*scale - base for one or more values, and returns their sum and range. dst may be v.
func Shift(dst, v []float64, scale, base float64) (sum float64, r Range) {
	dst = dst[:len(v)]
	if isWide(len(v)) {
		sum, r.Low, r.High = shiftAsm(&dst[0], &v[0], len(v), scale, base)
		return sum, r
	}
	var sums lanes
	r = noRange
	for i := range v {
		dst[i] = float64(v[i]*scale) - base
		sums[i%4], r = sums[i%4]+dst[i], r.with(dst[i])
	}
	return sums.sum(), r
}

// Parabola stands for a running sum. After a share f of the numbers it is f*(Size + (f-1)*Bend) - Base, in units of 1/Scale.
type Parabola struct{ Base, Size, Bend, Scale float64 }

// Miss returns how far the parabola is off at worst, after any of one or more numbers.
func (p *Parabola) Miss(x []float64) (miss float64) {
	each := 1 / float64(len(x))
	if isWide(len(x)) {
		return missAsm(p, &x[0], len(x), each)
	}
	for at, before := 0, 0.0; at < len(x); at += 4 {
		var y lanes
		n := copy(y[:], x[at:])
		sums := lanes{y[0], y[1] + y[0], (y[2] + y[1]) + y[0], (y[3] + y[2]) + (y[1] + y[0])}
		for i, sum := range sums[:n] {
			f := float64(float64(at+i+1) * each)
			miss = max(miss, math.Abs(p.Base+float64((before+sum)*p.Scale)-float64(f*(p.Size+float64((f-1)*p.Bend)))))
		}
		before += sums[3]
	}
	return miss
}
