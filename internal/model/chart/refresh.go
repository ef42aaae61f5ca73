package chart

import (
	"math"
	"math/bits"
)

// Basis is the question and the snapshot of an answer.
type Basis struct {
	Snapshot   string
	Start, End int64
	Method     Method
	Points     int
	GapNanos   int64
	Step       uint64 // zero unless the answer is on the grid
}

// Held is what a client says it holds of an earlier answer.
type Held struct {
	Basis
	Lines []HeldLine
}

// HeldLine stands for one line of that answer.
type HeldLine struct {
	Key       uint64 // its Line.Key
	RawPoints bool   // it has all the raw points of its range
	// Marks are the times of some of its points, ascending, from the first to the last.
	Marks []int64
}

// Patch makes a Line the difference from a held one. The new line is the Line's own points, then the held points
// after those up to Until, and then T and V. Its gaps are the held ones from its first point up to Until, and then the Line's.
type Patch struct {
	Of    int // an index in Held.Lines
	Until int64
	T     []int64
	V     []float64
}

// AlignColumns returns the range that ends with the column of the last time before end, where all m4 columns are
// equally wide and begin at multiples of that width. It is no shorter than [start, end), and false if there is none.
func AlignColumns(start, end int64, points int) (alignedStart, alignedEnd int64, ok bool) {
	width := (uint64(end-start)-1)/uint64(points) + 1
	if width > math.MaxInt64 {
		return 0, 0, false
	}
	w := int64(width)
	alignedEnd = end - end%w
	if end%w > 0 {
		alignedEnd += w
	}
	hi, length := bits.Mul64(width, uint64(points))
	alignedStart = alignedEnd - int64(length)
	return alignedStart, alignedEnd, alignedEnd >= end && hi == 0 && alignedStart < alignedEnd
}
