package promises

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
)

func TestARunnerThatOnlyAnswersKeepsNoDeviceHalted(t *testing.T) {
	t.Parallel()
	for _, step := range roundSteps {
		t.Run(step.name, func(t *testing.T) {
			placed(t, 4, shape{nodes: 5, groups: 3, placeBy: "turbine"}, func(r *rig) {
				devices := otherSeries(24)
				r.Must(r.writeAll(r.Any(), devices, 0))
				r.sendAllTo(1)
				runner := r.leaderOf(cluster.ControlGroup)
				step.await(r)
				runner.Net.OnlyAnswers = true
				const writes = 20
				for age := 1; age <= writes; age++ {
					r.Must(r.writeAll(r.other(runner), devices, age))
					r.Sleep(250 * time.Millisecond)
				}
				runner.Net.OnlyAnswers = false
				r.Await(recoveryLimit, r.gathered)
				r.Await(recoveryLimit, func() error { return r.wantPoints(r.Any(), (1+writes)*len(devices)) })
			})
		})
	}
}
