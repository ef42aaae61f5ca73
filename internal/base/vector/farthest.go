package vector

import (
	"math"
	"math/bits"
)

// Keep is the share of the greatest distance from which Find measures its margin.
const Keep = 1 - 0x1p-47

// Line passes through (T, V), with V and Slope scaled.
type Line struct {
	T        int64
	V, Slope float64
}

// Since returns t-origin after one rounding, even where an int64 cannot hold it.
func Since(t, origin int64) float64 {
	d := t - origin
	if (t^origin)&(t^d) >= 0 {
		return float64(d)
	}
	return float64(t>>32-origin>>32)*0x1p32 + float64(t&math.MaxUint32-origin&math.MaxUint32)
}

// Farthest finds the points that lie farthest from a line, measured vertically.
type Farthest struct {
	Dist        [MaxLen]float64 // each point's scaled distance
	Top         float64         // the greatest of them
	Limit       float64         // the distance from which a point counts as near the top
	Near        []int32         // those points, in any order
	First, Last int             // the least and greatest of Near

	near  [MaxLen + Lanes]int32
	lanes [Lanes]int64 // the farthest point in each lane of a vector
}

// Find measures one or more points, and sets Limit to Top*Keep - margin. No time is farther than reach
// from l.T.
func (f *Farthest) Find(t []int64, v []float64, l *Line, reach, margin float64) {
	dist, lanes := f.Dist[:len(t)], 0
	if tier == Portable || reach >= longestAVX2 || len(t) == 0 {
		f.findGo(t, v, l, margin)
	} else {
		lanes = f.findAsm(t, v[:len(t)], l, margin)
	}
	if lanes == 0 {
		f.Near = f.near[:f.listNear(dist)]
		f.First, f.Last = int(f.Near[0]), int(f.Near[len(f.Near)-1])
		return
	}
	first, last, n := len(t), 0, 0
	for ; lanes != 0; lanes &= lanes - 1 {
		i := int(f.lanes[bits.TrailingZeros(uint(lanes))%Lanes])
		f.near[n], n, first, last = int32(i), n+1, min(first, i), max(last, i)
	}
	f.Near, f.First, f.Last = f.near[:n], first, last
}

// From lists in order which of the n points last measured are not nearer than limit. It overwrites Limit
// and Near.
func (f *Farthest) From(limit float64, n int) []int32 {
	f.Limit = limit
	return f.near[:f.listNear(f.Dist[:n])]
}

// listNear lists in order the distances that are not below the limit.
func (f *Farthest) listNear(dist []float64) (n int) {
	if tier != Portable {
		return listNearAsm(f, len(dist))
	}
	for i, d := range dist {
		if !(d < f.Limit) {
			f.near[n], n = int32(i), n+1
		}
	}
	return n
}

func (f *Farthest) findGo(t []int64, v []float64, l *Line, margin float64) {
	var top uint64 // bits order as the distances do, and need no branch
	for i, x := range v[:len(t)] {
		f.Dist[i] = math.Abs(x*Scale - l.V - l.Slope*Since(t[i], l.T))
		top = max(top, math.Float64bits(f.Dist[i]))
	}
	f.Top = math.Float64frombits(top)
	f.Limit = f.Top*Keep - margin
}
