package state

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
)

// listShapes returns how many series a read brings, their shapes, and how often it paused.
func listShapes(t *testing.T, s *State, index uint64, sel Selection) (count int, found map[series.Series]bool, pauses int) {
	t.Helper()
	sel.First, sel.Last, sel.NamesOnly, sel.Pause = math.MinInt64, math.MaxInt64, true, func() error { pauses++; return nil }
	reading, _, err := s.Read(index, &sel)
	if err != nil {
		t.Fatal(err)
	}
	found, reduce := map[series.Series]bool{}, chart.Reduction{Keep: series.SourceLabels, Others: chart.BlankOthers}.Reducer()
	for _, view := range reading.Views {
		found[reduce(view.Series)] = true
	}
	return len(reading.Views), found, pauses
}

func TestOneSeriesOfEachShapeGivesTheSameSchema(t *testing.T) {
	s, r := New(0), rand.New(rand.NewPCG(69, 2))
	pick := func(choices string) string { all := strings.Split(choices, " "); return all[r.IntN(len(all))] }
	for index := uint64(1); index <= 40; index++ {
		var b batch.Builder
		for range 60 {
			device := series.NewDevice(map[string]string{
				"_db": pick(" a a"), "_measurement": pick("m m n"), "site": pick(" north north south"), "id": fmt.Sprint(r.IntN(400)),
			})
			for range 1 + r.IntN(3) {
				b.AddColumn(device, fmt.Sprint("s", r.IntN(1+r.IntN(int(index))))+pick("   "+series.StaleMark), []int64{int64(index)}, []float64{0}, 1)
			}
		}
		s.Apply(index, 1, Encode(&Write{ID: WriteID{Low: index}}, b.Split(1)[0].Data))
		for range 20 {
			sel := Selection{Kinds: []*series.Kinds{nil, new(series.NumbersAndText), new(series.OnlyStale)}[r.IntN(3)]}
			for range 1 + r.IntN(2) {
				one, err := selector.Parse("{" + pick(`__name__!="" __name__="s1" __name__=~"s1.+" _db="a" _db=""`) + "," +
					pick(`id!="" id="7" id=~"1.." id=~"7|8|9|10|11|12|13" site="north" site="" site!="south" site=~"w.*"`) + "}")
				if err != nil {
					t.Fatal(err)
				}
				sel.Selectors = append(sel.Selectors, one)
			}
			at := 1 + r.Uint64N(index)
			_, want, _ := listShapes(t, s, at, sel)
			sel.OnePerShape = true
			if _, got, _ := listShapes(t, s, at, sel); !maps.Equal(got, want) {
				t.Fatalf("at index %d of %d, %+v has %d shapes, want %d", at, index, sel.Selectors, len(got), len(want))
			}
		}
	}
}

func TestALookUpOfShapesGoesThroughTheSeriesOnlyOnce(t *testing.T) {
	const sensors = 20
	s := New(0)
	s.Apply(1, 1, Encode(&Write{}, fleetPart(1000, sensors, 5).Data))
	listShapes(t, s, 1, Selection{Selectors: []selector.Selector{{}}, OnePerShape: true})
	s.Apply(2, 1, Encode(&Write{ID: WriteID{Low: 2}}, fleetPart(1, sensors+1, 6).Data))
	for format, want := range map[string]int{`{turbine!="x%d"}`: sensors + 1, `{site="S2",turbine!="x%d"}`: sensors} {
		count, found, pauses := listShapes(t, s, 2, Selection{Selectors: selectors(t, format, 1), OnePerShape: true})
		if count != len(found) || count != want || pauses > 0 {
			t.Errorf("%s brought %d series of %d shapes, in %d pauses", format, count, len(found), pauses)
		}
	}
}

func TestAGroupWithTooManyShapesListsThemAll(t *testing.T) {
	const sensors = maxShapeBytes / 96
	s := New(0)
	s.Apply(1, 1, Encode(&Write{}, fleetPart(1, sensors, 5).Data))
	for range 2 {
		if count, _, _ := listShapes(t, s, 1, Selection{Selectors: []selector.Selector{{}}, OnePerShape: true}); count != sensors || s.index.shapes.Load().all != nil {
			t.Errorf("got %d series, and kept %d shapes", count, len(s.index.shapes.Load().all))
		}
	}
}

// checkShapes holds one series of each shape against the model, in which all devices have the same label.
func (w *world) checkShapes(index uint64, first, last int64) {
	w.busy = true
	reading, _, err := w.s.Read(index, &Selection{Selectors: []selector.Selector{{}}, First: first, Last: last, NamesOnly: true, OnePerShape: true})
	if w.busy = false; err != nil {
		w.t.Fatal(err)
	}
	hasPoints := func(s series.Series) bool { return len(w.visible(s, index, first, last)) > 0 }
	for _, s := range w.series() {
		if hasPoints(s) && !slices.ContainsFunc(reading.Views, func(v View) bool { return v.Series.Name == s.Name && hasPoints(v.Series) }) {
			w.t.Fatalf("%v has points at index %d, but its shape has none in %+v", s, index, reading.Views)
		}
	}
}
