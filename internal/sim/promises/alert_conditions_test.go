package promises

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/rule"
)

// Both devices have been screened as quiet for a while when a gets hot. P0 has never had b, and P1's has died.
func TestAnAlertGoesByOneSideOfAnOr(t *testing.T) {
	withRulesOnThree(t, func(r *rig) {
		r.put("b", 1, r.wall()-int64(time.Hour), 0, 1)
		r.every(time.Second, func() {
			r.put("a", 0, r.wall(), 0, 1)
			r.put("a", 1, r.wall(), 0, 1)
		})
		r.applyRules(`rules: [{name: hot, alert: {devices: '{_measurement="plant"}', when: a > 5 OR b > 5, hold: 1m}}]`)
		r.Await(time.Minute, r.rulesAre(r.Any(), rule.OK))
		r.Sleep(30 * time.Second)
		r.Must(r.hasAlerts(map[string]int64{})())
		r.stopClients()

		since := r.wall()
		r.put("a", 0, since, 0, 9)
		r.put("a", 1, since, 0, 9)
		r.Await(10*time.Second, r.hasAlerts(map[string]int64{"hot P0": since, "hot P1": since}))
	})
}

func TestAnEpisodeEndsWhereItsFormulaHasNoValue(t *testing.T) {
	withRulesOnThree(t, func(r *rig) {
		at := func(hour int64) int64 { return r.wall()/int64(time.Hour)*int64(time.Hour) + (hour-9)*int64(time.Hour) }
		start, stop := at(1), at(2)
		r.put("a", 0, at(0), 2*time.Hour, 1, 1, 1, 1)
		r.put("b", 0, at(0), 2*time.Hour, 10, 0, 0, 10)
		r.applyRules(`rules: [{name: hot, alert: {devices: '{_measurement="plant"}', when: a / b > 0.5}}]`)
		r.Await(time.Minute, r.rulesAre(r.Any(), rule.OK))
		r.put("a", 0, start, 0, 9)
		r.Await(20*time.Second, r.hasPoints("hot", map[int64]float64{start: 1, stop: 0}))
	})
}
