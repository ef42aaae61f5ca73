package vector

// Tier is a set of instructions.
type Tier int

// The tiers, slowest first.
const (
	Portable Tier = iota
	AVX2
	AVX512
)

var tier = bestTier()

// Limit keeps the package to instructions no higher than t, and returns the tier now in use. It is for
// tests and benchmarks, and must not run beside other calls.
func Limit(t Tier) Tier {
	tier = min(t, bestTier())
	return tier
}

func padded(n int) int { return (n + Lanes - 1) &^ (Lanes - 1) }

// Unpack fills dst from the fields at the start of src, which has Overread more bytes after them.
func Unpack(dst []int64, src []byte, p *Packing) {
	_, _ = dst[:padded(len(dst))], src[p.Size(len(dst))+Overread-1]
	if tier == Portable || len(dst) == 0 {
		unpackGo(dst, src, p)
		return
	}
	unpackAsm(dst, src, p)
}

// Decimals replaces each integer k in Bits(v), below 2^51 in magnitude, by the float64 nearest k/10^digits.
func Decimals(v []float64, digits int) {
	_ = v[:padded(len(v))]
	if tier == Portable || len(v) == 0 {
		decimalsGo(v, digits)
		return
	}
	decimalsAsm(v, digits)
}

// Moments returns the sum of the times modulo 2^64, and the sums of the scaled values and of their
// magnitudes, added in any order.
func Moments(t []int64, v []float64) (sumT int64, sumV, sumAbs float64) {
	if tier == Portable || len(t) == 0 {
		return momentsGo(t, v)
	}
	return momentsAsm(t, v[:len(t)])
}

// Extremes returns the indexes of the first lowest and first highest of one or more values.
func Extremes(v []float64) (low, high int) {
	if tier == Portable || len(v) < 4 {
		return extremesGo(v)
	}
	return extremesAsm(v)
}

// Find returns the greatest distance of one or more points from l, and marks those with a distance of at
// least top*Keep - margin. No time is farther than reach from l.T.
func (f *Farthest) Find(t []int64, v []float64, l *Line, reach, margin float64) (top float64) {
	_ = f.Dist[len(t)-1]
	if tier == Portable || reach >= 0x1p51 { // the limit of AVX2's conversion to float64
		return f.findGo(t, v, l, margin)
	}
	return f.findAsm(t, v[:len(t)], l, margin)
}
