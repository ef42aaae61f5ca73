package fold_test

import (
	"fmt"
	"testing"

	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/sampling/fold"
)

func TestAFolderCountsWhatItHolds(t *testing.T) {
	plan, _ := fold.NewPlan(&fold.Spec{Reducers: []fold.Reducer{{Op: fold.Median}}})
	var broken error
	for stretches := 1; stretches <= 4; stretches++ {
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
			broken = fmt.Errorf("%d stretches count as %d bytes, and take %d", stretches, counted, held)
		}
	}
	knownbug.Expect(t, "scans_swell_before_refusal", broken)
}
