package promises

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

// putHours gives P0 a 1 in each of some hours of the model.
func (r *rig) putHours(from, to int) {
	r.put("a", 0, modelHour(from), time.Hour, slices.Repeat([]float64{1}, to-from)...)
}

// sumsAt returns those of putHours, in whole windows.
func sumsAt(every int64, from, to int) map[int64]float64 {
	sums := map[int64]float64{}
	for t := modelHour(from); t < modelHour(to); t += every {
		sums[t] = float64(every / anHour)
	}
	return sums
}

func (r *rig) keepFromHour(hour int) {
	r.keepPlant(time.Duration(r.wall()-modelHour(hour)) + 59*time.Minute)
}

func (r *rig) settlesAt(selector string, want map[int64]float64) {
	r.Await(2*time.Minute, func() error { return errors.Join(r.rulesAre(r.Any(), rule.OK)(), r.hasPoints(selector, want)()) })
	r.Sleep(20 * time.Second)
	r.Must(r.hasPoints(selector, want)())
}

// The cut-off lies within a short window, or between two.
func TestAChainThatComesAfterExpiryStoresNoPartialWindow(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			r.putHours(0, 36)
			r.keepFromHour(15 - int(seed%2))
			r.applyRules(chainRules)
			r.settlesAt("a_sum", sumsAt(shortWindow, 15, 36))
			r.Must(r.hasPoints("a_sum_sum", sumsAt(longWindow, 24, 36))())
			r.surely(func(ctx context.Context, n *node.Node) error {
				all, err := n.Rules.List(ctx)
				if want := []int{0, 1, int(seed % 2)}; err == nil && !slices.Equal([]int{all[0].LeftOut, all[1].LeftOut, all[2].LeftOut}, want) {
					r.World.Failf("the rules are %+v, and should have left out %v", all, want)
				}
				return err
			})
		})
	})
}

// P1 gets P0's points as by a rename, while only the first rule runs. They begin with a short window, or only after an empty one.
func TestARuleThatJoinsAChainLaterStoresNoPartialWindow(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			keptFrom := 15 + 3*int(seed%2)
			r.putHours(0, 15)
			r.putHours(keptFrom, 36)
			r.keepFromHour(keptFrom)
			r.Await(3*time.Minute, r.hasPoints("a", sumsAt(anHour, keptFrom, 36)))
			r.applyRules(ruleFile(threeLevels[0]))
			r.settlesAt("a_sum", sumsAt(shortWindow, keptFrom, 36))
			r.copyLost(`a{turbine="P0"}`, series.Renaming{Labels: map[string]string{"turbine": "P1"}})
			r.put("a", 1, modelHour(keptFrom), time.Hour, slices.Repeat([]float64{1}, 36-keptFrom)...)
			r.settlesAt(sumsOf(1), sumsAt(shortWindow, keptFrom, 36))
			r.applyRules(ruleFile(threeLevels[1]))
			r.settlesAt(`a_sum_sum{turbine="P1"}`, sumsAt(longWindow, 24, 36))
		})
	})
}

// The first rule has stopped, so its statistics come long after their own retention was set.
func TestStatisticsWaitForTheNextRuleOfTheirChain(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			r.putHours(24, 36)
			r.applyRules(chainRules)
			r.settlesAt("a_sum_sum", sumsAt(longWindow, 24, 36))
			first, _, _ := strings.Cut(chainRules, "  - {name: long")
			if seed%2 == 0 { // it has then yet to begin, and has no marks
				first = strings.Replace(first, "[sum]", "[sum, max]", 1)
			}
			r.applyRulesAs(access.Grant{Name: "gone", Admin: true, Expires: sim.Epoch}, first)
			r.Sleep(5 * time.Second)
			r.putHours(0, 24)
			r.keepChainFromHour(30)
			r.Sleep(20 * time.Second)
			r.applyRules(chainRules)
			r.settlesAt("a_sum_sum", sumsAt(longWindow, 0, 36))
			r.Await(3*time.Minute, r.hasPoints("a_sum", sumsAt(shortWindow, 30, 36)))
		})
	})
}

func (r *rig) keepChainFromHour(hour int) {
	r.enforce([]cluster.RetentionRule{{Selector: `{_measurement="short"}`, KeepNanos: r.wall() - modelHour(hour) + anHour}})
}

func TestANewChainTakesHistoryThatIsOlderThanItsRetention(t *testing.T) {
	withRulesOnThree(t, func(r *rig) {
		r.putHours(0, 36)
		r.keepChainFromHour(30)
		r.applyRules(chainRules)
		r.settlesAt("a_sum_sum", sumsAt(longWindow, 0, 36))
		r.Await(3*time.Minute, r.hasPoints("a_sum", sumsAt(shortWindow, 30, 36)))
	})
}

// What is left of it is too short to be one.
func TestAnEpisodeKeepsItsEndWhenItsStartHasExpired(t *testing.T) {
	withRulesOnThree(t, func(r *rig) {
		r.put("a", 0, modelHour(0), time.Hour, 9, 9, 9, 9, 0)
		for i := range 2 {
			r.applyRules(strings.Replace(hotRule, "20s", fmt.Sprint(120+i, "m"), 1))
			r.settlesAt("hot", map[int64]float64{modelHour(0): 1, modelHour(4): 0})
			r.keepFromHour(4)
		}
	})
}

func TestAnEpisodeKeepsItsStartWhenThatHasExpired(t *testing.T) {
	withRulesOnThree(t, func(r *rig) {
		began := r.wall() - 4*anHour
		r.put("a", 0, began, 10*time.Minute, slices.Repeat([]float64{9}, 24)...)
		r.applyRules(hotRule)
		for i, keep := range []time.Duration{3 * time.Hour, time.Hour, 0} {
			r.settlesAt("hot", map[int64]float64{began: 1})
			r.Must(r.hasAlerts(map[string]int64{"hot P0": began})())
			if r.keepPlant(keep); keep == 0 { // and so the spared value goes
				r.deleteAll(chart.Deletion{Selectors: []string{"a"}, Start: began, End: began + 3*anHour + 1})
			}
			r.put("a", 0, began+3*anHour+int64(35*time.Minute)+int64(i), 0, 8)
			r.applyRules(strings.Replace(hotRule, "20s", fmt.Sprint(21+i, "s"), 1))
		}
		end := r.wall()
		r.put("a", 0, end, 0, 0)
		r.settlesAt("hot", map[int64]float64{began: 1, end: 0})
	})
}

func TestEpisodesStayFinalWhenTheirAlertReadsAnotherField(t *testing.T) {
	withRulesOnThree(t, func(r *rig) {
		r.put("a", 0, modelHour(0), time.Hour, 9, 0, 0, 9, 0)
		r.put("b", 0, modelHour(6), time.Hour, 9, 0)
		r.applyRules(hotRule)
		r.settlesAt("hot", map[int64]float64{modelHour(0): 1, modelHour(1): 0, modelHour(3): 1, modelHour(4): 0})
		r.keepFromHour(2)
		r.applyRules(strings.Replace(hotRule, "a > 5", "b > 5", 1))
		r.settlesAt("hot", map[int64]float64{modelHour(0): 1, modelHour(1): 0, modelHour(6): 1, modelHour(7): 0})
	})
}

// The longer windows leave none of the shorter ones in the one that has yet to end.
func TestOtherWindowsTakeThePlaceOfTheOldOnes(t *testing.T) {
	withRulesOnThree(t, func(r *rig) {
		r.Sleep(5 * time.Minute)
		at, minute := sim.Epoch.UnixNano()-anHour, int64(time.Minute)
		r.put("a", 0, at+58*minute, time.Minute, 1, 1, 1, 1)
		r.applyRules(hourlyRule)
		r.settlesAt("a_sum", map[int64]float64{at: 2})
		r.applyRules(strings.Replace(hourlyRule, "1h", "1m", 1))
		r.settlesAt("a_sum", map[int64]float64{at + 58*minute: 1, at + 59*minute: 1, at + 60*minute: 1, at + 61*minute: 1})
		r.applyRules(hourlyRule)
		r.settlesAt("a_sum", map[int64]float64{at: 2})
	})
}

func TestARestoredStatisticGoesIfItsPointsStayOut(t *testing.T) {
	withRulesOnThree(t, func(r *rig) {
		r.putHours(0, 3)
		r.putHours(4, 6)
		r.applyRules(chainRules)
		r.settlesAt("a_sum", map[int64]float64{modelHour(0): 3, modelHour(3): 2})
		r.expect(true, backups.Request{Action: backups.Create})
		r.deleteAll(chart.Deletion{Selectors: []string{`{turbine="P0"}`}})
		r.settlesAt("a_sum", nil)
		r.expect(true, backups.Request{Action: backups.Restore, Selectors: []string{`{turbine="P0"}`}, End: chart.BoundOf(fmt.Sprint(modelHour(4)))})
		r.settlesAt("a_sum", map[int64]float64{modelHour(0): 3})
	})
}

// P1 has only statistics left, and so have P0's first hours. Nothing says why, as in a cluster that 0.7.0 has restored.
func TestAnUpgradeKeepsTheStatisticsThatHaveNoPoints(t *testing.T) {
	t.Parallel()
	old := func(*sim.World) shape { return shape{nodes: 3, groups: 3, windows: 1, release: cluster.Version7} }
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateShape(seed, old, func(r *rig) {
			r.putHours(7, 12)
			r.put("b", 0, modelHour(0), 0, 1)
			r.applyRules(chainRules)
			r.Await(time.Minute, r.rulesAre(r.Any(), rule.OK))
			var b batch.Builder
			for turbine := range 2 {
				b.AddColumn(plant("short", turbine), "a_sum", []int64{modelHour(0), modelHour(3)}, []float64{3, 3}, 0)
			}
			r.Must(r.writeBuilt(&b))
			sums := sumsAt(shortWindow, 0, 12)
			sums[modelHour(6)] = 2
			r.settlesAt(sumsOf(0), sums)

			pause := func() {
				r.surely(func(ctx context.Context, n *node.Node) error { return n.Rules.Delete(ctx, "short") })
			}
			if seed%2 == 0 {
				pause()
			}
			r.roll(r.Machines, cluster.NewestVersion)
			r.requireVersion(cluster.NewestVersion)
			r.applyRules(chainRules)
			r.putHours(6, 7)
			r.settlesAt(sumsOf(0), sumsAt(shortWindow, 0, 12))

			pause()
			r.deleteAll(chart.Deletion{Selectors: []string{"a"}, Start: modelHour(9), End: modelHour(12)})
			r.applyRules(chainRules)
			r.settlesAt(sumsOf(0), sumsAt(shortWindow, 0, 9))
			r.Must(r.hasPoints(sumsOf(1), sumsAt(shortWindow, 0, 6))())
		})
	})
}

// A standby's clock stands in 1970 while its backup holds expiry back. A lone node must not take the present for a jump.
func TestALoneStandbyExpiresHeldPointsAfterItsPromotion(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 1, func(seed uint64) sim.Result {
		var past storeHistory
		made := simulate(seed, []int{1}, func(r *rig) {
			r.putHours(0, 3)
			r.applyRulesAs(access.Grant{Name: "gone", Admin: true, Expires: sim.Epoch}, chainRules)
			r.keepPlant(time.Hour)
			past.backUp(r, false)
		})
		if made.Err != nil {
			return made
		}
		return simulate(seed+1<<20, []int{1}, func(r *rig) {
			r.Sleep(time.Minute)
			r.followAll(past)
			(&secondSite{rig: r}).promote()
			if len(r.topology().Suspended) > 0 {
				r.Must(r.changeRules(r.Any(), admin.RetentionChange{Resume: true}))
			}
			r.applyRules(chainRules)
			r.Await(3*time.Minute, r.hasPoints("a", nil))
			r.Must(r.hasPoints("a_sum", sumsAt(shortWindow, 0, 3))())
		})
	})
}

func TestAChangedAlertLeavesNoEpisodeOpen(t *testing.T) {
	withRulesOnThree(t, func(r *rig) {
		r.put("a", 0, modelHour(0), time.Hour, 6, 6, 6, 6, 0)
		r.applyRules(hotRule)
		whole := map[int64]float64{modelHour(0): 1, modelHour(4): 0}
		r.settlesAt("hot", whole)
		r.keepFromHour(2)
		for _, limit := range []string{"7", "8"} {
			r.applyRules(strings.Replace(hotRule, "5", limit, 1))
			r.Sleep(30 * time.Second)
			all, err := r.timelines("hot")
			r.Must(err)
			for _, points := range all {
				if end := between(points, modelHour(1)+1, modelHour(2)); len(all) != 1 || len(points) != 2 || points[modelHour(0)] != 1 || !slices.Equal(slices.Collect(maps.Values(end)), []float64{0}) {
					r.World.Failf("the episodes are %v", all)
				}
			}
		}
		r.applyRules(hotRule)
		r.settlesAt("hot", whole)
	})
}

// P0 has later points of its own, and P1 has none.
func TestARuleThatBeginsAnewKeepsTheStatisticsThatOthersSent(t *testing.T) {
	withRulesOnThree(t, func(r *rig) {
		r.putHours(1, 2)
		r.applyRules(hourlyRule)
		r.settlesAt("a_sum", sumsAt(anHour, 1, 2))
		var b batch.Builder
		for turbine := range 2 {
			b.AddColumn(plant("hourly", turbine), "a_sum", []int64{modelHour(0)}, []float64{1}, 0)
		}
		r.Must(r.writeBuilt(&b))
		for _, functions := range []string{"[sum, max]", "[sum, min]"} {
			r.applyRules(strings.Replace(hourlyRule, "[sum]", functions, 1))
			r.settlesAt(sumsOf(0), sumsAt(anHour, 0, 2))
			r.Must(r.hasPoints(sumsOf(1), sumsAt(anHour, 0, 1))())
		}
	})
}

func TestAChainWaitsForNoSeriesThatFails(t *testing.T) {
	withRulesOnThree(t, func(r *rig) {
		r.putHours(0, 36)
		r.put(strings.Repeat("x", series.MaxNameBytes), 0, modelHour(0), 0, 1)
		r.applyRules(chainRules)
		r.keepChainFromHour(30)
		r.Await(3*time.Minute, r.hasPoints("a_sum", sumsAt(shortWindow, 30, 36)))
		r.Must(r.hasPoints("a_sum_sum", sumsAt(longWindow, 0, 36))())
	})
}

func TestAChainWaitsOnlyWhereAStoppedRuleWouldWrite(t *testing.T) {
	withRulesOnThree(t, func(r *rig) {
		r.putHours(0, 36)
		r.applyRules(chainRules)
		r.applyRulesAs(access.Grant{Name: "gone", Admin: true, Expires: sim.Epoch},
			`rules: [{name: own, store: {series: '{_measurement="other",turbine="P9"}', every: 3h, functions: [max], into: short}}]`)
		r.keepChainFromHour(30)
		r.Await(3*time.Minute, r.hasPoints("a_sum", sumsAt(shortWindow, 30, 36)))
	})
}

// The stopped rule would feed only P1.
func TestAChainOfThreeWaitsOnlyWhereAStoppedRuleWouldWrite(t *testing.T) {
	withRulesOnThree(t, func(r *rig) {
		const rest = `rules:
  - {name: long, store: {series: '{_measurement="short"}', every: 12h, functions: [sum], into: long}}
  - {name: days, store: {series: '{_measurement="long"}', every: 24h, functions: [sum], into: days}}`
		r.putHours(0, 36)
		r.put("a", 1, modelHour(0), time.Hour, slices.Repeat([]float64{1}, 36)...)
		r.applyRules(rest)
		for _, turbine := range []string{"P0", "P1"} {
			r.applyRules(fmt.Sprintf(`rules: [{name: %s, store: {series: '{_measurement="plant",turbine="%[1]s"}', every: 3h, functions: [sum], into: short}}]`, turbine))
		}
		r.settlesAt(`a_sum_sum{turbine="P1"}`, sumsAt(longWindow, 0, 36))
		r.applyRulesAs(access.Grant{Name: "gone", Admin: true, Expires: sim.Epoch},
			`rules: [{name: P1, store: {series: '{_measurement="plant",turbine="P1"}', every: 3h, functions: [sum, max], into: short}}]`)
		r.enforce([]cluster.RetentionRule{{Selector: `{_measurement="long"}`, KeepNanos: r.wall() - modelHour(24) + anHour}})
		r.Await(4*time.Minute, r.hasPoints(`a_sum_sum{turbine="P0"}`, sumsAt(longWindow, 24, 36)))
		r.Must(r.hasPoints(`a_sum_sum{turbine="P1"}`, sumsAt(longWindow, 0, 36))())
	})
}

// The raw points of that window are all there, but a rule reads only the statistics before it in the chain.
func TestALatePointReachesTheEndOfAChainWhoseMiddleHasExpired(t *testing.T) {
	t.Parallel()
	var broken error
	result := simulate(1, []int{3}, func(r *rig) {
		r.putHours(0, 36)
		r.applyRules(chainRules)
		r.keepChainFromHour(30)
		r.Await(3*time.Minute, r.hasPoints("a_sum", sumsAt(shortWindow, 30, 36)))
		r.put("a", 0, modelHour(0)+1, 0, 1)
		r.Sleep(2 * time.Minute)
		sums := sumsAt(longWindow, 0, 36)
		isUnchanged := r.hasPoints("a_sum_sum", sums)() == nil
		sums[modelHour(0)]++
		if broken = r.hasPoints("a_sum_sum", sums)(); isUnchanged {
			broken = errors.New("the sum is as it was")
		}
	})
	if result.Err != nil {
		t.Fatal(result.Err)
	}
	knownbug.Expect(t, "late_point_misses_end_of_chain", broken, "the sum is as it was")
}

func TestAChainFollowsAgainOnceItsLeftOutStatisticsAreRestored(t *testing.T) {
	withRulesOnThree(t, func(r *rig) {
		r.putHours(0, 12)
		r.applyRules(chainRules)
		r.keepFromHour(2)
		r.Await(3*time.Minute, r.hasPoints("a", sumsAt(anHour, 2, 12)))
		r.expect(true, backups.Request{Action: backups.Create})
		r.deleteAll(chart.Deletion{Selectors: []string{`{turbine="P0"}`}})
		r.settlesAt("a_sum", nil)
		r.expect(true, backups.Request{Action: backups.Restore, Selectors: []string{`{turbine="P0"}`}})
		r.deleteAll(chart.Deletion{Selectors: []string{"a"}, Start: modelHour(11), End: modelHour(12)})
		r.settlesAt("a_sum_sum", map[int64]float64{modelHour(0): 11})
	})
}

func TestDeletingASeriesLeavesOnlyItsFinalEpisodes(t *testing.T) {
	withRulesOnThree(t, func(r *rig) {
		r.put("a", 0, modelHour(0), time.Hour, 9, 9, 0, 9, 0)
		r.applyRules(hotRule)
		r.settlesAt("hot", map[int64]float64{modelHour(0): 1, modelHour(2): 0, modelHour(3): 1, modelHour(4): 0})
		r.keepFromHour(2)
		r.deleteAll(chart.Deletion{Selectors: []string{"a"}})
		r.settlesAt("hot", map[int64]float64{modelHour(0): 1, modelHour(2): 0})
	})
}
