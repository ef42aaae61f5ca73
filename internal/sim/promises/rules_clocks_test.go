package promises

import (
	"errors"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/rule"
)

const yearsBehind = -20 * 365 * 24 * time.Hour

func TestALeaderWhoseClockIsBehindResolvesNoAlert(t *testing.T) {
	t.Parallel()
	onTwoSeeds(t, oneGroupOnThree, func(r *rig) error {
		r.put("a", 0, r.wall()-int64(time.Hour), 0, 9)
		r.applyRules(hotRule)
		r.Await(time.Minute, r.isFiring("hot P0"))
		r.Must(r.keepsFiring(20 * time.Second))
		r.leaderOf(0).Process.Skew = yearsBehind
		return r.keepsFiring(time.Minute)
	})
}

func TestRulesGoOnWithOneNodeDownAndOneClockBehind(t *testing.T) {
	t.Parallel()
	onTwoSeeds(t, oneGroupOnThree, func(r *rig) error {
		r.applyRules(`rules: [{name: ten, store: {series: '{_measurement="plant"}', every: 10s, functions: sum, into: ten}}]`)
		r.applyRules(hotRule)
		r.Await(time.Minute, r.rulesAre(r.Any(), rule.OK))
		r.Machines[0].Process.Skew = yearsBehind
		r.Machines[1].Retire()
		r.Sleep(30 * time.Second)
		at := r.wall() / tenSeconds * tenSeconds
		r.put("a", 0, at, 0, 9)
		r.Sleep(90 * time.Second)
		return errors.Join(r.hasPoints("a_sum", map[int64]float64{at: 9})(), r.hasAlerts(map[string]int64{"hot P0": at})())
	})
}
