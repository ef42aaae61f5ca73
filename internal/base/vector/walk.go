package vector

import "math"

// MaxBucket is the most points that a bucket of a Walk may have.
const MaxBucket = 1024

// An area's lowest bits give way to its point's place in the bucket, counted down so that the earliest
// wins a tie. One maximum then finds both.
const placeMask = 2*MaxBucket - 1

// Walk is LTTB over decoded points, in floating point.
type Walk struct {
	// T and V hold the buckets. The anchor is earlier than all of them, and the time from it to the last,
	// multiplied by any bucket's length, is below 2^63.
	T []int64
	V []float64
	// Edges bound the buckets, counting from Base for T[0]. The last bucket is only looked ahead to.
	Edges   []int
	Base    int
	AnchorT int64
	AnchorV float64
	// Whole says that the times and values are whole numbers, so small that every area is below 2^42.
	// Nothing is then rounded, and every pick is proved.
	Whole bool
}

// Run writes each bucket's pick to picks, as an index in T, and returns how many it wrote. It stops at the
// first that it cannot prove.
func (w *Walk) Run(picks []int32) int {
	n := len(w.Edges) - 2
	_, _, _ = picks[n-1], w.T[w.Edges[0]-w.Base], w.V[:len(w.T)][w.Edges[n+1]-w.Base-1]
	if tier == Portable {
		return w.runGo(picks[:n])
	}
	return w.runAsm(picks[:n])
}

func (w *Walk) runGo(picks []int32) int {
	t, v := w.T, w.V[:len(w.T)]
	anchorT, anchorV := w.AnchorT, w.AnchorV*Scale
	for k := range picks {
		i, j, end := w.Edges[k]-w.Base, w.Edges[k+1]-w.Base, w.Edges[k+2]-w.Base
		sumT, sumV, size := momentsGo(t[j:end], v[j:end])
		n := float64(end - j)
		run, rise := float64(sumT-int64(end-j)*anchorT), sumV-n*anchorV
		var top, second uint64
		for at := i; at < j; at++ {
			area := run*(v[at]*Scale-anchorV) - rise*float64(t[at]-anchorT)
			key := math.Float64bits(area)&(math.MaxInt64&^placeMask) | uint64(placeMask-(at-i))
			top, second = max(top, key), max(second, min(top, key))
		}
		margin := (size+math.Abs(anchorV))*n*float64(t[j-1]-anchorT)*0x1p-47 + 0x1p-1000
		if !w.Whole && j-i > 1 && math.Float64frombits(second) >= math.Float64frombits(top)*(1-0x1p-39)-margin {
			return k
		}
		pick := i + placeMask - int(top&placeMask)
		picks[k], anchorT, anchorV = int32(pick), t[pick], v[pick]*Scale
	}
	return len(picks)
}
