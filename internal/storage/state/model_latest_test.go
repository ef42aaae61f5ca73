package state

import (
	"slices"

	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/head"
)

// checkLatest requires that a read for only the last point does not begin after it.
func (w *world) checkLatest(index uint64, sel Selection, s series.Series, want []head.Point) {
	sel.Exact, sel.OnlyLast, sel.Since, sel.Arena = []series.Series{s}, true, 0, nil
	reading, _, err := w.s.Read(index, &sel)
	if err != nil {
		w.t.Fatal(err)
	}
	if n := len(want); n > 0 && (len(reading.Views) != 1 || reading.Views[0].First > want[n-1].T) {
		w.t.Fatalf("%v ends with %v at index %d, but the read is %+v", s, want[n-1], index, reading.Views)
	}
	for _, view := range reading.Views { // it must have all that a plain read from there has
		sel.Exact, sel.IDs, sel.OnlyLast, sel.First, sel.Layout = nil, []uint32{view.ID}, false, view.First, reading.Layout
		plain, _, err := w.s.Read(index, &sel)
		if err != nil || !slices.Equal(plain.Views[0].Runs, view.Runs) {
			w.t.Fatalf("%v has the last runs %v at index %d, want those of %+v: %v", s, view.Runs, index, plain, err)
		}
	}
}
