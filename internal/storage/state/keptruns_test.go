package state

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/head"
)

func timesIn(run func(cluster.FileID, uint32) manifest.Points) TimeFinder {
	return func(files []cluster.FileRef, probes []manifest.Probe) ([][]int64, error) {
		times := make([][]int64, len(probes))
		for i, p := range probes {
			for _, rank := range p.Times {
				times[i] = append(times[i], run(files[p.File].ID, p.Series).T[rank])
			}
		}
		return times, nil
	}
}

func TestAKeptRunShowsExactlyItsVisiblePoints(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for round := range 2000 {
		times := []int64{math.MinInt64, math.MaxInt64}[:round%3]
		for range 200 {
			times = append(times, rng.Int64()>>rng.IntN(63)*int64(1-2*rng.IntN(2)))
		}
		slices.Sort(times)
		times = slices.Compact(times)
		n := len(times)
		visible, edges := make([]bool, n), []int{1, n - 1, 1 + rng.IntN(n-1), 1 + rng.IntN(n-1), 1 + rng.IntN(n-1)}[rng.IntN(5):]
		var want []int64
		for i, shown := 0, rng.IntN(2) == 0; i < n; i++ {
			shown = shown != slices.Contains(edges, i)
			if visible[i] = shown; shown {
				want = append(want, times[i])
			}
		}
		var u Unsealing
		points, reading := manifest.Points{T: times, V: make([]float64, n)}, &Reading{Views: make([]View, 1)}
		if !u.keep(0, 0, Run{new(cluster.FileRef), times[0], times[n-1], int64(n)}, visible, 16) {
			t.Fatalf("a run of %d points with the edges %v was not kept", n, edges)
		}
		err := u.Hide(reading, 1, timesIn(func(cluster.FileID, uint32) manifest.Points { return points }))
		if got, _ := head.AppendColumns(nil, nil, around(points, reading.Views[0].Hidden)); err != nil || !slices.Equal(got, want) {
			t.Fatalf("got %v and %v, want %v", got, err, want)
		}
	}
}

func TestAShortRunIsFetched(t *testing.T) {
	visible := append(slices.Repeat([]bool{true}, 36), make([]bool, 8)...)
	if new(Unsealing).keep(0, 0, Run{new(cluster.FileRef), 0, 43, 44}, visible, pointsPerEdge) {
		t.Error("a run of 44 points was kept")
	}
}

func TestAFewMinutesOfReadingsAreKept(t *testing.T) {
	visible := append(slices.Repeat([]bool{true}, 120), false)
	if !new(Unsealing).keep(0, 0, Run{new(cluster.FileRef), 0, 120, 121}, visible, pointsPerEdge) {
		t.Error("a run of 121 points, of which one came later, is fetched")
	}
}

// checkKept reads again with KeepSealed, which must give the same points.
func (w *world) checkKept(index uint64, sel Selection) {
	sel.Arena, sel.KeepSealed, sel.Masks, sel.perEdge = nil, true, index%4 > 0, 16
	reading, unsealing, err := w.s.Read(index, &sel)
	if err == nil {
		err = unsealing.Hide(reading, 2, timesIn(w.run))
	}
	if err != nil {
		w.t.Fatal(err)
	}
	var runs []manifest.Points
	for _, p := range unsealing.Probes {
		runs = append(runs, w.run(unsealing.Files[p.File].ID, p.Series))
	}
	unsealing.Finish(reading, runs, sel.Last)
	sealed := w.count(reading.Views, sel.Last)
	for i, view := range reading.Views {
		got := head.AppendPoints(nil, view.T, view.V, nil)
		for _, r := range view.Runs {
			got = head.MergeInto(got, around(w.run(r.File.ID, view.ID), view.Hidden.In(r.File.ID)))
		}
		got, want := head.Within(got, view.First, sel.Last), w.visible(view.Series, index, sel.First, sel.Last)
		if !slices.EqualFunc(got, want, func(a, b head.Point) bool { return a.T == b.T && sameBits(a.V, b.V) }) {
			w.t.Fatalf("%v at index %d of %d, with its sealed runs kept:\n got %v\nwant %v", view.Series, index, w.index, got, want)
		}
		if count := len(view.T) + int(sealed[i]); count != len(want) {
			w.t.Fatalf("%v at index %d, with its sealed runs kept, counts %d points of %d", view.Series, index, count, len(want))
		}
	}
}
