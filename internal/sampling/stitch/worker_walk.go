package stitch

import (
	"encoding/binary"

	"github.com/shardline/shardline/internal/format/compact"
	"github.com/shardline/shardline/internal/sampling/sample"
)

// The ways in which a walk can start. A walk yields a pick for each bucket that the piece touches.
const (
	startFirst  = iota // the piece holds the series' first point
	startAnchor        // from an anchor
	startRival         // from an anchor, and the best point that earlier pieces have in the first bucket
	startHigh          // guess that the first bucket's pick is the piece's highest point in it
	startLow
)

// nextMark returns the next bucket after k at which walks are compared. A walk that meets another has
// the same picks from there on, and stops. Marks thin out, so that naming a walk takes few bytes.
func nextMark(k int) int { return k + max(1, k/2) }

// appendMarks appends the times by which a Worker knows a walk.
func appendMarks(dst []byte, picks []int64) []byte {
	for k := 0; k < len(picks)-1; k = nextMark(k) {
		dst = appendTime(dst, picks[k])
	}
	return dst
}

type walkScratch struct {
	rest  sample.Rounded // later pieces' share of the piece's last bucket
	next  sample.Rounded // the bucket after that; empty at the end of the series
	after sample.Rounded
	marks []byte // of each known walk in turn
	known int
	doubt bool // a rounded sum has left a pick open
}

// walkFromStarts reads a question of Chart.askWalks. For each start it answers with the number of the
// known walk that it met, counting from one, and its picks up to there. A walk that met none becomes known.
// The answer ends in 1 if the sums were too rough to decide a pick, and else in 0.
func (w *Worker) walkFromStarts(dst []byte, r *reader) ([]byte, error) {
	s := &w.walk
	at, pass := r.place(), sample.Walk
	r.sum(&s.rest)
	r.sum(&s.next)
	s.known, s.doubt = r.int(), false
	s.marks = append(s.marks[:0], r.Take(r.int())...)
	if s.known > 0 {
		pass = sample.Rewalk
	}
	b, err := w.buckets(at, pass)
	if err != nil {
		return dst, err
	}
	w.findEdges(&b)
	marksEach := 0
	for k := 0; k < len(w.edges)-2; k = nextMark(k) {
		marksEach++
	}
	if r.Bad || s.known > maxKnown || len(s.marks) != 8*marksEach*s.known || (s.next.Count() == 0) != (b.to < w.Part.Len()) {
		return dst, errMalformed
	}
	for len(r.Rest) > 0 {
		w.pickFirst(r)
		met := w.pickUntilMet(marksEach)
		w.setColumns()
		dst = compact.AppendPoints(appendInts(dst, met), w.spec.origin(), w.times, w.values)
		if met == 0 {
			s.marks = appendMarks(s.marks, w.times)
			s.known++
		}
	}
	return appendFlag(dst, s.doubt), nil
}

// pickFirst sets w.picks to the first bucket's pick.
func (w *Worker) pickFirst(r *reader) {
	switch kind := r.int(); kind {
	case startFirst:
		w.picks = append(w.picks[:0], w.Part.At(0))
	case startHigh, startLow:
		w.picks = append(w.picks[:0], w.Part.Peak(w.edges[0], w.edges[1], kind == startHigh))
	default:
		anchor := r.point()
		w.picks = w.picks[:0]
		if kind == startRival {
			w.contest(anchor, r.point())
		} else {
			w.extend(anchor, 1)
		}
	}
}

// contest sets w.picks to the first bucket's pick, given the best point that earlier pieces have in it.
func (w *Worker) contest(anchor, rival sample.Point) {
	if len(w.edges) > 3 { // the piece holds all of the next bucket
		pick, ok := w.Part.Contest(w.edges[:3], anchor, rival)
		if ok {
			w.picks = append(w.picks, pick)
			return
		}
	}
	w.pick(anchor, 1)
	larger, sure := w.walk.after.Larger(w.picks[0], rival, anchor)
	w.walk.doubt = w.walk.doubt || !sure
	if !larger {
		w.picks[0] = rival
	}
}

// pickUntilMet goes on from the first pick, and returns the number of the known walk that it met, or zero.
func (w *Worker) pickUntilMet(marksEach int) int {
	s := &w.walk
	for mark, k := 0, 0; mark < marksEach && s.known > 0; mark, k = mark+1, nextMark(k) {
		w.pickUpTo(k + 1)
		for i := range s.known {
			if int64(binary.LittleEndian.Uint64(s.marks[8*(i*marksEach+mark):])) == w.picks[k].T {
				return i + 1
			}
		}
	}
	w.pickUpTo(len(w.edges) - 1)
	return 0
}

// pickUpTo extends w.picks to the first n buckets.
func (w *Worker) pickUpTo(n int) {
	// The last bucket goes by itself, as the one before it must look ahead to more than the piece holds.
	for _, stop := range [2]int{min(n, len(w.edges)-2), n} {
		if len(w.picks) < stop {
			w.extend(w.picks[len(w.picks)-1], stop)
		}
	}
}

// extend extends w.picks to the first n buckets. It needs no exact sum if the piece holds all of the next one.
func (w *Worker) extend(anchor sample.Point, n int) {
	switch last := len(w.edges) - 2; {
	case n < last:
		w.picks = w.Part.Walk(w.picks, w.edges[len(w.picks):n+2], anchor, nil)
	case n == last:
		var sure bool
		w.picks, sure = w.Part.WalkOpen(w.picks, w.edges[len(w.picks):], anchor, &w.walk.rest)
		w.walk.doubt = w.walk.doubt || !sure
	default:
		w.pick(anchor, n)
	}
}

// pick extends w.picks to the first n buckets, and leaves in w.walk.after what the last of them looked ahead to.
func (w *Worker) pick(anchor sample.Point, n int) {
	s, last := &w.walk, len(w.edges)-2
	switch {
	case n <= last:
		w.Part.Sum(s.after.Reset(), w.edges[n], w.edges[n+1])
		if n == last {
			s.after.Merge(&s.rest)
		}
	case s.next.Count() == 0:
		w.picks = append(w.picks, w.Part.At(w.Part.Len()-1))
		return
	default:
		s.after = s.next
	}
	var sure bool
	w.picks, sure = w.Part.WalkRounded(w.picks, w.edges[len(w.picks):n+1], anchor, &s.after)
	s.doubt = s.doubt || !sure
	for len(w.picks) < n { // only after damage, which Answer reports
		w.picks = append(w.picks, anchor)
	}
}
