package state

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/storage/head"
)

// checkSince reads a view again as a refresh would, and holds that to the model. now is the view's points.
func (w *world) checkSince(index uint64, sel Selection, plain *View, now []head.Point) {
	sel.Exact, sel.IDs, sel.Since = nil, []uint32{plain.ID}, index-min(index, uint64(sel.First*sel.First)%(1<<(w.index%9)))
	sel.Arena = nil // plain lies in it
	reading, _, err := w.s.Read(index, &sel)
	if err != nil {
		w.t.Fatal(err)
	}
	view := &reading.Views[0]
	if o, t := view.Outline, plain.T; o.Count > 0 && (len(view.T) > 0 || o != head.Outline{First: t[0], Last: t[len(t)-1], Count: int64(len(t))}) {
		w.t.Fatalf("%v at index %d has the outline %+v for the times %v", view.Series, index, o, t)
	}
	if sel.Since == 0 || view.First > sel.Last || view.UnchangedBefore == math.MinInt64 {
		return
	}
	last := min(sel.Last, view.UnchangedBefore-1)
	then := w.visible(view.Series, sel.Since, sel.First, last)
	now = slices.DeleteFunc(slices.Clone(now), func(p head.Point) bool { return p.T > last })
	if len(now) > len(then) || !slices.EqualFunc(now, then[len(then)-len(now):], func(a, b head.Point) bool { return a.T == b.T && sameBits(a.V, b.V) }) {
		w.t.Fatalf("%v is called unchanged before %d since index %d:\n had %v\nhas %v", view.Series, view.UnchangedBefore, sel.Since, then, now)
	}
}
