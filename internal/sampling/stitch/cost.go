package stitch

import (
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/levels"
)

// stepBytes is about what it takes to name a step's piece, and to frame its answer.
const stepBytes = 20

// guessBytes is how much a series may send and receive in its walks before it stops guessing.
func guessBytes(points, pieces int) int { return 5*PointBytes*points/2 + 400*pieces }

// Bytes returns the memory that a series' chart holds, or the bytes that it moves, whichever is more.
// The series has at most rawPoints, in the given number of slices.
func (s *Spec) Bytes(rawPoints int64, slices int) int64 {
	points := min(rawPoints, int64(s.Points))
	switch {
	case s.Method == chart.M4:
		// A point is held twice: as it arrived, and in the answer.
		return 2*PointBytes*min(rawPoints, 4*points) + s.sliceBytes(slices, 320, planBytes)
	case slices == 1 || rawPoints == points:
		return 2*PointBytes*points + s.sliceBytes(slices, 320, planBytes)
	}
	return 4*PointBytes*points + s.sliceBytes(slices, 560, planBytes)
}

// planBytes is what a slice takes in a plan, encoded and decoded.
const planBytes = 112

// sliceBytes charges a series for its slices. A long chart on the grid has none of them sampled by itself, so there all
// but the first few are cheap.
func (s *Spec) sliceBytes(slices int, dear, cheap int64) int64 {
	const few = 32
	if slices > few && s.Step >= uint64(levels.LeastJoinedStep) {
		return dear*few + cheap*int64(slices-few)
	}
	return dear * int64(slices)
}

// GapBytes is like Bytes, for the series' gaps.
func (s *Spec) GapBytes(rawPoints int64, slices int) int64 {
	if s.GapNanos <= 0 {
		return 0
	}
	fit := uint64(s.End-s.Start) / uint64(s.GapNanos)
	bytes := 2 * PointBytes * int64(min(fit, uint64(rawPoints), uint64(s.MaxGaps)))
	if s.GapsInPicks() { // they do not travel
		return bytes
	}
	return 2*bytes + s.sliceBytes(slices, 128, 0)
}

// BytesPerPoint returns the most that one more of s.Points adds to Bytes.
func (s *Spec) BytesPerPoint() int64 {
	if s.Method == chart.M4 {
		return 8 * PointBytes
	}
	return 4 * PointBytes
}
