package stitch

import (
	"math"

	"github.com/shardline/shardline/internal/base/exact"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/sample"
)

// Aggregate is the Job of summing up a series' windows, in one round.
//
// Each piece answers with its windows that have points. Only its first and last can go on in another piece, so
// only they carry their exact total, and the others' sums and means are rounded where the points lie.
type Aggregate struct {
	spec    *Spec
	pieces  []Piece
	answers [][]byte
}

// NewAggregate returns the Job of working out spec.Aggregation. It keeps the pieces.
func NewAggregate(spec *Spec, pieces []Piece) *Aggregate {
	return &Aggregate{spec: spec, pieces: pieces}
}

// AggregateWork is the Work of so many windows with so many points in all.
func AggregateWork(windows, points int64) int64 { return 4*windows + min(points/16, 40*windows) }

// Ask implements Job.
func (a *Aggregate) Ask(r *Round) {
	if a.answers != nil {
		return
	}
	a.answers = make([][]byte, len(a.pieces))
	for i := range a.pieces {
		addAggregate(r, a.spec, i, &a.pieces[i])
	}
}

func addAggregate(r *Round, spec *Spec, piece int, p *Piece) {
	of, points := spec.Aggregation, p.Count-p.Excess
	windows := of.Touched(p.First, p.Last, p.Count)
	r.add(piece, int(AggregateWork(windows, points)), int(windows*(of.WindowBytes()+4)/PointBytes), r.begin(opAggregate))
}

// Accept implements Job.
func (a *Aggregate) Accept(piece int, answer []byte) error {
	a.answers[piece] = answer
	return nil
}

// Windows implements Windower.
func (a *Aggregate) Windows(table *chart.Table) error {
	return AppendWindows(table, a.spec.Aggregation, a.answers...)
}

// AppendWindows merges the answers of a series' pieces, which are in time order, and appends their windows to a table.
func AppendWindows(table *chart.Table, of *chart.Aggregation, answers ...[]byte) error {
	var (
		open, next  chart.Window
		total, part exact.Total
		unrounded   bool // open has a total
	)
	closeWindow := func() {
		if open.Count == 0 {
			return
		}
		if unrounded {
			round(&open, of.Functions, &total)
		}
		table.Append(of.Functions, &open)
	}
	for _, answer := range answers {
		r := read(answer)
		for len(r.Rest) > 0 {
			hasTotal := r.window(&next, &part, of.Functions)
			if open.Count > 0 && next.T == open.T {
				open.Merge(&next)
				total.Merge(&part)
				continue
			}
			closeWindow()
			open, unrounded = next, hasTotal
			if hasTotal {
				total = part
			}
		}
		if r.Bad {
			return errMalformed
		}
	}
	closeWindow()
	return nil
}

func round(w *chart.Window, functions chart.Functions, total *exact.Total) {
	if functions.Has(chart.Sum) {
		w.Results[chart.Sum].V = total.Quotient(1)
	}
	if functions.Has(chart.Mean) {
		w.Results[chart.Mean].V = total.Quotient(max(w.Count, 1))
	}
}

// appendWindow writes a window with its total, or if that is nil with its rounded sum and mean.
func appendWindow(dst []byte, w *chart.Window, total *exact.Total, functions chart.Functions) []byte {
	dst = appendFlag(appendInts(appendTime(dst, w.T), w.Count), total != nil)
	if total != nil {
		dst = total.Append(dst)
	}
	for f := range functions.All() {
		if f.Selects() {
			dst = appendPoints(dst, sample.Point(w.Results[f]))
		} else if f != chart.Count && total == nil {
			dst = appendTime(dst, int64(math.Float64bits(w.Results[f].V)))
		}
	}
	return dst
}

func (r *reader) window(w *chart.Window, total *exact.Total, functions chart.Functions) (hasTotal bool) {
	w.T, w.Count, hasTotal = r.time(), r.int64(), r.flag()
	if hasTotal {
		r.Resume(total.Decode(r.Rest))
	}
	for f := range functions.All() {
		if f.Selects() {
			w.Results[f] = chart.Point(r.point())
		} else if f != chart.Count && !hasTotal {
			w.Results[f].V = math.Float64frombits(uint64(r.time()))
		}
	}
	return hasTotal
}

// Aggregate appends what a piece answers to an Aggregate. It is for points that need no step, as they came with the plan.
func (w *Worker) Aggregate(dst []byte, spec *Spec) []byte {
	w.spec = spec
	return w.aggregate(dst)
}

func (w *Worker) aggregate(dst []byte) []byte {
	w.EachWindow(w.spec, func(window *chart.Window, total *exact.Total, outer bool) {
		window.T = max(window.T, w.spec.Start)
		dst = appendSummary(dst, window, total, w.spec.Aggregation, outer)
	})
	return dst
}

// EachWindow yields the windows of Part that have points, and says which are the first and last. They last until the next.
func (w *Worker) EachWindow(spec *Spec, yield func(w *chart.Window, total *exact.Total, outer bool)) {
	of, n := spec.Aggregation, w.Part.Len()
	if n == 0 || of == nil {
		return
	}
	w.spec = spec
	w.findWindows()
	w.Part.PrepareSummaries(w.edges, of.Functions)
	for k, start := range w.times {
		i, j := w.edges[k], w.edges[k+1]
		if i >= j {
			continue
		}
		w.window = chart.Window{T: start}
		yield(&w.window, w.Part.Summarize(&w.window, of.Functions, w.edges[k:]), i == 0 || j == n)
	}
}

// appendSummary writes a window, with its total only if that may yet be added to.
func appendSummary(dst []byte, w *chart.Window, total *exact.Total, of *chart.Aggregation, shared bool) []byte {
	if !shared || !of.Functions.Adds() {
		round(w, of.Functions, total)
		total = nil
	}
	return appendWindow(dst, w, total, of.Functions)
}

// findWindows sets times to the starts of some windows that hold all points, and edges to the ranks between them.
func (w *Worker) findWindows() {
	windows, n := &w.spec.Aggregation.Windows, w.Part.Len()
	w.times, w.edges = w.times[:0], append(w.edges[:0], 0)
	if windows.Single() {
		w.times, w.edges = append(w.times, math.MinInt64), append(w.edges, n)
		return
	}
	first, last := w.Part.At(0).T, w.Part.At(n-1).T
	if windows.Touched(first, last, int64(n)) < int64(n) {
		start, end := windows.Of(first)
		for w.times = append(w.times, start); end < last; {
			start, end = windows.Of(end + 1)
			w.times = append(w.times, start)
		}
		w.edges = append(w.Part.AppendRanks(w.edges, w.times[1:]), n)
		return
	}
	// Most windows may be empty, so go by the points.
	for i := 0; i < n && w.Part.Err() == nil; i = max(i+1, w.edges[len(w.edges)-1]) {
		start, end := windows.Of(w.Part.At(i).T)
		w.times = append(w.times, start)
		if end < last {
			w.edges = w.Part.AppendRanks(w.edges, []int64{end + 1})
		} else {
			w.edges = append(w.edges, n)
		}
	}
}
