package promises

import (
	"maps"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/sim"
)

// On slow links, the corrections take several rounds. The same ones are followed in time if no node restarts.
func TestStatisticsFollowCorrectionsWhileLeadersKeepChanging(t *testing.T) {
	t.Parallel()
	if lags(t, false) {
		t.Fatal("statistics lag with no fault")
	}
	if lags(t, true) {
		t.Error("statistics lag by over a minute while leaders change")
	}
}

func lags(t *testing.T, restarts bool) bool {
	counts := sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateShape(seed, func(*sim.World) shape { return shape{nodes: 3, groups: 1, windows: 100} }, func(r *rig) {
			const corrections, apart = 30, int64(100 * time.Hour)
			latest, want := sim.Epoch.Add(-time.Hour).UnixNano(), map[int64]float64{}
			for i := range int64(corrections) {
				r.put("a", 0, latest-i*apart, 0, 1)
				want[latest-i*apart] = 3
			}
			r.applyRules(hourlyRule)
			r.Await(time.Minute, r.rulesAre(r.Any(), rule.OK))
			r.Network.MinDelay, r.Network.MaxDelay = 15*time.Millisecond, 30*time.Millisecond
			r.every(time.Second, func() {
				if m := r.leaderOf(0); restarts && m != nil && r.ready() == nil {
					r.restartAs(m, 0)
					r.Sleep(10 * time.Second)
				}
			})
			for i := range int64(corrections) {
				r.put("a", 0, latest-i*apart+1, 0, 2)
			}
			r.Sleep(time.Minute)
			r.Await(requestLimit, func() error {
				all, err := r.timelines("a_sum")
				for _, got := range all {
					if err == nil && !maps.Equal(got, want) {
						r.Counts["lags"]++
					}
				}
				return err
			})
			r.stopClients()
			r.Await(time.Minute, r.hasPoints("a_sum", want))
		})
	})
	return counts["lags"] > 0
}
