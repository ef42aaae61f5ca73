package fold_test

import (
	"testing"

	"github.com/shardline/shardline/internal/sampling/fold"
)

func TestAFolderCountsWhatItHolds(t *testing.T) {
	plan, _ := fold.NewPlan(&fold.Spec{Reducers: []fold.Reducer{{Op: fold.Median}}})
	for stretches := 1; stretches <= 24; stretches++ {
		f, times, values := new(fold.Folder), make([]int64, 4000), make([]float64, 4000)
		f.Reset(plan)
		for k := range stretches {
			for i := range times {
				times[i], values[i] = int64(i), float64(k*len(times)+i)
			}
			f.Begin(false)
			f.Points(times, values, 0, nil)
			f.End()
		}
		if counted, held := f.Bytes(), int64(len(f.Sheet())); held > 2*counted {
			t.Errorf("%d stretches count as %d bytes, and take %d", stretches, counted, held)
		}
	}
}
