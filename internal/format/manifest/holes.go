package manifest

import (
	"iter"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
)

//go:generate go tool msgp -file holes.go -o holes_gen.go -io=false -tests=false
//msgp:vartuple Hole

// Hole is a span of time in which the points of a series in one file have been deleted.
type Hole struct {
	File        cluster.FileID
	First, Last int64 // inclusive
	// Mask, if not empty, has a bit for each point of the run, which is set if the hole leaves that point. The hole then spans
	// the run, and is its only one. Only a query's plan has such holes.
	Mask string
}

// MaskOf packs the bits of a Hole's Mask.
func MaskOf(left []bool) string {
	bits := make([]byte, (len(left)+7)/8)
	for rank, set := range left {
		if set {
			bits[rank/8] |= 1 << (rank % 8)
		}
	}
	return string(bits)
}

// Leaves reports whether the Mask leaves the run's point of some rank.
func (h *Hole) Leaves(rank int) bool { return rank/8 < len(h.Mask) && h.Mask[rank/8]>>(rank%8)&1 != 0 }

// Holes are those of one series. The holes of a file are together, in time order, and do not overlap.
type Holes []Hole

// In returns the holes of one file.
func (h Holes) In(file cluster.FileID) Holes {
	from := slices.IndexFunc(h, func(hole Hole) bool { return hole.File == file })
	if from < 0 {
		return nil
	}
	to := from + 1
	for to < len(h) && h[to].File == file {
		to++
	}
	return h[from:to]
}

// Masked reports whether the holes of one file are one with a Mask.
func (h Holes) Masked() bool { return len(h) == 1 && h[0].Mask != "" }

// Around yields the first and last time of each stretch of [first, last] that the holes of one file leave. It heeds no Mask.
func (h Holes) Around(first, last int64) iter.Seq2[int64, int64] {
	return func(yield func(int64, int64) bool) {
		for _, hole := range h {
			if hole.Last < first || hole.First > last {
				continue
			}
			if hole.First > first && !yield(first, hole.First-1) || hole.Last >= last {
				return
			}
			first = hole.Last + 1
		}
		if first <= last {
			yield(first, last)
		}
	}
}

// Cover reports whether the holes of one file leave nothing of [first, last].
func (h Holes) Cover(first, last int64) bool {
	for range h.Around(first, last) {
		return false
	}
	return true
}
