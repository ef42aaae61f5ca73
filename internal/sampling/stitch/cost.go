package stitch

import (
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/levels"
)

// The methods here are about the chart of one series, which has at most rawPoints in so many pieces.

// What a piece takes between nodes, without its picks.
const (
	stepBytes   = 20 // to name it, and to frame its answer
	gatherBytes = 80
	surveyBytes = 115
	walkBytes   = 165
)

// planBytes is what a piece takes in a decoded plan.
const planBytes = 64

// shown returns the most points that the chart has.
func (s *Spec) shown(rawPoints int64) int64 {
	points := min(rawPoints, int64(s.Points))
	if s.Method == chart.M4 {
		return min(rawPoints, 4*points)
	}
	return points
}

// isStitched reports whether a piece's picks may depend on other pieces.
func (s *Spec) isStitched(rawPoints int64, pieces int) bool {
	return s.Method != chart.M4 && pieces > 1 && rawPoints > int64(s.Points)
}

// Bytes returns what a series is billed. That covers RelayBytes, and HeldBytes with room for some WorkingBytes.
func (s *Spec) Bytes(rawPoints int64, pieces int) int64 {
	each := int64(2 * gatherBytes)
	if s.Method != chart.M4 { // even if it shows every point, as fewer points must not cost more
		each = surveyBytes + walkBytes + 40
	}
	return s.PointsBytes(rawPoints) + s.pieceBytes(pieces, each, planBytes)
}

// PointsBytes returns the part of Bytes that goes by the chart's points. Each is held as it arrived, and in the answer.
func (s *Spec) PointsBytes(rawPoints int64) int64 { return 2 * PointBytes * s.shown(rawPoints) }

// WholeBytes is Bytes with room for guesses, for a series whose chart is not told to do with less.
func (s *Spec) WholeBytes(rawPoints int64, pieces int) int64 {
	if !s.isStitched(rawPoints, pieces) {
		return s.Bytes(rawPoints, pieces)
	}
	return s.Bytes(rawPoints, pieces) + s.PointsBytes(rawPoints) + s.pieceBytes(pieces, 240, 48)
}

// RelayBytes returns the most that the chart moves if it makes no guesses.
func (s *Spec) RelayBytes(rawPoints int64, pieces int) int64 {
	each := int64(gatherBytes)
	if s.isStitched(rawPoints, pieces) {
		each = surveyBytes + walkBytes
	}
	return PointBytes*s.shown(rawPoints) + s.pieceBytes(pieces, each, 0)
}

// GuessBytes returns how much its walks may send and receive before it stops guessing, unless a Strategy changes that.
func (s *Spec) GuessBytes(rawPoints int64, pieces int) int64 {
	if !s.isStitched(rawPoints, pieces) {
		return 0
	}
	return int64(guessBytes(s.Points, pieces))
}

func guessBytes(points, pieces int) int { return 5*PointBytes*points/2 + 400*pieces }

// HeldBytes returns the memory of its plan and its line.
func (s *Spec) HeldBytes(rawPoints int64, pieces int) int64 {
	return PointBytes*s.shown(rawPoints) + planBytes*int64(pieces)
}

// WorkingBytes returns what it holds besides, while it is being sampled.
func (s *Spec) WorkingBytes(rawPoints int64, pieces int) int64 {
	if s.isStitched(rawPoints, pieces) { // the picks as they arrived, and those of two walks
		return 3*PointBytes*s.shown(rawPoints) + s.pieceBytes(pieces, 2700, 500)
	}
	return PointBytes*s.shown(rawPoints) + s.pieceBytes(pieces, 850, 500)
}

// IsLongGrid reports whether the chart is on a grid whose steps are so long that few pieces are sampled by themselves.
func (s *Spec) IsLongGrid() bool { return s.Step >= uint64(levels.LeastJoinedStep) }

// pieceBytes charges a series for its pieces. On a long grid all but the first few are cheap.
func (s *Spec) pieceBytes(pieces int, dear, cheap int64) int64 {
	const few = 32
	if pieces > few && s.IsLongGrid() {
		return dear*few + cheap*int64(pieces-few)
	}
	return dear * int64(pieces)
}

// GapBytes is like Bytes, for the series' gaps.
func (s *Spec) GapBytes(rawPoints int64, pieces int) int64 {
	if s.GapNanos <= 0 {
		return 0
	}
	fit := uint64(s.End-s.Start) / uint64(s.GapNanos)
	bytes := 2 * PointBytes * int64(min(fit, uint64(rawPoints), uint64(s.MaxGaps)))
	if s.GapsInPicks() { // they do not travel
		return bytes
	}
	return 2*bytes + s.pieceBytes(pieces, 128, 0)
}

// BytesPerPoint returns the most that one more of s.Points adds to Bytes.
func (s *Spec) BytesPerPoint() int64 {
	if s.Method == chart.M4 {
		return 8 * PointBytes
	}
	return 2 * PointBytes
}
