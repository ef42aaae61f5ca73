package vector

import (
	"encoding/binary"
	"math"
)

const (
	// GuessStep is how many points Guesses may load at a time.
	GuessStep = 16
	// SlopeRanges is how many ranges of slopes Guesses holds, and GuessRanges is the most that it checks for one bucket.
	SlopeRanges, GuessRanges = 64, 8

	// Epsilon covers eight roundings.
	Epsilon = 0x1p-50
	// Tiny covers every underflow, even one in a slope that is then multiplied by 2^64 ns.
	Tiny = 0x1p-1000
)

// List is points in time order. Both slices have the capacity for GuessStep more.
type List struct {
	T []int64
	V []float64
}

// Guess is one bucket of Guesses.
type Guess struct {
	// Its points are [First, End) of a list, of which [From, To) are inside the bucket. They are one to MaxBucket.
	List, First, From, To, End int
	// They hold the pick for the slopes that are in all of so many ranges, from this one on.
	Range, Ranges int

	// The bucket has N points. These are the sums of their offsets from an origin, with values scaled. The bounds on their
	// errors also allow Epsilon of twice their size, and ErrV allows Tiny.
	OriginT                            int64
	OriginV, N, SumT, SumV, ErrT, ErrV float64

	// Run sets the rest. Pick is the index in the list of the point with the largest area, and PickT and PickV are that point.
	Pick  int
	PickT int64
	PickV float64
	// Run and Rise are the sums of the next bucket's offsets from the anchor, and Slope and Doubt are SlopeOf those.
	Run, Rise, Slope, Doubt float64
	// Serves says that the ranges surely hold that slope. Leads says that lemma 1 puts the pick beyond all the other points.
	Serves, Leads bool
}

// Guesses is LTTB in floating point, over some points of each bucket. No two times may differ by 2^63 or more.
type Guesses struct {
	AnchorT int64
	AnchorV float64 // scaled
	Lists   [3]List
	// Slopes has the least and the greatest of each range, as the top 16 bits of a float32 each, unscaled. They go round, so
	// the first GuessRanges come again at the end.
	Slopes [4 * (SlopeRanges + GuessRanges)]byte
}

// SlopeOf returns rise/run and its doubt, where those are the summed offsets of n points from the anchor, and are off
// by at most riseErr and runErr. The conversions keep processors from differing, as a writer decides by what picks cost.
func SlopeOf(n, run, runErr, rise, riseErr float64) (slope, doubt float64) {
	least := run - runErr
	if !(least+least >= n) { // the mean may not follow the anchor, so only exact arithmetic will do
		return 0, math.Inf(1)
	}
	slope = rise / run
	size := math.Abs(slope)
	return slope, float64((riseErr+float64(size*runErr))*(1.001/least)) + float64(size*Epsilon)
}

// LineFrom returns the sums of the bucket's offsets from an anchor, and the SlopeOf those.
func (b *Guess) LineFrom(anchorT int64, anchorV float64) (run, rise, slope, doubt float64) {
	run, rise = b.SumT-float64(b.N*float64(anchorT-b.OriginT)), b.SumV-float64(b.N*(anchorV-b.OriginV))
	slope, doubt = SlopeOf(b.N, run, b.ErrT+float64(math.Abs(run)*Epsilon), rise, b.ErrV+float64(math.Abs(rise)*Epsilon))
	return run, rise, slope, doubt
}

// Run guesses the pick of each bucket but the last, which is only looked ahead to. It stops after the first that is
// outside its bucket, and returns how many it guessed.
func (g *Guesses) Run(buckets []Guess) int {
	if n := len(buckets) - 1; n > 0 && tier != Portable {
		return guessAsm(g, &buckets[0], n)
	}
	anchorT, anchorV := g.AnchorT, g.AnchorV
	for k := range len(buckets) - 1 {
		b, next := &buckets[k], &buckets[k+1]
		t, v := g.Lists[b.List].T[b.First:b.End], g.Lists[b.List].V[b.First:b.End]
		run, rise, slope, doubt := next.LineFrom(anchorT, anchorV)
		var top, second uint64
		for i := range t {
			area := float64(run*(float64(v[i]*Scale)-anchorV)) - float64(rise*float64(t[i]-anchorT))
			key := math.Float64bits(area)&(math.MaxInt64&^placeMask) | uint64(placeMask-i)
			top, second = max(top, key), max(second, min(top, key))
		}
		pick := placeMask - int(top&placeMask)
		b.Run, b.Rise, b.Pick, b.PickT, b.PickV = run, rise, b.First+pick, t[pick], v[pick]
		b.Slope, b.Doubt, b.Serves, b.Leads = slope, doubt, false, false
		if b.Doubt <= math.MaxFloat64 {
			slop := float64(b.Doubt*float64(max(t[len(t)-1]-anchorT, anchorT-t[0])|1)) + Tiny
			b.Serves, b.Leads = g.serves(b), float64(math.Float64frombits(top)*(1-0x1p-39))-math.Float64frombits(second) > 2.001*run*slop
		}
		if b.Pick < b.From || b.Pick >= b.To {
			return k + 1
		}
		anchorT, anchorV = b.PickT, b.PickV*Scale
	}
	return max(len(buckets)-1, 0)
}

// serves widens the doubt by more than the rounding to float32 can take away.
func (g *Guesses) serves(b *Guess) bool {
	wide := float64((math.Abs(b.Slope)+b.Doubt)*0x1p-22) + b.Doubt + 0x1p-125*Scale
	low, high := float32((b.Slope-wide)*(1/Scale)), float32((b.Slope+wide)*(1/Scale))
	for k := range min(b.Ranges, GuessRanges) {
		s := binary.LittleEndian.Uint32(g.Slopes[4*(b.Range+k):])
		if !(math.Float32frombits(s<<16) <= low && high <= math.Float32frombits(s&^math.MaxUint16)) {
			return false
		}
	}
	return b.Ranges <= GuessRanges
}
