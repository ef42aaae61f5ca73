package fold_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/sampling/fold"
)

func TestDevicesThatReportAtTimesOfTheirOwnAddUp(t *testing.T) {
	const devices = 4
	rng := rand.New(rand.NewPCG(1, 8))
	for name, step := range map[string]func() int64{
		"at random":        func() int64 { return 1 + int64(rng.ExpFloat64()*float64(minute)) },
		"evenly staggered": func() int64 { return minute },
	} {
		t.Run(name, func(t *testing.T) {
			all := drawn(make([]string, devices)...)
			var want float64
			for i := range all {
				s := &all[i]
				for at := int64(i) * minute / devices; at < 1440*minute; at += step() {
					s.T, s.V = append(s.T, at), append(s.V, 100)
				}
				want += local(t, lineSpecs[0], *s)[0].Columns[0][0].V
			}
			plan, _ := fold.NewPlan(&lineSpecs[0])
			rows, err := fold.Local(plan, all)
			if err == nil && math.Abs(rows[0].Columns[0][0].V-want) > 1e-9 {
				t.Fatalf("got %v and %v, want %v", rows, err, want)
			}
			knownbug.Expect(t, "separate_devices_refused_a_total", err, ".* only in id may take turns, .*")
		})
	}
}
