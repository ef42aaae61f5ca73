package stitch

import (
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
)

// front answers with the piece's count, the first picks of a series that begins in it, and whether a held line
// goes on from them. The question says if that has all the raw points, and otherwise gives its marks.
func (w *Worker) front(dst []byte, r *reader) []byte {
	rawPoints := r.flag()
	w.marks = w.marks[:0]
	for len(r.Rest) > 0 {
		w.marks = append(w.marks, r.time())
	}
	ended := false
	w.picks = w.picks[:0]
	if w.Part.Len() > 0 {
		w.picks = append(w.picks, w.Part.At(0))
		if w.spec.Method == chart.M4 {
			ended = w.firstColumn()
		} else {
			ended = rawPoints || len(w.marks) > 0 && (w.picks[0].T == w.marks[0] || w.walkToMark(w.marks[1:]))
		}
	}
	w.setColumns()
	return appendFlag(w.appendFinal(dst), ended)
}

// firstColumn picks from the column of the first point, if that ends within the piece.
func (w *Worker) firstColumn() bool {
	g := timeGrid(w.spec)
	w.times = append(w.times[:0], w.spec.cellStart(g, g.cell(w.spec.clamp(w.picks[0].T))+1))
	w.edges = w.Part.AppendRanks(append(w.edges[:0], 0), w.times)
	if w.edges[1] == w.Part.Len() {
		return false
	}
	w.picks = w.Part.AppendM4(w.picks[:0], w.edges)
	return true
}

// walkToMark walks on from the first point, a mark at a time, until it picks one. It uses only buckets that end within
// the piece, which so hold neither the series' last point nor any of another piece.
func (w *Worker) walkToMark(marks []int64) bool {
	g, first := timeGrid(w.spec), w.spec.clamp(w.picks[0].T)
	cell := g.cell(first)
	lastCell := cell + min(mostCells, g.cell(w.spec.End-1)-cell)
	w.edges = append(w.edges[:0], 1)
	for _, mark := range marks {
		if mark <= first {
			continue
		}
		next := min(g.cell(w.spec.clamp(mark))+2, lastCell)
		if next <= cell {
			continue
		}
		w.times, cell = g.appendStarts(w.times[:0], cell, next), next
		w.edges = w.Part.AppendEdges(w.edges, w.times, w.Part.Len())
		walked := len(w.picks)
		if len(w.edges) < walked+2 {
			continue
		}
		w.picks = w.Part.Walk(w.picks, w.edges[walked-1:], w.picks[walked-1], nil)
		for i := walked; i < len(w.picks); i++ {
			if slices.Contains(marks, w.picks[i].T) {
				w.picks = w.picks[:i+1]
				return true
			}
		}
	}
	return false
}
