package vector

import "math"

// GuessStep is how many points Guesses may load at a time.
const GuessStep = 16

// Guess is one bucket of Guesses.
type Guess struct {
	// T and V hold from one to MaxBucket points in time order, of which [From, To) are inside the bucket. Both have the
	// capacity for GuessStep more.
	T        []int64
	V        []float64
	From, To int
	// The next bucket has N points. These are the sums of their offsets from the origin, with values scaled.
	N, SumT, SumV float64

	// Run sets the rest: the sums of the offsets from the anchor, which point has the largest area, and the
	// two largest areas, each to 40 bits. Second is zero if there is only one point.
	Run, Rise   float64
	Pick        int
	Top, Second float64
}

// Guesses is LTTB in floating point, over some points of each bucket. It proves nothing: each pick depends on the one
// before, so the chain is kept as short as can be, and the caller checks all its links at once afterwards.
// No two times may differ by 2^63 or more.
type Guesses struct {
	OriginT, AnchorT int64
	OriginV, AnchorV float64 // scaled
}

// Run returns how many picks it made. It stops at the first that is outside its bucket.
func (g *Guesses) Run(buckets []Guess) int {
	if len(buckets) > 0 && (tier == AVX512 || tier == AVX2 && g.suitsAVX2(buckets)) {
		return guessAsm(g, &buckets[0], len(buckets))
	}
	anchorT, anchorV := g.AnchorT, g.AnchorV
	for k := range buckets {
		b := &buckets[k]
		// The conversions keep processors from differing, as a writer decides by what these picks cost.
		run, rise := b.SumT-float64(b.N*float64(anchorT-g.OriginT)), b.SumV-float64(b.N*(anchorV-g.OriginV))
		var top, second uint64
		for i, v := range b.V[:len(b.T)] {
			area := float64(run*(float64(v*Scale)-anchorV)) - float64(rise*float64(b.T[i]-anchorT))
			key := math.Float64bits(area)&(math.MaxInt64&^placeMask) | uint64(placeMask-i)
			top, second = max(top, key), max(second, min(top, key))
		}
		b.Run, b.Rise, b.Pick = run, rise, placeMask-int(top&placeMask)
		b.Top, b.Second = math.Float64frombits(top), math.Float64frombits(second)
		if b.Pick < b.From || b.Pick >= b.To {
			return k
		}
		anchorT, anchorV = b.T[b.Pick], b.V[b.Pick]*Scale
	}
	return len(buckets)
}

func (g *Guesses) suitsAVX2(buckets []Guess) bool {
	first, last := min(g.OriginT, g.AnchorT), max(g.OriginT, g.AnchorT)
	for k := range buckets {
		t := buckets[k].T
		first, last = min(first, t[0]), max(last, t[len(t)-1])
	}
	return last-first < longestAVX2
}
