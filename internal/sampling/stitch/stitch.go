// Package stitch makes one exact chart from a series that is cut into pieces on different nodes.
//
// It is the protocol alone, with no I/O. A Job at the gateway asks questions in rounds, and a Worker
// beside the points answers them. Workers remember nothing, and an answer depends only on the question
// and the piece's points, so any copy may be asked, at any time, any number of times.
//
// docs/internals/exactness.md argues why the result equals sampling the raw points in one place.
package stitch

import (
	"math"

	"github.com/shardline/shardline/internal/format/compact"
	"github.com/shardline/shardline/internal/model/chart"
)

// Spec is what all series of a request share.
type Spec struct {
	Method     chart.Method
	Start, End int64
	Points     int
	GapNanos   int64
	MaxGaps    int    // in one series
	Step       uint64 // if not zero, the cells are the multiples of this, by either method

	Aggregation *chart.Aggregation // in place of a Method
}

// Last returns the last time that the request is about. No end can lie past the last nanosecond, so raw points
// and listings with an open end include it.
func (s *Spec) Last() int64 {
	if s.Method == "" && s.End == math.MaxInt64 {
		return s.End
	}
	return s.End - 1
}

// Piece is all points of a series in a span of time. A series' pieces are in time order and do not
// overlap. A piece may be empty only if it is the only one, or has holes.
type Piece struct {
	First, Last int64 // inclusive
	Count       int64
	Exact       bool  // if not, Count is an upper bound
	Excess      int64 // how many of Count probably lie outside the span; only a hint
	Holes       bool  // some of its points may have been deleted; it is then not Exact
}

// Job is the gateway's side of some work on one series.
type Job interface {
	// Ask adds the next round's steps. A Job that adds none is done.
	// Every step must be accepted before the next call.
	Ask(r *Round)
	// Accept takes a Worker's answer, and keeps it.
	Accept(piece int, answer []byte) error
}

// Liner is a Job that makes a line of a chart. Its methods are those of a Chart.
type Liner interface {
	Err() error
	RawPoints() int64
	Len() int
	Packed() compact.Points
	Result(t []int64, v []float64) ([]int64, []float64)
}

// GapFinder is a Job that finds a line's gaps.
type GapFinder interface {
	// Gaps returns them once the Job is done. It returns false if there are more than Spec.MaxGaps.
	Gaps() ([]chart.Gap, bool)
}

// Step is a question for whoever holds a piece.
type Step struct {
	Piece    int
	Work     int  // in units of roughly 50 ns
	Stored   bool // it is about the Stored segments, in place of a piece, and goes to Worker.AnswerStored
	Bytes    int  // about the most that the answer will take; only a hint
	Question []byte

	// A step may be about only a span of its piece, and for a Job that knows that span by a number of its own.
	Span   *Piece
	For    Job
	Number int
}

// Accept gives an answer to the Job that asked.
func (s *Step) Accept(asker Job, answer []byte) error {
	if s.For != nil {
		return s.For.Accept(s.Number, answer)
	}
	return asker.Accept(s.Piece, answer)
}

// Round collects steps. Its zero value is ready.
type Round struct {
	Steps []Step
	buf   []byte
}

// The first byte of a question.
const (
	opChart       byte = iota // sample the piece as if it were the series
	opRaw                     // send a run of raw points
	opCount                   // count the points
	opSurvey                  // sum the first two buckets
	opWalk                    // pick from each bucket
	opGaps                    // find the gaps
	opFront                   // sample the start of the series, for a refresh
	_                         // no longer asked
	opSketch                  // survey, and walk as far as that needs no other piece
	opHulls                   // survey, and send each bucket's hull
	opShortSketch             // survey, walk as far as that needs no later piece, and send the tail
	opFirstSketch             // likewise, for a first piece that counts itself
)

// begin returns the start of a question, to be extended and passed to add.
func (r *Round) begin(op byte) []byte {
	const least, block = 512, 16 << 10
	if cap(r.buf) < least {
		r.buf = make([]byte, 0, min(block, 4*least+32*len(r.Steps)))
	}
	return append(r.buf, op)
}

// add adds a step whose answer should have about so many points.
func (r *Round) add(piece, work, points int, question []byte) {
	const leastWork, leastBytes = 40, 80
	r.Steps = append(r.Steps, Step{
		Piece: piece, Work: leastWork + work, Bytes: leastBytes + points*PointBytes, Question: question[:len(question):len(question)],
	})
	r.buf = question[len(question):]
}

// rawWork is the Work of copying n points.
func rawWork(n int64) int { return int(n / 16) }
