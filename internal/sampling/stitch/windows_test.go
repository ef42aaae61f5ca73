package stitch

import (
	"math"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/chart"
)

// Windows of which most are empty are found point by point, and others all at once.
func TestWindowsAtTheSensorsRateTakeLinearTime(t *testing.T) {
	const files, points, interval = 4000, 20, 300
	var b slice.Builder
	for id := range uint32(files) {
		times := make([]int64, points)
		for i := range times {
			times[i] = (int64(id)*points + int64(i)) * interval
		}
		b.Add(id+1, times, make([]float64, points))
	}
	file, err := slice.Open(b.Finish())
	runs := make([]slice.Run, files)
	for i := 0; i < files && err == nil; i++ {
		runs[i], err = file.Run(uint32(i + 1))
	}
	if err != nil {
		t.Fatal(err)
	}
	quickest := func(every int64) time.Duration {
		least := time.Duration(math.MaxInt64)
		for range 5 {
			w := Worker{spec: &Spec{Aggregation: &chart.Aggregation{Windows: chart.Windows{Every: every}}}}
			w.Part.Reset(runs, nil, nil, 0, math.MaxInt64)
			began := time.Now()
			w.findWindows()
			least = min(least, time.Since(began))
			if len(w.times) < files*points*99/100 {
				t.Fatalf("found %d windows", len(w.times))
			}
		}
		return least
	}
	together := quickest(interval + 1)
	for _, every := range []int64{interval, interval / 3} {
		if took := quickest(every); took > 100*together {
			t.Errorf("windows of %d took %v, and longer ones %v", every, took, together)
		} else {
			t.Log(took, together)
		}
	}
}
