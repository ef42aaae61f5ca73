package vector

import "math"

// SkimLen is how many numbers a Coarse column has.
const SkimLen = 256

// MaxSkim is the largest bucket that is worth skimming with the instructions in use. Beyond it a pyramid is faster.
func MaxSkim() int { return [...]int{Portable: 0, AVX2: 720, AVX512: 720}[tier] }

// Coarse says how to estimate a column in float32. Number i is Offset + Step*i + Unit*Fields[i] or, if Singles, Offset
// plus the float32 that has the field's bits.
type Coarse struct {
	Fields             *[SkimLen]int32
	Offset, Step, Unit float32
	Singles            bool
}

// Counting is 0, 1, 2 and so on.
var Counting = func() (all [16 * SkimLen]float32) {
	for i := range all {
		all[i] = float32(i)
	}
	return all
}()

// Coarsen writes the numbers of one or more columns to dst, and returns their greatest magnitude.
func Coarsen(dst []float32, columns []Coarse) (largest float32) {
	dst = dst[:SkimLen*len(columns)]
	if tier != Portable {
		return coarsenAsm(&dst[0], &columns[0], len(columns))
	}
	for k, c := range columns {
		for i, field := range c.Fields {
			x := c.Offset + c.Step*float32(i) + c.Unit*float32(field)
			if c.Singles {
				x = c.Offset + math.Float32frombits(uint32(field))
			}
			dst[k*SkimLen+i], largest = x, max(largest, x, -x)
		}
	}
	return largest
}

// Skim is LTTB over estimates of the points. docs/internals/error-bound.md says how good they must be.
type Skim struct {
	// X and Y hold the buckets, which are later than the anchor. It is quickest if X begins where Counting does.
	X, Y []float32
	// Edges bound the buckets, counting from Base for X[0]. The last bucket is only looked ahead to.
	Edges            []int
	Base             int
	AnchorX, AnchorY float32
	// SizeX and SizeY are between 2^-40 and 2^60, and bound the magnitudes, the anchor's too. No estimate is off by over
	// twelve roundings at that size.
	SizeX, SizeY float32
	// Places is a power of two, at most 2*MaxBucket, and no bucket has more points.
	Places uint32
}

// Run is as for Walk.
func (s *Skim) Run(picks []int32) int {
	n := len(s.Edges) - 2
	_, _, _ = picks[n-1], s.X[s.Edges[0]-s.Base], s.Y[:len(s.X)][s.Edges[n+1]-s.Base-1]
	keep := 1 - float32(s.Places)*0x1p-22 - 0x1p-21
	if tier != Portable {
		return skimAsm(s, &picks[0], n, keep)
	}
	return s.runGo(picks[:n], keep)
}

func (s *Skim) runGo(picks []int32, keep float32) int {
	anchorX, anchorY, mask := s.AnchorX, s.AnchorY, s.Places-1
	for k := range picks {
		i, j, end := s.Edges[k]-s.Base, s.Edges[k+1]-s.Base, s.Edges[k+2]-s.Base
		run, rise := mean32(s.X[j:end])-anchorX, mean32(s.Y[j:end])-anchorY
		shift := rise*anchorX - run*anchorY
		var top, second uint32
		for at := i; at < j; at++ {
			key := math.Float32bits(shift-rise*s.X[at]+run*s.Y[at])&(math.MaxInt32&^mask) | (mask - uint32(at-i))
			top, second = max(top, key), max(second, min(top, key))
		}
		area, doubt := math.Float32frombits(top), float32(end-j+720)*0x3p-28
		margin := doubt * (s.SizeX*(max(rise, -rise)+area/run) + run*s.SizeY)
		if !(64*doubt*s.SizeX < run && math.Float32frombits(second) < area*keep-margin) {
			return k
		}
		pick := i + int(mask-top&mask)
		picks[k], anchorX, anchorY = int32(pick), s.X[pick], s.Y[pick]
	}
	return len(picks)
}

func mean32(x []float32) float32 {
	var sum float64
	for _, y := range x {
		sum += float64(y)
	}
	return float32(sum / float64(len(x)))
}

// Corners writes four indexes in y for each bucket between the edges, which count from base for y[0]: those of its first
// number, its first lowest and first highest in their order, and its last. No bucket is empty.
func Corners(dst []int32, y []float32, edges []int, base int) {
	n := len(edges) - 1
	_, _, _ = dst[4*n-1], y[edges[0]-base], y[edges[n]-base-1]
	if tier != Portable {
		cornersAsm(&dst[0], &y[0], &edges[0], n, base)
		return
	}
	for k := range n {
		i, j := edges[k]-base, edges[k+1]-base
		low, high := i, i
		for at := i; at < j; at++ {
			if y[at] < y[low] {
				low = at
			}
			if y[at] > y[high] {
				high = at
			}
		}
		copy(dst[4*k:], []int32{int32(i), int32(min(low, high)), int32(max(low, high)), int32(j - 1)})
	}
}
