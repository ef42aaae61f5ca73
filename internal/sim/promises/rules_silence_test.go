package promises

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

func secondsIn(n int) int64 { return sim.Epoch.Add(time.Duration(n) * time.Second).UnixNano() }

// silenceOf is the episode between two points.
func silenceOf(from, to int) map[int64]float64 {
	return map[int64]float64{secondsIn(from) + 1: 1, secondsIn(to): 0}
}

// fallSilent leaves a device that was silent from second 30 to second 150, and that now sends ahead of time.
func (r *rig) fallSilent() {
	r.applyRules(`rules: [{name: silent, alert: {series: a, silent_for: 40s}}]`)
	r.Sleep(30*time.Second - r.World.Now())
	r.put("a", 0, secondsIn(30), 0, 1)
	r.Sleep(2 * time.Minute)
	r.put("a", 0, secondsIn(150), 20*time.Second, make([]float64, 100)...)
	r.settlesAt("silent", silenceOf(30, 150))
}

// The restored cluster counts all that time as an outage of its own.
func TestARestoredSilenceOutlastsAChangeOfItsPoints(t *testing.T) {
	t.Parallel()
	afterBackups(t, func(h *storeHistory, r *rig) {
		r.fallSilent()
		h.backUp(r, false)
	}, func(r *rig) {
		r.settlesAt("silent", silenceOf(30, 150))
		r.put("a", 0, secondsIn(150), 0, 0) // a replay
		r.settlesAt("silent", silenceOf(30, 150))
		r.put("a", 0, secondsIn(50), 0, 1)
		r.settlesAt("silent", silenceOf(50, 150))
		r.put("a", 0, secondsIn(80), 35*time.Second, 1, 1)
		r.settlesAt("silent", nil)
	})
}

func TestARestoredSilenceGoesWithItsDeletedPoints(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 1, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			r.fallSilent()
			r.expect(true, backups.Request{Action: backups.Create})
			r.deleteAll(chart.Deletion{Selectors: []string{"a"}, Start: secondsIn(0), End: secondsIn(100)})
			r.settlesAt("silent", nil)
			r.expect(true, backups.Request{Action: backups.Restore, Selectors: []string{"silent"}})
			r.settlesAt("silent", nil)
			r.expect(true, backups.Request{Action: backups.Restore, Selectors: []string{"silent", "a"}})
			r.settlesAt("silent", silenceOf(30, 150))
		})
	})
}

func TestASilenceFollowsTheDeletesThatItsRuleMissed(t *testing.T) {
	withRulesOnThree(t, func(r *rig) {
		const file = `rules: [{name: silent, alert: {series: a, silent_for: 40s}}]`
		withoutTheRule := func(change func()) {
			r.surely(func(ctx context.Context, n *node.Node) error { return n.Rules.Delete(ctx, "silent") })
			r.Sleep(20 * time.Second)
			change()
			r.applyRules(file)
		}
		r.put("a", 0, secondsIn(-900), 5*time.Minute, 1, 1, 1) // nobody watched these gaps
		r.put("a", 0, secondsIn(-10), 20*time.Second, 1, 1)
		r.fallSilent()
		withoutTheRule(func() { r.put("a", 0, secondsIn(50), 0, 1) })
		r.settlesAt("silent", silenceOf(50, 150))
		withoutTheRule(func() {
			r.deleteAll(chart.Deletion{Selectors: []string{"a"}, Start: secondsIn(20), End: secondsIn(100)})
		})
		r.settlesAt("silent", silenceOf(10, 150))
		withoutTheRule(func() { r.deleteAll(chart.Deletion{Selectors: []string{"a"}}) })
		r.settlesAt("silent", nil)
	})
}

func TestASilenceOutlastsItsDefinitionAndTheExpiryOfItsPoints(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulate(seed, []int{1}, func(r *rig) {
			const file = `rules: [{name: silent, alert: {series: a, silent_for: 40s}}]`
			r.fallSilent()
			if seed%2 == 0 {
				r.applyRules(strings.Replace(file, "40s", "1h", 1))
			} else {
				r.surely(func(ctx context.Context, n *node.Node) error { return n.Rules.Delete(ctx, "silent") })
				r.deleteAll(chart.Deletion{Selectors: []string{"a"}, Start: secondsIn(160), End: secondsIn(9999)})
				r.keepPlant(time.Second)
				r.Sleep(15 * time.Minute) // its series leaves the index
				r.applyRules(file)
			}
			r.settlesAt("silent", silenceOf(30, 150))
		})
	})
}
