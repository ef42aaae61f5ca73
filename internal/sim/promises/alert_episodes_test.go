package promises

import (
	"cmp"
	"context"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

// The input b stops long before the episode begins.
func TestADeadDevicesLastEpisodeKeepsItsEnd(t *testing.T) {
	withRulesOnThree(t, func(r *rig) {
		const file = `rules: [{name: hot, alert: {devices: '{_measurement="plant"}', when: a > b, holds: {a: 2h}, for: 1s}}]`
		want := map[int64]float64{modelHour(2): 1, modelHour(5): 0}
		r.put("b", 0, modelHour(0), 0, 5)
		r.put("a", 0, modelHour(0), time.Hour, 0, 0, 9, 9)
		r.applyRules(file)
		r.settlesAt("hot", want)
		r.keepFromHour(8)
		r.Sleep(3 * time.Minute) // until its values have gone
		r.applyRules(strings.Replace(file, "1s", "2s", 1))
		r.settlesAt("hot", want)
	})
}

// After the upgrade, any series may have lost points before the cut-off. So may the text of a, which has never had one.
func TestAnEpisodeFromBeforeAnUpgradesCutOffFollowsItsPoints(t *testing.T) {
	t.Parallel()
	old := func(*sim.World) shape { return shape{nodes: 3, groups: 1, windows: 1, release: cluster.Version7} }
	sim.Seeds(t, 1, func(seed uint64) sim.Result {
		return simulateShape(seed, old, func(r *rig) {
			r.put("a", 0, modelHour(0), time.Hour, 9, 9, 9, 9, 9, 0, 9, 9, 0)
			r.applyRules(hotRule)
			r.settlesAt("hot", map[int64]float64{modelHour(0): 1, modelHour(5): 0, modelHour(6): 1, modelHour(8): 0})
			r.keepFromHour(2)
			r.roll(r.Machines, cluster.NewestVersion)
			r.requireVersion(cluster.NewestVersion)
			r.deleteAll(chart.Deletion{Selectors: []string{"a"}, Start: modelHour(5), End: modelHour(6)})
			r.settlesAt("hot", map[int64]float64{modelHour(0): 1, modelHour(8): 0})
		})
	})
}

// A cluster that 0.7.0 has restored may have lost points at any time before its upgrade.
func TestEpisodesFollowTheirPointsWhereNoLossWasRecorded(t *testing.T) {
	t.Parallel()
	old := func(*sim.World) shape { return shape{nodes: 1, groups: 1, windows: 1, release: cluster.Version7} }
	sim.Seeds(t, 1, func(seed uint64) sim.Result {
		var past storeHistory
		made := simulateShape(seed, old, func(r *rig) {
			r.put("a", 0, modelHour(0), 12*time.Hour, 9, 0, 9, 0)
			past.backUp(r, false)
		})
		if made.Err != nil {
			return made
		}
		return simulateShape(seed+1<<20, old, func(r *rig) {
			r.putStore(past[0].files)
			r.expect(true, backups.Request{Action: backups.Restore})
			r.applyRules(hotRule)
			r.settlesAt("hot", map[int64]float64{modelHour(0): 1, modelHour(12): 0, modelHour(24): 1, modelHour(36): 0})
			r.roll(r.Machines, cluster.NewestVersion)
			r.requireVersion(cluster.NewestVersion)
			r.Await(time.Minute, r.rulesAre(r.Any(), rule.OK))

			r.put("a", 0, modelHour(3), 3*time.Hour, 0, 9, 0)
			r.put("a", 0, modelHour(21), 0, 9)
			r.settlesAt("hot", map[int64]float64{modelHour(0): 1, modelHour(3): 0, modelHour(6): 1, modelHour(9): 0, modelHour(21): 1, modelHour(36): 0})

			// Nothing tells this delete from a loss once the rule begins anew.
			r.surely(func(ctx context.Context, n *node.Node) error { return n.Rules.Delete(ctx, "hot") })
			r.deleteAll(chart.Deletion{Selectors: []string{"a"}, Start: modelHour(5), End: modelHour(10)})
			r.applyRules(hotRule)
			r.settlesAt("hot", map[int64]float64{modelHour(0): 1, modelHour(3): 0, modelHour(6): 1, modelHour(9): 0, modelHour(21): 1, modelHour(36): 0})
		})
	})
}

// A turbine has died while hot, and its points have expired. It returns hot, or sends a late cold point, or is deleted.
func TestAnAlertThatHasOutlastedItsPointsEndsAsItWouldHave(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 3, func(seed uint64) sim.Result {
		return simulate(seed, []int{1}, func(r *rig) {
			r.put("a", 0, modelHour(0), time.Hour, 9, 9)
			r.applyRules(strings.Replace(hotRule, "20s", "3h", 1))
			r.settlesAt("hot", map[int64]float64{modelHour(0): 1})
			r.keepFromHour(8)
			r.Must(r.keepsFiring(3 * time.Minute))
			switch seed % 3 {
			case 0:
				r.put("a", 0, r.wall(), 0, 9)
				r.Must(r.keepsFiring(time.Minute))
				return
			case 1:
				r.put("a", 0, modelHour(20), time.Hour, 0, 0, 0, 0, 0)
				r.settlesAt("hot", map[int64]float64{modelHour(0): 1, modelHour(20): 0})
			case 2:
				r.put("a", 0, modelHour(20), time.Hour, 9, 9)
				r.Sleep(time.Minute)
				r.deleteAll(chart.Deletion{Selectors: []string{"a"}})
			}
			r.Await(time.Minute, r.isFiring())
			r.Sleep(time.Minute)
			all, err := r.timelines("hot")
			if state, _ := heldAt(all[episodesOf("hot", 0)], r.wall()); err != nil || state != 0 {
				r.World.Failf("the episodes are %v, %v", all, err)
			}
		})
	})
}

// The series of P1's episodes keeps its spared value, as another alert's episodes keep their device alive.
func TestAnAlertThatIsOlderThanRetentionOutlastsARestore(t *testing.T) {
	open := map[string]int64{"silent P0": secondsIn(-7200), "hot P1": secondsIn(-9000), "hot P2": secondsIn(-9000), "silent P1": secondsIn(-60)}
	firing := []string{"hot P1", "hot P2", "silent P0", "silent P1"}
	for name, takeOver := range map[string]func(storeHistory, *rig){
		"restored": func(_ storeHistory, r *rig) { r.expect(true, backups.Request{Action: backups.Restore}) },
		"promoted": func(past storeHistory, r *rig) { r.followAll(past); (&secondSite{rig: r}).promote() },
	} {
		t.Run(name, func(t *testing.T) {
			besideBackup(t, func(h *storeHistory, r *rig) {
				r.put("power", 0, secondsIn(-7200), 0, 1)
				r.put("power", 1, secondsIn(-60), 0, 1)
				r.put("a", 1, secondsIn(-9000), time.Minute, 9, 9)
				r.put("a", 2, secondsIn(-9000), time.Minute, 9, 9)
				r.put("a", 3, secondsIn(-9000), time.Minute, 9, 0)
				r.applyRules(silenceRule("1m"))
				r.applyRules(hotRule)
				r.Await(2*time.Minute, r.isFiring(firing...))
				r.Await(time.Minute, r.rulesAre(r.Any(), rule.OK))
				r.Must(r.changeRules(r.Any(), admin.RetentionChange{RetentionRule: admin.RetentionRule{Keep: time.Hour}}))
				r.Must(r.keepsFiring(3 * time.Minute))
				h.backUp(r, true)
			}, func(past storeHistory, r *rig) {
				takeOver(past, r)
				r.Await(time.Minute, r.isFiring(firing...))
				r.Must(cmp.Or(r.keepsFiring(2*time.Minute), r.hasAlerts(open)()))
				r.put("power", 0, r.wall(), 0, 1)
				r.put("a", 2, r.wall(), 0, 0)
				r.Await(10*time.Second, r.isFiring("hot P1", "silent P1"))
			})
		})
	}
}

// While a new leader is in doubt, its rounds go over times whose points expire meanwhile.
func TestElectionsUnderAShortRetentionEndNoEpisodeEarly(t *testing.T) {
	t.Parallel()
	onTwoSeeds(t, oneGroupOnThree, func(r *rig) error {
		const turbines = 12
		r.applyRules(strings.Replace(hotRule, "20s", "4s", 1))
		r.keepPlant(14 * time.Second)
		r.Await(time.Minute, r.rulesAre(r.Any(), rule.OK))
		sent, since, want := 0, map[int]int64{}, timelines{}
		send := func(isHot func(turbine int) bool) {
			var b batch.Builder
			now := r.wall()
			for turbine := range turbines {
				v, began := 0.0, since[turbine]
				if isHot(turbine) {
					v, since[turbine] = 9, cmp.Or(began, now)
				} else if since[turbine] = 0; began != 0 && now-began >= int64(4*time.Second) {
					want.set(episodesOf("hot", turbine), began, 1)
					want.set(episodesOf("hot", turbine), now, 0)
				}
				b.AddColumn(plant("plant", turbine), "a", []int64{now}, []float64{v}, 0)
			}
			r.Await(time.Minute, func() error { return r.writeBuilt(&b) })
		}
		for range 3 {
			leader := r.leaderOf(0)
			leader.Kill()
			leader.Start()
			for range 25 {
				send(func(turbine int) bool { return (sent+turbine)%12 < 8 })
				sent++
				r.Sleep(time.Second)
			}
		}
		send(func(int) bool { return false })
		r.Sleep(time.Minute)
		all, err := r.timelines("hot")
		return cmp.Or(err, all.differFrom(want))
	})
}

func TestEpisodesComeBackWithARestoredSparedValue(t *testing.T) {
	withRulesOnThree(t, func(r *rig) {
		want := map[int64]float64{modelHour(11): 1, modelHour(12): 0}
		r.put("b", 0, modelHour(0), 0, 5)
		r.put("a", 0, modelHour(10), time.Hour, 0, 9, 0)
		r.applyRules(strings.Replace(hotRule, "a > 5", "a > b", 1))
		r.keepFromHour(8)
		r.settlesAt("hot", want)
		r.expect(true, backups.Request{Action: backups.Create})
		r.deleteAll(chart.Deletion{Selectors: []string{"b"}})
		r.settlesAt("hot", nil)
		r.expect(true, backups.Request{Action: backups.Restore, Selectors: []string{"b"}})
		r.settlesAt("hot", want)
	})
}
