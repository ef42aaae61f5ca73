package promises

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/storage/leaders"
)

const plantTurbines = 4

// Whatever comes late, or is deleted or replaced, and whatever fails meanwhile, what rules store ends up as their models say.
func TestRulesMissNoWindowOrEpisodeUnderFaults(t *testing.T) {
	t.Parallel()
	for name, bits := range map[string]uint64{"faults": 0, "splits": growing, "transfers": shuffling, "both": growing | shuffling, "offloading": offloading} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			totals := sim.Seeds(t, 3, func(seed uint64) sim.Result { return simulate(seed|bits, []int{1, 3, 4, 5}, (*rig).tormentRules) })
			if totals["statistics checked"] == 0 || totals["alerts checked"] == 0 {
				t.Errorf("the simulation no longer reaches both kinds of rule: %v", totals)
			}
		})
	}
}

func TestRuleSeedsRepeat(t *testing.T) {
	t.Parallel()
	sim.Repeats(t, 1, func(seed uint64) sim.Result { return simulate(seed, []int{3}, (*rig).tormentRules) })
}

func (r *rig) tormentRules() {
	w, op := r.World, operator{rig: r}
	for range 10 {
		r.changePlant()
	}
	r.applyRules(plantRules)
	for turbine := range plantTurbines {
		r.every(2*time.Second, func() { _ = r.writeBuilt(r.plantPoints(turbine, r.wall()-int64(w.Between(0, 3*time.Second)), 1)) })
	}
	r.every(time.Second, r.changePlant)
	r.every(10*time.Second, func() { r.pager.down = w.Chance(0.3) })
	r.every(5*time.Second, op.disturb)
	r.Torment(sim.Plan{For: 40 * time.Second, Moments: moments})
	r.stopClients()
	r.pager.down = false
	op.awaitRecovery()
	r.Sleep(time.Duration(holdOfB))
	r.Await(90*time.Second, func() error { return errors.Join(r.agreeWithModels(plantTurbines), r.awaitsLatePoints(plantTurbines)) })
	for turbine := range plantTurbines { // which ends what is still open
		r.put("a", turbine, r.wall(), 0, -1)
	}
	r.Await(time.Minute, r.hasAlerts(map[string]int64{}))
	r.Await(time.Minute, r.isFiring())
}

// plantPoints has so many lines up to a time, whose values change seldom enough to make episodes.
func (r *rig) plantPoints(turbine int, last int64, lines int) *batch.Builder {
	rng, device, b := r.World.Rand, plant("plant", turbine), new(batch.Builder)
	for i := range int64(lines) {
		t := []int64{last - last%int64(100*time.Millisecond) - i*int64(time.Second)}
		b.AddColumn(device, "a", t, []float64{float64(rng.IntN(6))}, 0)
		if rng.IntN(4) > 0 {
			b.AddColumn(device, "b", t, []float64{float64(rng.IntN(2))}, 0)
		}
		if rng.IntN(6) == 0 {
			b.AddText(series.Series{Name: "mode", Device: device}, t, []string{[]string{"RUN", "RUN", "RUN", "RUN", "CURTAILED", "IN SERVICE"}[rng.IntN(6)]}, 0)
		}
	}
	return b
}

// changePlant writes, deletes or replaces points of any age.
func (r *rig) changePlant() {
	w, turbine := r.World, r.World.Rand.IntN(plantTurbines)
	ages := []time.Duration{10 * time.Second, time.Minute, 6 * time.Minute, history / 2}
	at := r.wall() - int64(w.Between(0, ages[w.Rand.IntN(len(ages))]))
	span, name := chart.Range{Start: at - int64(w.Between(time.Second, time.Minute)), End: at}, series.Series{Name: r.someHeldField(), Device: plant("plant", turbine)}
	switch w.Rand.IntN(6) {
	case 0:
		deletion := &chart.Deletion{Exact: []series.Series{name}, Start: span.Start, End: span.End}
		if w.Chance(0.1) {
			deletion.Start = 0
		}
		_ = r.on(r.Any(), requestLimit, func(ctx context.Context, n *node.Node) error {
			_, err := n.Leaders.Delete(ctx, deletion, nil)
			return err
		})
	case 1:
		rows := []*chart.Line{{Series: name, T: []int64{span.Start, span.End - 1}, V: []float64{9, 0}}}
		_ = r.on(r.Any(), requestLimit, func(ctx context.Context, n *node.Node) error {
			_, err := n.Replace(ctx, &chart.Replacement{Range: &span, Next: func() (row *chart.Line, _ series.Type, _ error) {
				if len(rows) == 0 {
					return nil, 0, io.EOF
				}
				row, rows = rows[0], rows[1:]
				return row, series.Float, nil
			}}, 1<<20)
			return err
		})
	default:
		_ = r.writeBuilt(r.plantPoints(turbine, at, []int{1, 5, 20, 2 * bulkPoints}[w.Rand.IntN(4)]))
	}
}

func withRulesOnThree(t *testing.T, main func(*rig)) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result { return simulate(seed, []int{3}, main) })
}

const hotRule = `rules: [{name: hot, alert: {devices: '{_measurement="plant"}', when: a > 5, for: 20s}, notify: "http://alertmanager"}]`

func TestAnAlertOpensAndClosesAsStatesSay(t *testing.T) {
	withRulesOnThree(t, func(r *rig) {
		long := r.wall() - int64(30*time.Hour)
		r.put("a", 1, long-int64(time.Hour), time.Hour, 0, 9, 8, 7)
		r.applyRules(hotRule)
		since := r.wall()
		r.put("a", 0, since, 0, 9)
		open := map[string]int64{"hot P1": long}
		r.Await(10*time.Second, r.hasAlerts(open))
		for r.wall() < since+int64(19*time.Second) {
			r.Must(r.hasAlerts(open)())
			r.Sleep(500 * time.Millisecond)
		}
		open["hot P0"] = since
		r.Await(5*time.Second, r.hasAlerts(open))
		r.Await(3*time.Second, r.isFiring("hot P0", "hot P1"))

		// Late points move a start, and add an episode of which nobody is told.
		r.put("a", 1, long+int64(time.Minute), 0, 0)
		r.put("a", 2, long, time.Minute, 9, 0)
		open["hot P1"] = long + int64(time.Hour)
		r.Await(10*time.Second, r.hasAlerts(open))
		r.Await(10*time.Second, r.hasPoints(`hot{turbine="P2"}`, map[int64]float64{long: 1, long + int64(time.Minute): 0}))
		r.Await(10*time.Second, r.hasPoints(`hot{turbine="P1"}`, map[int64]float64{long: 1, long + int64(time.Minute): 0, open["hot P1"]: 1}))
		if _, paged := r.pager.endsAt["hot P2"]; paged {
			r.World.Failf("Alertmanager was told of the past")
		}

		// What closes while Alertmanager is down reaches it, even if all nodes restart. So does what it has forgotten.
		r.pager.down = true
		end := r.wall()
		r.put("a", 0, end, 0, 1)
		delete(open, "hot P0")
		r.Await(5*time.Second, r.hasAlerts(open))
		r.Await(5*time.Second, r.rulesAre(r.Any(), rule.CannotNotify))
		r.restartAll(func(*sim.Machine) {})
		delete(r.pager.endsAt, "hot P1")
		r.pager.down = false
		r.Await(5*time.Second, r.isFiring("hot P1"))
		r.Must(r.hasPoints(`hot{turbine="P0"}`, map[int64]float64{since: 1, end: 0})())
		clear(r.pager.endsAt)
		r.Await(15*time.Second, r.isFiring("hot P1"))

		r.surely(func(ctx context.Context, n *node.Node) error { return n.Rules.Delete(ctx, "hot") })
		r.Must(r.hasAlerts(map[string]int64{})())
		r.Await(10*time.Second, r.isFiring())
	})
}

// hasPoints is about the one series of a selector.
func (r *rig) hasPoints(selector string, want map[int64]float64) func() error {
	return func() error {
		all, err := r.timelines(selector)
		for name := range all {
			return all.differFrom(timelines{name: want})
		}
		if err == nil && len(want) > 0 {
			err = errors.New(selector + " has no points")
		}
		return err
	}
}

// The screen carries each input's last value from round to round, and must notice when that changes.
func TestALatePointOfARareInputOpensAnAlert(t *testing.T) {
	withRulesOnThree(t, func(r *rig) {
		r.put("b", 0, r.wall()-int64(time.Hour), 0, 9)
		r.every(time.Second, func() { r.put("a", 0, r.wall(), 0, 5) })
		r.applyRules(`rules: [{name: hot, alert: {devices: '{_measurement="plant"}', when: a > b}}]`)
		for _, age := range []time.Duration{30 * time.Minute, 10 * time.Second} {
			r.Sleep(30 * time.Second)
			r.put("b", 0, r.wall()-int64(age), 0, 1)
			r.Await(10*time.Second, func() error {
				if open, err := r.openAlerts(r.Any()); err != nil || len(open) == 0 {
					return cmp.Or(err, errors.New("no alert is open"))
				}
				return nil
			})
			r.put("b", 0, r.wall()-int64(age/2), 0, 9)
			r.Await(10*time.Second, r.hasAlerts(map[string]int64{}))
		}
		r.stopClients()
	})
}

func TestALatePointChangesTheEpisodesInWhichItsValueHolds(t *testing.T) {
	withRulesOnThree(t, func(r *rig) {
		at := func(hour int64) int64 { return sim.Epoch.UnixNano() + (hour-9)*int64(time.Hour) }
		r.put("b", 0, at(0), 6*time.Hour, 9, 9)
		r.put("a", 0, at(0), time.Hour, 0, 0, 0, 5, 0, 0, 0, 5, 0)
		r.applyRules(`rules: [{name: hot, alert: {devices: '{_measurement="plant"}', when: a > b}}]`)
		r.Await(time.Minute, r.rulesAre(r.Any(), rule.OK))
		r.put("b", 0, at(1), 0, 1)
		r.Await(20*time.Second, r.hasPoints("hot", map[int64]float64{at(3): 1, at(4): 0}))
	})
}

// Such a split gives the child no device, whatever their hashes are.
func TestRulesFindEveryDeviceOfAPlacedClusterThatHasSplit(t *testing.T) {
	t.Parallel()
	placed(t, 1, shape{nodes: 3, groups: 2, placeBy: "turbine"}, func(r *rig) {
		r.Must(r.fixGroups(false))
		r.Await(recoveryLimit, r.hasGroups(8))
		r.applyRules(hourlyRule)
		r.applyRules(hotRule)
		at, open := sim.Epoch.Add(-2*time.Hour).UnixNano(), map[string]int64{}
		for i := range int64(2) {
			for turbine := range 8 {
				r.put("a", turbine, at+i, 0, 9)
				open[fmt.Sprint("hot P", turbine)] = at
			}
			for turbine := range 8 {
				r.Await(time.Minute, r.hasPoints(sumsOf(turbine), map[int64]float64{at: float64(9 + 9*i)}))
			}
			r.Await(10*time.Second, r.hasAlerts(open))
		}
	})
}

// A seal or a merge of its results clashes as this stray point does.
func TestARuleOutlastsAClashOfItsReplacement(t *testing.T) {
	withRulesOnThree(t, func(r *rig) {
		at, hour := sim.Epoch.Add(-3*time.Hour).UnixNano(), int64(time.Hour)
		r.put("a", 0, at, time.Hour, 1, 1)
		r.applyRules(hourlyRule)
		r.Await(time.Minute, r.rulesAre(r.Any(), rule.OK))
		var stray batch.Builder
		stray.AddColumn(plant("hourly", 0), "a_sum", []int64{at + 1}, []float64{7}, 0)
		clash := r.aside(func() {
			r.awaitCall("home.Stage", always)
			r.Must(r.writeBuilt(&stray))
		})
		r.put("a", 0, at+1, 59*time.Minute+59*time.Second, 1, 0, 1)
		clash()
		r.Sleep(time.Second)
		r.Must(r.hasPoints("a_sum", map[int64]float64{at: 2, at + hour: 2})())
	})
}

func TestAnAlertClosesOnTimeWhileItsFormerGroupKeepsChangingLeaders(t *testing.T) {
	t.Parallel()
	placed(t, 2, threeGroups, func(r *rig) {
		r.moveAllTo(1)
		since := r.wall() - int64(time.Hour)
		r.put("a", 0, since, 0, 9)
		r.applyRules(hotRule)
		r.Await(10*time.Second, r.isFiring("hot P0"))
		restartLeader := func() {
			m := r.leaderOf(1)
			m.Kill()
			r.Sleep(3 * time.Second)
			m.Start()
			r.Await(time.Minute, r.ready)
		}
		for range 3 { // one of them meets a round under way, and so leaves doubt
			restartLeader()
		}
		r.moveAllTo(2)
		restartLeader()
		r.Sleep(3 * time.Second)
		r.Must(r.hasAlerts(map[string]int64{"hot P0": since})())
		r.put("a", 0, r.wall(), 0, 0)
		r.Await(5*time.Second, r.hasAlerts(map[string]int64{}))
		for range 60 {
			r.Must(r.hasAlerts(map[string]int64{})())
			r.Sleep(500 * time.Millisecond)
		}
		r.Must(r.isFiring()())
	})
}

// The hand-over is slow, so the taker has stored the end before it hears that the alert was open.
func TestAnEpisodeThatEndsBeforeItsHandOverEndsOnce(t *testing.T) {
	t.Parallel()
	placed(t, 3, threeGroups, func(r *rig) {
		r.moveAllTo(1)
		since := r.wall() - int64(time.Hour)
		r.put("a", 0, since, 0, 9)
		r.applyRules(hotRule)
		r.Await(10*time.Second, r.isFiring("hot P0"))
		until := r.World.Now() + 15*time.Second
		for _, m := range r.Machines {
			m.Net.OnCall = func(method string) {
				if method == "rules.HandOver" && r.World.Now() < until {
					m.Process.Sleep(until - r.World.Now())
				}
			}
		}
		r.moveAllTo(2)
		end := r.wall()
		r.put("a", 0, end, 0, 0)
		r.Sleep(40 * time.Second)
		r.Must(errors.Join(r.hasPoints("hot", map[int64]float64{since: 1, end: 0})(), r.isFiring()()))
	})
}

func TestANodeThatIsCutOffPassesNoOldAlertsForCurrentOnes(t *testing.T) {
	withRulesOnThree(t, func(r *rig) {
		for i, lone := range r.Machines[:2] { // the first misses the rule itself
			cutAt := r.wall()
			isNear := func(t int64) bool { return cutAt-int64(10*time.Second) < t && t < cutAt+int64(time.Second) }
			if lone.Isolate(); i == 0 {
				r.Sleep(5 * time.Second)
				r.applyRules(hotRule)
			}
			r.put("a", i, r.wall(), 0, 9)
			r.Sleep(time.Minute)
			if all, err := r.listAlerts(r.Machines[2]); err != nil || len(all.Open) != i+1 || all.Until != 0 || all.Unevaluated {
				r.World.Failf("the others list %+v, %v", all, err)
			}
			if all, err := r.listAlerts(lone); (err != nil) != (i == 0) || err == nil && (len(all.Open) != i || !isNear(all.Until) || !all.Unevaluated) {
				r.World.Failf("a node that was cut off at %d lists %+v, %v", cutAt, all, err)
			}
			r.Network.Heal()
			r.Sleep(30 * time.Second)
		}
	})
}

func TestAnOutageClosesNoAlertAndMakesNothingSilent(t *testing.T) {
	withRulesOnThree(t, func(r *rig) {
		last := r.wall() - int64(time.Hour)
		r.put("power", 0, last, 0, 1)
		r.put("a", 0, last, 0, 9)
		sending := true
		r.every(2*time.Second, func() {
			var b batch.Builder
			if b.AddColumn(plant("plant", 1), "power", []int64{r.wall()}, []float64{1}, 0); sending {
				_ = r.writeBuilt(&b)
			}
		})
		r.applyRules(hotRule)
		r.applyRules(`rules: [{name: silent, alert: {series: power, silent_for: 20s}, notify: "http://alertmanager"}]`)
		open := map[string]int64{"hot P0": last, "silent P0": last}
		r.Await(10*time.Second, r.hasAlerts(open))

		r.Sleep(2 * time.Second) // for every node to hear of the rules
		left := r.Machines[r.World.Rand.IntN(3)]
		for _, m := range r.Machines {
			if m != left {
				m.Kill()
			}
		}
		sending = false
		r.Await(20*time.Second, r.rulesAre(left, rule.CannotEvaluate))
		r.Sleep(2 * time.Minute)
		if got, err := r.openAlerts(left); err != nil || !maps.Equal(got, open) {
			r.World.Failf("in an outage the alerts are %v, %v", got, err)
		}
		if !slices.ContainsFunc(r.problems(left), func(p string) bool { return strings.HasPrefix(p, "rule hot: cannot evaluate") }) {
			r.World.Failf("the status is %q", r.problems(left))
		}
		for _, m := range r.Machines {
			m.Start()
		}
		r.Await(time.Minute, r.ready)
		r.Sleep(10 * time.Second) // the sender is slow to come back
		sending = true
		r.Sleep(30 * time.Second)
		r.Must(r.hasAlerts(open)())
		r.Must(r.isFiring("hot P0", "silent P0")())
		r.Must(r.hasPoints(`silent{turbine="P1"}`, nil)())
		if _, paged := r.pager.endsAt["silent P1"]; paged {
			r.World.Failf("the outage made a turbine look silent")
		}

		// A real silence is noticed, and late points take it out of the record again.
		sending = false
		began := r.wall()
		r.Await(27*time.Second, r.isFiring("hot P0", "silent P0", "silent P1"))
		sending = true
		r.Await(10*time.Second, r.isFiring("hot P0", "silent P0"))
		r.Sleep(6 * time.Minute)
		if r.hasPoints(`silent{turbine="P1"}`, nil)() == nil {
			r.World.Failf("the silence has left no episode")
		}
		r.put("power", 1, began, 10*time.Second, 1, 1, 1)
		r.Await(10*time.Second, r.hasPoints(`silent{turbine="P1"}`, nil))
		r.stopClients()
	})
}

const hourlyRule = `rules: [{name: hourly, store: {series: ['{_measurement="plant"}'], every: 1h, functions: [sum], into: hourly}}]`

func (r *rig) keepPlant(keep time.Duration) {
	r.Must(r.changeRules(r.Any(), admin.RetentionChange{RetentionRule: admin.RetentionRule{Selector: `{_measurement="plant"}`, Keep: keep}}))
}

// expireIntoAWindow has six points in each of the last four hours, and lets the first nine expire as soon as the rule is there.
func (r *rig) expireIntoAWindow() (hours []int64, sums map[int64]float64) {
	sums = map[int64]float64{}
	for i := range 4 {
		hours = append(hours, sim.Epoch.Add(time.Duration(i-4)*time.Hour).UnixNano())
		sums[hours[i]] = 6
		r.put("a", 0, hours[i], 10*time.Minute, 1, 1, 1, 1, 1, 1)
	}
	r.applyRules(hourlyRule)
	r.keepPlant(159 * time.Minute)
	r.Await(2*time.Minute, func() error {
		all, err := r.timelines("a")
		if err == nil && len(all[series.Series{Name: "a", Device: plant("plant", 0)}]) != 15 {
			err = errors.New("the points have not expired")
		}
		return err
	})
	r.Must(r.hasPoints("a_sum", sums)())
	return hours, sums
}

func TestStatisticsAreStoredBeforeExpiryAndAreThenFinal(t *testing.T) {
	withRulesOnThree(t, func(r *rig) {
		hours, sums := r.expireIntoAWindow()
		settles := func() {
			r.Sleep(time.Minute)
			r.Must(r.hasPoints("a_sum", sums)())
		}
		r.put("a", 0, hours[1]+int64(55*time.Minute), time.Hour, 10, 10)
		sums[hours[2]] += 10
		settles()

		r.keepPlant(0)
		r.put("a", 0, hours[0]+1, 0, 10)
		r.surely(func(ctx context.Context, n *node.Node) error { return n.Rules.Delete(ctx, "hourly") })
		r.applyRules(hourlyRule)
		settles()

		_, err := r.deleteVia(r.Any(), chart.Deletion{Selectors: []string{"a"}})
		r.Must(err)
		delete(sums, hours[2])
		delete(sums, hours[3])
		settles()
	})
}

// The steps are those of a slow rename of P0 to P1. Its statistics are copied before its points, after them, or not at all.
// From seed 4 on, retention may have been relaxed.
func TestARenameChangesNoFinalStatistic(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 6, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			hours, sums := r.expireIntoAWindow()
			r.surely(func(ctx context.Context, n *node.Node) error { return n.Leaders.Seal(ctx) })
			r.Sleep(2 * time.Minute) // until the expired points have left the heads and slices
			record := func(ended bool) {
				r.surely(func(ctx context.Context, n *node.Node) error {
					_, err := n.ChangeRename(ctx, admin.RenameChange{Command: "rename", Ended: ended})
					return err
				})
			}
			copyStatisticsIf := func(now bool) {
				var b batch.Builder
				if b.AddColumn(plant("hourly", 1), "a_sum", hours, []float64{6, 6, 6, 6}, 0); now {
					r.Must(r.writeBuilt(&b))
				}
			}
			old, renaming := []string{`a{turbine="P0"}`}, series.Renaming{Labels: map[string]string{"turbine": "P1"}}
			pick := leaders.SparedRequest{Selectors: old, First: math.MinInt64, Last: math.MaxInt64}
			if record(false); (seed-1)/3%2 == 1 {
				r.keepPlant(0)
			}
			r.surely(func(ctx context.Context, n *node.Node) error {
				_, err := n.Leaders.SendLost(ctx, 0, pick, renaming)
				return err
			})
			copyStatisticsIf(seed%3 == 0)
			r.put("a", 1, hours[1]+int64(30*time.Minute), 10*time.Minute, slices.Repeat([]float64{1}, 15)...)
			r.Sleep(time.Minute)
			copyStatisticsIf(seed%3 == 1)

			baton, _ := r.takeBaton(r.Any())
			r.surely(func(ctx context.Context, n *node.Node) error {
				_, err := n.Leaders.MoveSpared(ctx, baton, pick, renaming)
				return err
			})
			r.keepBaton(r.Any(), baton, false)
			_, err := r.deleteVia(r.Any(), chart.Deletion{Selectors: old})
			r.Must(err)
			record(true)
			r.Sleep(time.Minute)
			r.Must(r.hasPoints(`a_sum{turbine="P0"}`, map[int64]float64{hours[0]: 6, hours[1]: 6})())
			if seed%3 == 2 {
				delete(sums, hours[0])
				delete(sums, hours[1])
			}
			r.Must(r.hasPoints(`a_sum{turbine="P1"}`, sums)())
		})
	})
}

func TestARuleThatIsAppliedAgainFollowsTheDeletesThatItMissed(t *testing.T) {
	withRulesOnThree(t, func(r *rig) {
		const file = `rules: [{name: hourly, store: {series: '{_measurement="plant"}', every: 1h, functions: sum, into: hourly}},
  {name: hot, alert: {devices: '{_measurement="plant"}', when: a > 5, hold: 1m}}]`
		at := sim.Epoch.Add(-2 * time.Hour).UnixNano()
		for turbine := range 3 {
			r.put("a", turbine, at, 0, 9)
		}
		applyFor := func(turbines string) {
			scope := []string{`{turbine=~"` + turbines + `"}`}
			caller, err := (&access.Grant{Name: "owner", Read: scope, Write: scope, Expires: time.Unix(0, r.wall()).Add(time.Minute)}).Caller()
			r.Must(err)
			r.surely(func(ctx context.Context, n *node.Node) error {
				_, err := n.Rules.Apply(access.With(ctx, caller), &rule.Application{File: file})
				return err
			})
		}
		wantResults := func(turbine string, stored bool) {
			sums, episodes := map[int64]float64{at: 9}, map[int64]float64{at: 1, at + int64(time.Minute): 0}
			if !stored {
				sums, episodes = nil, nil
			}
			r.Await(40*time.Second, r.hasPoints(`a_sum{turbine="`+turbine+`"}`, sums))
			r.Await(10*time.Second, r.hasPoints(`hot{turbine="`+turbine+`"}`, episodes))
		}
		applyFor("P0|P1|P2")
		wantResults("P0", true)
		r.Await(2*time.Minute, r.rulesAre(r.Any(), rule.CannotEvaluate))
		_, err := r.deleteVia(r.Any(), chart.Deletion{Selectors: []string{`a{turbine=~"P0|P2"}`}})
		r.Must(err)
		applyFor("P0|P1")
		wantResults("P0", false)
		r.Await(10*time.Second, r.rulesAre(r.Any(), rule.OK))
		wantResults("P1", true)
		wantResults("P2", true) // which the rule no longer reads
	})
}

func TestNoFaultLetsPointsExpireBeforeTheirStatistics(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 6, func(seed uint64) sim.Result {
		return simulate(seed|seed%2*growing|(seed-1)/4%2*shuffling, []int{3, 4, 5}, func(r *rig) {
			for turbine := range 3 * plantTurbines {
				b := r.plantPoints(turbine, r.wall()-int64(r.World.Between(5*time.Minute, history)), 30)
				r.Await(recoveryLimit, func() error { return r.writeBuilt(b) })
			}
			all, err := r.timelines(`{turbine=~"P.*"}`)
			r.Must(err)
			want, _ := all.wantedStatistics()
			applied := r.aside(func() {
				r.Sleep(r.World.Between(0, 10*time.Second))
				r.applyRules(plantRules)
				r.surely(func(ctx context.Context, n *node.Node) error {
					_, err := n.ChangeRetention(ctx, admin.RetentionChange{RetentionRule: admin.RetentionRule{Selector: `{_measurement="plant"}`, Keep: 20 * time.Second}})
					return err
				})
			})
			r.Torment(sim.Plan{For: 20 * time.Second, Moments: moments})
			applied()
			r.stopClients()
			r.Await(recoveryLimit, r.hasPoints(`a{_measurement="plant"}`, nil))
			r.Await(recoveryLimit, r.hasPoints(`b{_measurement="plant"}`, nil))
			r.Await(recoveryLimit, func() error {
				all, err = r.timelines(`{_measurement="plant_10s"}`)
				return err
			})
			r.Must(all.differFrom(want))
		})
	})
}

func TestPointsOutlastTheirRetentionUntilTheirWindowEnds(t *testing.T) {
	withRulesOnThree(t, func(r *rig) {
		r.applyRules(strings.Replace(hourlyRule, "1h", "2m", 1))
		r.keepPlant(10 * time.Second)
		for range 10 {
			r.put("a", 0, r.wall(), 0, 1)
			r.Sleep(10 * time.Second)
		}
		r.Await(time.Minute, r.hasPoints("a_sum", map[int64]float64{sim.Epoch.UnixNano(): 10}))
		r.Await(20*time.Second, r.hasPoints("a", nil))
	})
}

func TestRulesComeBackFromABackupAndIdleOnAStandby(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		var (
			past  storeHistory
			hours []int64
			sums  map[int64]float64
		)
		made := simulate(seed, []int{1, 3}, func(r *rig) {
			hours, sums = r.expireIntoAWindow()
			r.put("a", 1, hours[3], 0, 9)
			r.applyRules(strings.Replace(hotRule, "20s", "1s", 1))
			r.Await(time.Minute, r.rulesAre(r.Any(), rule.OK))
			past.backUp(r, false)
		})
		if made.Err != nil {
			return made
		}
		return simulate(seed+1<<20, []int{1, 3, 4}, func(r *rig) {
			r.Sleep(3 * time.Minute)
			if r.putStore(past[0].files); seed%2 == 0 {
				_, err := r.act(backups.Request{Action: backups.Restore}, recoveryLimit, ignoreProgress)
				r.Must(err)
			} else {
				r.Must(r.followVia(r.Any()))
				r.awaitShown(past[0].made.ID)
				r.Sleep(30 * time.Second)
				r.Must(errors.Join(r.rulesAre(r.Any(), rule.Idle)(), r.isFiring()()))
				(&secondSite{rig: r}).order(admin.StandbyChange{Promote: admin.PromoteNewest})
			}
			r.Await(time.Minute, r.isFiring("hot P1"))
			r.put("a", 0, hours[1]+int64(55*time.Minute), time.Hour, 1, 1)
			sums[hours[2]]++
			r.Sleep(time.Minute)
			r.Must(r.hasPoints(`a_sum{turbine="P0"}`, sums)())
		})
	})
}

func TestRulesWaitForAnUpgrade(t *testing.T) {
	t.Parallel()
	old := func(*sim.World) shape { return shape{nodes: 3, groups: 2, windows: 1, release: cluster.Version6} }
	result := simulateShape(1, old, func(r *rig) {
		err := r.on(r.Any(), requestLimit, func(ctx context.Context, n *node.Node) error {
			_, err := n.Rules.Apply(ctx, &rule.Application{File: hotRule})
			return err
		})
		if !cluster.Is(err, cluster.BadRequest) || r.topology().HasRules {
			r.World.Failf("a cluster at version 6 answers a rule with %v", err)
		}
	})
	if result.Err != nil {
		t.Error(result.Err)
	}
}
