package gateway

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/home"
)

// Each of 40 seals has late points of all 60 series, and half of those slices have moved. A call takes 10 ms.
func TestShortRunsThatAMoveHasPartedAreCopiedTogether(t *testing.T) {
	const count, seals, points = 60, 40, 200
	w := newWorld(1, 12, 1)
	w.net.MinDelay, w.net.MaxDelay = 5*time.Millisecond, 5*time.Millisecond
	for range count {
		times, values := make([]int64, points), make([]float64, points)
		for i := range times {
			times[i], values[i] = int64(i+1), w.rng.Float64()
		}
		s := w.add("a", times, values, func(int) int { return -1 }, nil)
		s.view.T, s.view.V = nil, nil
	}
	for seal := range seals {
		var b slice.Builder
		ref := &cluster.FileRef{ID: cluster.FileID{Job: uint64(seal)}, Holders: [][]cluster.NodeID{{2, 3, 4}, {5, 6, 7}}[seal%2]}
		for _, s := range w.stored {
			var times []int64
			var values []float64
			for i := seal; i < points; i += seals {
				times, values = append(times, s.t[i]), append(values, s.v[i])
			}
			b.Add(s.view.ID, times, values)
			s.view.Runs = append(s.view.Runs, home.Run{File: ref, First: times[0], Last: times[len(times)-1], Count: int64(len(times))})
		}
		data := b.Finish()
		file, err := slice.Open(data)
		if err != nil {
			t.Fatal(err)
		}
		ref.Size, w.files[ref.ID] = int64(len(data)), file
	}
	w.run(t, func() {
		if _, took := w.nodes[0].mustChart(request("a", 30)); took > 500*time.Millisecond || w.fetches > 0 {
			w.Failf("the chart took %v, and fetched %d whole files", took, w.fetches)
		}
		w.checkIdle()
	})
}
