package stitch

import (
	"cmp"
	"math"

	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/levels"
	"github.com/shardline/shardline/internal/sampling/sample"
)

// Worker answers questions about a piece. Its zero value is ready, and reuse avoids allocation.
type Worker struct {
	// Part must be Reset to the piece before Answer.
	Part sample.Part

	spec    *Spec
	edges   []int
	times   []int64
	values  []float64
	picks   []sample.Point
	marks   []int64
	tail    []byte
	fetched columns // see sampleFetched
	walk    walkScratch
	outer   outer
	huller  slice.Huller
	stored  storedScratch
	leveled Leveled // see Draw
	window  chart.Window
}

// Answer appends the answer to a Step's question.
func (w *Worker) Answer(dst []byte, spec *Spec, question []byte) ([]byte, error) {
	if err := w.Part.Err(); err != nil {
		return dst, err
	}
	w.spec = spec
	r := read(question)
	var err error
	switch byte(r.int()) {
	case opChart:
		dst, err = w.chart(dst, shape(r.int()))
	case opRaw:
		from := min(r.int(), w.Part.Len())
		dst = w.raw(dst, from, from+min(r.int(), w.Part.Len()-from))
	case opCount:
		dst = appendInts(dst, w.Part.Len())
	case opSurvey:
		dst, err = w.survey(dst, r.place(), r.flag())
	case opSketch:
		dst, err = w.sketch(dst, r.place(), r.int())
	case opHulls:
		dst, err = w.hulls(dst, r.place(), r.int())
	case opShortSketch:
		dst, err = w.shortSketch(dst, r.place(), r)
	case opFirstSketch:
		dst, err = w.firstSketch(dst, r)
	case opWalk:
		dst, err = w.walkFromStarts(dst, r)
	case opGaps:
		dst = w.gaps(dst, r.int())
	case opFront:
		dst = w.front(dst, r)
	default:
		r.Fail()
	}
	return dst, cmp.Or(w.Part.Err(), err, r.end())
}

// OnlyCounts reports whether a question asks for a count that no reading of the points is likely to follow.
func (s *Spec) OnlyCounts(question []byte) bool {
	return len(question) > 0 && question[0] == opCount && s.IsLongGrid()
}

// ScratchBytes returns about how much memory the Worker keeps between answers.
func (w *Worker) ScratchBytes() int {
	return 8*(cap(w.edges)+cap(w.times)+cap(w.values)+2*cap(w.fetched.t)+2*cap(w.outer.t)) + cap(w.tail) + PointBytes*cap(w.picks) + cap(w.stored.data)
}

// raw and chart give a final answer.
func (w *Worker) raw(dst []byte, from, to int) []byte {
	w.times, w.values = w.Part.AppendPoints(w.times[:0], w.values[:0], from, to)
	return w.appendFinal(dst)
}

func (w *Worker) chart(dst []byte, as shape) ([]byte, error) {
	n := w.Part.Len()
	switch {
	case n <= 1 || w.spec.Method != chart.M4 && as == whole && n <= w.spec.Points:
		return w.raw(dst, 0, n), nil
	case w.spec.Method == chart.M4:
		g := timeGrid(w.spec)
		w.Part.AimColumns(int64(min(g.length/g.cells, math.MaxInt64)))
		if w.spec.Step != 0 && uint64(n/shortColumn) <= uint64(w.Part.At(n-1).T-w.Part.At(0).T)/w.spec.Step {
			w.times, w.values = w.appendColumns(w.times[:0], w.values[:0])
			return w.appendFinal(dst), nil
		}
		w.edges = append(w.edges[:0], 0)
		w.appendTimeEdges(g, 0, n)
		w.picks = w.Part.AppendM4(w.picks[:0], w.edges)
	default:
		b, err := w.buckets(place{first: true, last: true, shape: as, total: int64(n)}, sample.Walk)
		if err != nil {
			return dst, err
		}
		w.findEdges(&b)
		w.walk.rest, w.walk.next = sample.Rounded{}, sample.Rounded{}
		w.picks = append(w.picks[:0], w.Part.At(0))
		if as == whole {
			w.pickUpTo(len(w.edges) - 1)
		} else { // the last point is a bucket to look ahead to, so one pass does it
			w.picks = append(w.Part.Walk(w.picks, w.edges[1:], w.picks[0], nil), w.Part.At(n-1))
		}
	}
	w.setColumns()
	return w.appendFinal(dst), nil
}

// shortColumn is the most points in the columns of a grid for which decoding all is quicker than finding each one's edge.
const shortColumn = 40

// appendColumns appends the Part's m4 chart on the grid, from all of its points.
func (w *Worker) appendColumns(t []int64, v []float64) ([]int64, []float64) {
	const atOnce = 1024 // points, which stay in the nearest cache
	for i, n, open := 0, w.Part.Len(), len(t); i < n && w.Part.Err() == nil; i += atOnce {
		t, v = w.Part.AppendPoints(t, v, i, min(i+atOnce, n))
		kept, _ := levels.Columns(t[open:], v[open:], w.spec.Step)
		t, v = t[:open+len(kept)], v[:open+len(kept)]
		open = max(open, len(t)-4) // the last column may go on; of those before it, m4 keeps what it kept
	}
	return t, v
}

// survey answers with the piece's count, how many buckets it touches (3 for more), the keys of its first
// and last bucket, and its share of the sums of its first two, which it shortens unless inFull is set.
func (w *Worker) survey(dst []byte, at place, inFull bool) ([]byte, error) {
	b, err := w.buckets(at, sample.Survey)
	if err != nil {
		return dst, err
	}
	return w.appendSurvey(dst, &b, at, inFull), nil
}

func (w *Worker) appendSurvey(dst []byte, b *buckets, at place, inFull bool) []byte {
	n := w.Part.Len()
	ends, touched := [3]int{0, w.end(b, 0), n}, 1
	if ends[1] < n {
		ends[2], touched = w.end(b, ends[1]), 2
		if ends[2] < n {
			touched = 3
		}
	}
	dst = appendInts(dst, int64(n), int64(touched), b.key(0), b.key(n-1))
	for k := range 2 {
		sum := w.walk.after.Reset()
		if !at.first && ends[k] < ends[k+1] { // only earlier pieces look ahead to these
			w.Part.Sum(sum, ends[k], ends[k+1])
		}
		if !inFull {
			w.walk.after.Shorten()
		}
		dst = w.walk.after.Append(dst)
	}
	return dst
}

// gaps answers with the number of gaps, the first and last point if there are any points, and the points
// around each gap unless there are more than limit gaps.
func (w *Worker) gaps(dst []byte, limit int) []byte {
	n := w.Part.Len()
	if n == 0 {
		return appendInts(dst, 0, 0, 0)
	}
	w.picks = w.Part.AppendGaps(w.picks[:0], w.spec.GapNanos, w.spec.MaxGaps+1)
	found := len(w.picks) / 2
	dst = appendPoints(appendInts(dst, found, 2), w.Part.At(0), w.Part.At(n-1))
	if found > limit {
		return appendInts(dst, 0)
	}
	return appendPoints(appendInts(dst, len(w.picks)), w.picks...)
}
