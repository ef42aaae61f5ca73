package promises

import (
	"context"
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

var (
	threeLevels = [...]string{
		`{name: short, store: {series: '{_measurement="plant"}', every: 3h, functions: [sum], into: short}}`,
		`{name: long, store: {series: 'a_sum{_measurement="short"}', every: 12h, functions: [sum], into: long}}`,
		`{name: days, store: {series: 'a_sum_sum{_measurement="long"}', every: 24h, functions: [sum], into: days}}`,
	}
	threeLevelNames = [...]string{"short", "long", "days"}
)

func ruleFile(rules ...string) string { return "rules: [" + strings.Join(rules, ", ") + "]" }

// beginningAnew returns another definition of a rule, which so compares all its history.
func beginningAnew(rule string) string { return strings.Replace(rule, "[sum]", "[sum, max]", 1) }

func summed(points map[int64]float64, every int64) map[int64]float64 {
	sums := map[int64]float64{}
	for t, v := range points {
		sums[t-t%every] += v
	}
	return sums
}

// chainOver returns the first sums of 48 hours, once the points before one of those have expired.
func (r *rig) chainOver(keptFrom int) map[int64]float64 {
	r.putHours(0, 48)
	r.applyRules(ruleFile(threeLevels[:]...))
	short := sumsAt(shortWindow, 0, 48)
	r.settlesAt("a_sum_sum_sum", summed(short, 2*longWindow))
	r.keepFromHour(keptFrom)
	r.Await(3*time.Minute, r.hasPoints("a", sumsAt(anHour, keptFrom, 48)))
	return short
}

// deleteMiddle deletes the first sums of some hours while the later rules are stopped or deleted. Each rule then comes to those
// windows before the next.
func (r *rig) deleteMiddle(short map[int64]float64, from, to int, deletesRules bool) {
	if deletesRules {
		for _, name := range threeLevelNames[1:] {
			r.surely(func(ctx context.Context, n *node.Node) error { return n.Rules.Delete(ctx, name) })
		}
	} else {
		r.applyRulesAs(access.Grant{Name: "gone", Admin: true, Expires: sim.Epoch}, ruleFile(threeLevels[1:]...))
	}
	r.Sleep(5 * time.Second)
	r.deleteAll(chart.Deletion{Selectors: []string{"a_sum"}, Start: modelHour(from), End: modelHour(to)})
	maps.DeleteFunc(short, func(t int64, _ float64) bool { return modelHour(from) <= t && t < modelHour(to) })
	for _, file := range []string{
		ruleFile(beginningAnew(threeLevels[0])), ruleFile(threeLevels[1]), ruleFile(threeLevels[0]), ruleFile(beginningAnew(threeLevels[1])), ruleFile(threeLevels[2]),
	} {
		r.applyRules(file)
		r.Sleep(30 * time.Second)
	}
	r.settlesAt("a_sum", short)
	r.settlesAt("a_sum_sum", summed(short, longWindow))
	r.settlesAt("a_sum_sum_sum", summed(short, 2*longWindow))
}

// The last of the final windows may still have some of its points.
func TestTheEndOfAChainFollowsADeleteOfItsFinalMiddle(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return simulate(seed, []int{1, 3}, func(r *rig) {
			finalWindows := 2 + r.World.Rand.IntN(13)
			short := r.chainOver(3*finalWindows - int(seed/2%2))
			r.deleteMiddle(short, 3*r.World.Rand.IntN(finalWindows)*r.World.Rand.IntN(2), 3*finalWindows, seed%2 == 0)
		})
	})
}

func (r *rig) restoreOnly(backup, measurements string) {
	r.expect(true, backups.Request{Action: backups.Restore, Backup: backup, Selectors: []string{fmt.Sprintf(`{_measurement=~%q}`, measurements)}})
}

// Its raw points come back alone, and its first sums only after they were left out.
func TestAChainStoresNoPartOfADeletedDeviceAndFollowsOnceAllIsBack(t *testing.T) {
	withRulesOnThree(t, func(r *rig) {
		short := r.chainOver(39)
		r.expect(true, backups.Request{Action: backups.Create})
		r.deleteAll(chart.Deletion{Selectors: []string{`{turbine="P0"}`}})
		r.settlesAt(`{turbine="P0"}`, nil)
		r.restoreOnly("", "plant")
		r.settlesAt("a_sum", sumsAt(shortWindow, 39, 48))
		r.settlesAt("a_sum_sum", nil)

		r.restoreOnly("", "short|long")
		r.settlesAt("a_sum_sum_sum", summed(short, 2*longWindow))
		r.deleteMiddle(short, 0, 39, false)
	})
}

// Nobody has erased those first sums: they are yet to be restored.
func TestTheEndOfAChainKeepsAWindowWhoseMiddleIsNotBack(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 1, func(seed uint64) sim.Result {
		var past storeHistory
		if made := simulate(seed, []int{3}, func(r *rig) { r.chainOver(39); past.backUp(r, false) }); made.Err != nil {
			return made
		}
		return simulate(seed+1<<20, []int{3}, func(r *rig) {
			r.Sleep(past[0].made.Taken.Sub(sim.Epoch))
			r.putStore(past[0].files)
			r.applyRules(ruleFile(threeLevels[:2]...))
			r.surely(func(ctx context.Context, n *node.Node) error { return n.Rules.Delete(ctx, "long") })
			r.restoreOnly(past[0].made.ID, "long")
			r.restoreOnly(past[0].made.ID, "plant")
			r.settlesAt("a_sum", sumsAt(shortWindow, 39, 48))
			r.applyRules(ruleFile(threeLevels[1]))
			r.Sleep(time.Minute)
			all, err := r.timelines("a_sum_sum")
			if r.Must(err); all[series.Series{Name: "a_sum_sum", Device: plant("long", 0)}][modelHour(36)] != 12 {
				r.World.Failf("the sums are %v, and the last should still be whole", all)
			}
		})
	})
}
