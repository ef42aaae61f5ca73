package holder

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/slice"
)

func TestTimeSetRulesOutOnlyAbsentTimes(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	var b slice.Builder
	runs := make([][]int64, 20)
	for id := range runs {
		for k := range int64(500) {
			if rng.IntN(10) > 0 {
				runs[id] = append(runs[id], 100*k+int64(id%3))
			}
		}
		b.Add(uint32(id), runs[id], make([]float64, len(runs[id])))
	}
	file, err := slice.Open(b.Finish())
	if err != nil {
		t.Fatal(err)
	}
	var set timeSet
	ruledOut := 0
	for range 5000 {
		id, at := rng.IntN(len(runs)), 100*rng.Int64N(500)+rng.Int64N(6)
		if set.rulesOut(&Probe{Series: uint32(id), Times: []int64{-1, at}}) {
			if ruledOut++; slices.Contains(runs[id], at) {
				t.Fatalf("series %d has time %d", id, at)
			}
			continue
		}
		run, err := file.Run(uint32(id))
		if err == nil {
			err = set.learn(uint32(id), &run)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	if ruledOut < 2000 {
		t.Fatalf("only %d probes were ruled out, of about 2,500 absent times", ruledOut)
	}
}
