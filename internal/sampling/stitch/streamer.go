package stitch

import (
	"slices"

	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/sample"
)

// Stream gives the points of a piece in time order, a block at a time.
type Stream interface {
	// Next returns the following ones, which last until the next call. It returns none only at the end, or after a failure.
	Next() (t []int64, v []float64)
}

// Flowing is a piece whose points are stored nowhere, and can only be worked out in order.
type Flowing struct {
	// Open starts one of two streams, 0 or 1, at the piece's first point.
	Open func(which int) Stream
	// Count and Last are those of its Piece, from a Census. M4 and a Census do not need them.
	Count int
	Last  int64
}

// Streamer answers a Chart's and a Census's questions about a Flowing piece, in memory that does not grow with its points.
// Its zero value is ready, and reuse avoids allocation.
type Streamer struct {
	Worker      // its Part has some points that are at hand
	piece       Flowing
	main, ahead feed
}

// Answer appends the answer to a Step's question. It is arbitrary if a stream has failed.
func (s *Streamer) Answer(dst []byte, spec *Spec, piece Flowing, question []byte) ([]byte, error) {
	s.spec, s.piece = spec, piece
	r := read(question)
	switch op := byte(r.int()); {
	case op == opGaps:
		dst = s.census(dst, r.int())
	case op == opRaw && r.int() == 0:
		dst = s.allPoints(dst, r.int())
	case op == opSurvey:
		dst = s.survey(dst, s.bucketsOf(r.place()), r.flag())
	case op == opWalk:
		dst = s.walkFromStarts(dst, r)
	case op != opChart || shape(r.int()) != whole:
		r.Fail()
	case spec.Method == chart.M4:
		dst = s.columns(dst)
	case piece.Count <= spec.Points:
		dst = s.allPoints(dst, piece.Count)
	default:
		s.walk = walkScratch{marks: s.walk.marks[:0]}
		s.walkFrom(s.bucketsOf(place{first: true, last: true, total: int64(piece.Count)}), entry{kind: startFirst})
		s.setColumns()
		dst = spec.appendLine(appendInts(dst, piece.Count), s.times, s.values)
	}
	s.piece, s.main.stream, s.ahead.stream = Flowing{}, nil, nil
	return dst, r.end()
}

func (s *Streamer) allPoints(dst []byte, most int) []byte {
	s.main.open(&s.piece, 0)
	s.main.fill(0, most)
	n := min(most, len(s.main.t))
	return s.spec.appendLine(appendInts(dst, s.piece.Count), s.main.t[:n], s.main.v[:n])
}

// columns gives the final answer by M4.
func (s *Streamer) columns(dst []byte) []byte {
	g, stream, count := timeGrid(s.spec), s.piece.Open(0), 0
	var column [4]sample.Point // its first, lowest, highest and last point
	end := s.spec.Start
	s.picks = s.picks[:0]
	for t, v := stream.Next(); len(t) > 0; t, v = stream.Next() {
		for len(t) > 0 {
			if first := (sample.Point{T: t[0], V: v[0]}); first.T >= end {
				s.closeColumn(column, count)
				column, end = [4]sample.Point{first, first, first}, s.spec.cellStart(g, g.cell(s.spec.clamp(first.T))+1)
			}
			n, _ := slices.BinarySearch(t[1:], end)
			n++
			low, high := vector.Extremes(v[:n])
			if v[low] < column[1].V {
				column[1] = sample.Point{T: t[low], V: v[low]}
			}
			if v[high] > column[2].V {
				column[2] = sample.Point{T: t[high], V: v[high]}
			}
			column[3] = sample.Point{T: t[n-1], V: v[n-1]}
			t, v, count = t[n:], v[n:], count+n
		}
	}
	s.closeColumn(column, count)
	s.setColumns()
	return s.spec.appendLine(appendInts(dst, count), s.times, s.values)
}

func (s *Streamer) closeColumn(column [4]sample.Point, pointsSoFar int) {
	if column[1].T > column[2].T {
		column[1], column[2] = column[2], column[1]
	}
	for i, p := range column {
		if pointsSoFar > 0 && (i == 0 || p.T != column[i-1].T) {
			s.picks = append(s.picks, p)
		}
	}
}

// census answers with the number of points, and then as Worker.gaps does.
func (s *Streamer) census(dst []byte, limit int) []byte {
	var first, last sample.Point
	stream, count, found, longest := s.piece.Open(0), 0, 0, uint64(s.spec.GapNanos)
	s.picks = s.picks[:0]
	for t, v := stream.Next(); len(t) > 0; t, v = stream.Next() {
		if count == 0 {
			first = sample.Point{T: t[0], V: v[0]}
			last = first
		}
		for i := 0; longest > 0 && i < len(t) && uint64(t[len(t)-1]-last.T) > longest; i++ {
			next := sample.Point{T: t[i], V: v[i]}
			if uint64(next.T-last.T) > longest {
				if found++; found <= limit {
					s.picks = append(s.picks, last, next)
				}
			}
			last = next
		}
		count, last = count+len(t), sample.Point{T: t[len(t)-1], V: v[len(v)-1]}
	}
	if dst = appendInts(dst, count, found); count == 0 {
		return appendInts(dst, 0, 0)
	}
	if found > limit {
		s.picks = s.picks[:0]
	}
	return appendPoints(appendInts(appendPoints(appendInts(dst, 2), first, last), len(s.picks)), s.picks...)
}

// Census is the Job of counting the points of Flowing pieces. It also finds their gaps, if the Spec asks for those.
type Census struct {
	gaps *Gaps
	// Pieces are Exact once it is done, and reach from their first to their last point.
	Pieces []Piece
}

// NewCensus returns the Job for so many pieces.
func NewCensus(spec *Spec, pieces int) *Census {
	all := make([]Piece, pieces)
	return &Census{NewGaps(spec, all), all}
}

// Ask implements Job.
func (c *Census) Ask(r *Round) { c.gaps.Ask(r) }

// Accept implements Job.
func (c *Census) Accept(piece int, answer []byte) error {
	r := read(answer)
	count := r.int64()
	if err := c.gaps.Accept(piece, r.Rest); err != nil {
		return err
	}
	if ends := c.gaps.pieces[piece].ends; ends.Len() == 2 {
		c.Pieces[piece] = Piece{First: ends.Time(0), Last: ends.Time(1), Count: count, Exact: true}
	}
	return nil
}

// Gaps implements GapFinder.
func (c *Census) Gaps() ([]chart.Gap, bool) { return c.gaps.Gaps() }

// ReadsAll reports whether a Streamer will probably go through all of the piece, and not just a few buckets.
func (s *Step) ReadsAll() bool {
	r := read(s.Question)
	if op := byte(r.int()); op != opWalk {
		return op != opSurvey
	}
	var sum sample.Rounded
	r.place()
	r.sum(&sum)
	r.sum(&sum)
	return r.int() == 0 // there is no walk that it could meet
}
