//go:build !purego

package vector

import "math"

// A Walk waits for each pick before it can start on the next bucket, and among a few points that wait is nearly all of
// its time. So for narrow buckets it works out, in one vector, the pick that each point of the bucket before would lead to.
// No arithmetic then depends on a pick, and the chain is one load for each bucket. Each lane does the sums of runGo.
const (
	narrowPoints = 4
	narrowSpan   = 1 << 50 // so that a bucket's times add up exactly in floating point
)

type quad = [narrowPoints]float64

// narrowRow is what depends on a bucket's length.
type narrowRow struct {
	inside  quad               // all bits are set in the lanes of its points
	n, slop quad               // the length, and its factor in the margin
	keeps   [narrowPoints]quad // for each place, the bits of an area that count: none past the end
	_       quad
}

type narrowTable struct {
	rows                                    [narrowPoints + 1]narrowRow
	places                                  [narrowPoints]quad
	scale, abs, shift, shrink, tiny, normal quad
}

var narrow = newNarrowTable()

func newNarrowTable() *narrowTable {
	all := func(x float64) quad { return quad{x, x, x, x} }
	bits := math.Float64frombits
	t := &narrowTable{scale: all(Scale), abs: all(bits(math.MaxInt64)), shift: all(0x1p52), shrink: all(1 - 0x1p-39), tiny: all(0x1p-1000)}
	t.normal = all(0x1p-1001)
	for place := range t.places {
		t.places[place] = all(bits(uint64(placeMask - place)))
	}
	for n := range t.rows {
		row := &t.rows[n]
		row.n, row.slop = all(float64(n)), all(float64(n)*0x1p-47)
		for place := range n {
			row.inside[place], row.keeps[place] = bits(math.MaxUint64), all(bits(math.MaxInt64&^placeMask))
		}
	}
	return t
}

// runAsm takes narrow buckets for as long as they come, and then any.
func (w *Walk) runAsm(picks []int32) int {
	if w.Edges[1]-w.Edges[0] > narrowPoints || w.T[len(w.T)-1]-w.AnchorT >= narrowSpan {
		return w.runWide(picks)
	}
	n := len(picks)
	for n > 0 && w.Edges[n]-w.Base+narrowPoints > min(len(w.T), len(w.V)) { // it reads whole vectors
		n--
	}
	done, doubt := 0, false
	if n > 0 {
		done, doubt = walkNarrow(w, narrow, &picks[0], n)
	}
	if doubt || done == len(picks) {
		return done
	}
	rest := *w
	if done > 0 {
		rest.Edges, rest.AnchorT, rest.AnchorV = w.Edges[done:], w.T[picks[done-1]], w.V[picks[done-1]]
	}
	return done + rest.runWide(picks[done:])
}

// walkNarrow needs a narrow first bucket. It stops at a pick that it cannot prove, or that looks ahead to a wide bucket.
//
//go:noescape
func walkNarrow(w *Walk, table *narrowTable, picks *int32, n int) (done int, doubt bool)
