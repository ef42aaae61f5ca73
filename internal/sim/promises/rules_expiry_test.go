package promises

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

var twoMinutesRule = strings.Replace(hourlyRule, "1h", "2m", 1)

func TestATransferExpiresNoPointBeforeItsStatistics(t *testing.T) {
	t.Parallel()
	placed(t, 2, threeGroups, func(r *rig) {
		r.applyRules(twoMinutesRule)
		r.keepPlant(8 * time.Second)
		for _, group := range []cluster.GroupID{0, 1, 0, 2} {
			for turbine := range plantTurbines {
				r.put("a", turbine, r.wall(), 0, 1)
			}
			r.Sleep(10 * time.Second)
			r.moveAllTo(group)
		}
		r.Await(3*time.Minute, r.hasPoints("a", nil))
		for turbine := range plantTurbines {
			r.Must(r.hasPoints(sumsOf(turbine), map[int64]float64{sim.Epoch.UnixNano(): 4})())
		}
	})
}

func sumsOf(turbine int) string { return fmt.Sprintf(`a_sum{turbine="P%d"}`, turbine) }

// afterBackups goes on from the last backup of a source, in a cluster that was restored from it, or that followed all and was promoted.
func afterBackups(t *testing.T, source func(*storeHistory, *rig), main func(*rig)) {
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		var past storeHistory
		if made := simulate(seed, []int{1, 3}, func(r *rig) { source(&past, r) }); made.Err != nil {
			return made
		}
		return simulate(seed+1<<20, []int{3, 4}, func(r *rig) {
			last := past[len(past)-1]
			if r.Sleep(last.made.Taken.Sub(sim.Epoch)); seed%2 == 0 {
				r.putStore(last.files)
				_, err := r.act(backups.Request{Action: backups.Restore}, recoveryLimit, ignoreProgress)
				r.Must(err)
			} else {
				r.followAll(past)
				(&secondSite{rig: r}).promote()
			}
			main(r)
		})
	})
}

func (r *rig) followAll(past storeHistory) {
	for i, one := range past {
		if r.putStore(one.files); i == 0 {
			r.Must(r.followVia(r.Any()))
		}
		r.awaitShown(one.made.ID)
	}
}

// Between backups that have no such points, the standby's cut-offs go back.
func TestAStandbyExpiresNoPointBeforeItsStatistics(t *testing.T) {
	t.Parallel()
	sums := map[int64]float64{sim.Epoch.UnixNano(): 8, sim.Epoch.Add(2 * time.Minute).UnixNano(): 8}
	afterBackups(t, func(h *storeHistory, r *rig) {
		r.applyRules(twoMinutesRule)
		r.keepPlant(30 * time.Second)
		for _, start := range []time.Duration{10 * time.Second, 130 * time.Second} {
			r.Sleep(start - r.World.Now())
			for i := range 8 {
				r.put("a", 0, r.wall(), 0, 1)
				if r.Sleep(10 * time.Second); i%7 == 0 {
					h.backUp(r, false)
				}
			}
		}
	}, func(r *rig) {
		r.Await(2*time.Minute, r.hasPoints("a_sum", sums))
		if len(r.topology().Suspended) == 0 {
			r.Await(time.Minute, r.hasPoints("a", nil))
		}
	})
}

func TestAWindowThatAStoppedRuleHeldBackIsNotFinalAfterAPromotion(t *testing.T) {
	t.Parallel()
	at := sim.Epoch.Add(-2 * time.Hour).UnixNano()
	afterBackups(t, func(h *storeHistory, r *rig) {
		caller, err := (&access.Grant{Name: "owner", Admin: true, Expires: time.Unix(0, r.wall()).Add(20 * time.Second)}).Caller()
		r.Must(err)
		r.put("a", 0, at, 0, 1)
		r.surely(func(ctx context.Context, n *node.Node) error {
			_, err := n.Rules.Apply(access.With(ctx, caller), &rule.Application{File: hourlyRule})
			return err
		})
		r.Await(10*time.Second, r.hasPoints("a_sum", map[int64]float64{at: 1}))
		r.Await(time.Minute, r.rulesAre(r.Any(), rule.CannotEvaluate))
		r.put("a", 0, at+1, 0, 1)
		r.keepPlant(time.Minute)
		h.backUp(r, false)
	}, func(r *rig) {
		r.Sleep(10 * time.Second)
		r.applyRules(hourlyRule)
		r.Await(time.Minute, r.hasPoints("a_sum", map[int64]float64{at: 2}))
	})
}

func (r *rig) deleteAll(d chart.Deletion) {
	_, err := r.deleteVia(r.Any(), d)
	r.Must(err)
}

// The turbines lose their first point, their last, both, and none.
func TestResultsFollowADeleteThatCameJustBeforeABackup(t *testing.T) {
	t.Parallel()
	first, last := sim.Epoch.Add(-4*time.Hour).UnixNano(), sim.Epoch.Add(-2*time.Hour).UnixNano()
	haveResults := func(r *rig, times ...[]int64) func() error {
		return func() (failure error) {
			for turbine, own := range times {
				sums, episodes := map[int64]float64{}, map[int64]float64{}
				for _, t := range own {
					sums[t], episodes[t], episodes[t+int64(time.Minute)] = 9, 1, 0
				}
				failure = errors.Join(failure, r.hasPoints(sumsOf(turbine), sums)(), r.hasPoints(fmt.Sprintf(`hot{turbine="P%d"}`, turbine), episodes)())
			}
			return failure
		}
	}
	both := []int64{first, last}
	afterBackups(t, func(h *storeHistory, r *rig) {
		for turbine := range plantTurbines {
			r.put("a", turbine, first, 2*time.Hour, 9, 9)
		}
		r.applyRules(hourlyRule)
		r.applyRules(`rules: [{name: hot, alert: {devices: '{_measurement="plant"}', when: a > 5, hold: 1m}}]`)
		r.Await(time.Minute, haveResults(r, both, both, both, both))
		h.backUp(r, false)
		r.deleteAll(chart.Deletion{Selectors: []string{`a{turbine=~"P0|P2"}`}, Start: first, End: first + 1})
		r.deleteAll(chart.Deletion{Selectors: []string{`a{turbine=~"P1|P2"}`}, Start: last, End: last + 1})
		h.backUp(r, false)
	}, func(r *rig) {
		r.Await(time.Minute, haveResults(r, both[1:], both[:1], nil, both))
	})
}

// loseAllPoints leaves P0 with the final statistics of two hours, and with no point or spared value.
// In turn they expire, are deleted, or are deleted once retention is relaxed.
func (r *rig) loseAllPoints(turn uint64) (hours []int64, sums map[int64]float64) {
	r.Sleep(20 * time.Second) // until the last hour's statistics are due
	hours, sums = r.expireIntoAWindow()
	if turn%3 == 0 {
		r.keepPlant(time.Minute)
	} else {
		if turn%3 == 2 {
			r.keepPlant(0)
		}
		r.deleteAll(chart.Deletion{Selectors: []string{"a"}})
		delete(sums, hours[2])
		delete(sums, hours[3])
	}
	r.surely(func(ctx context.Context, n *node.Node) error { return n.Leaders.Seal(ctx) })
	r.Sleep(2 * time.Minute) // until a series with nothing left would be out of the index
	r.Must(r.hasPoints("a", nil)())
	return hours, sums
}

// staysFinal writes into the final windows. They stay so even once their statistics are deleted.
func (r *rig) staysFinal(hours []int64, sums map[int64]float64) {
	r.put("a", 0, hours[0]+1, time.Hour, 10, 10)
	r.Sleep(time.Minute)
	r.Must(r.hasPoints("a_sum", sums)())

	r.deleteAll(chart.Deletion{Selectors: []string{"a", "a_sum"}})
	r.put("a", 0, hours[0]-anHour, time.Hour, 1, 1)
	r.Await(time.Minute, r.hasPoints("a_sum", map[int64]float64{hours[0] - anHour: 1}))
}

func TestAWindowStaysFinalWhenItsDeviceHasLostAllPoints(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 3, func(seed uint64) sim.Result {
		return simulate(seed|[]uint64{0, shuffling, 0, growing}[seed%4], []int{3}, func(r *rig) {
			hours, sums := r.loseAllPoints(seed)
			r.keepPlant(0)
			if seed%2 == 0 {
				r.surely(func(ctx context.Context, n *node.Node) error { return n.Rules.Delete(ctx, "hourly") })
				r.restartAll(func(*sim.Machine) {})
				r.applyRules(hourlyRule)
			}
			r.staysFinal(hours, sums)
			r.stopClients()
		})
	})
}

func TestAWindowStaysFinalInABackupOfADeviceWithNoPoints(t *testing.T) {
	t.Parallel()
	hours := []int64{sim.Epoch.Add(-4 * time.Hour).UnixNano(), sim.Epoch.Add(-3 * time.Hour).UnixNano()}
	afterBackups(t, func(h *storeHistory, r *rig) {
		h.backUp(r, false) // so that a standby gets the next by a round
		r.loseAllPoints(r.World.Rand.Uint64())
		r.deleteAll(chart.Deletion{Selectors: []string{"a_sum"}, Start: hours[1] + 1, End: r.wall()})
		h.backUp(r, false)
	}, func(r *rig) {
		r.enforce(nil)
		r.Await(time.Minute, r.rulesAre(r.Any(), rule.OK))
		r.staysFinal(hours, map[int64]float64{hours[0]: 6, hours[1]: 6})
	})
}

func TestADeadDeviceLeavesTheIndexAfterItsStatistics(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 1, func(seed uint64) sim.Result {
		return simulateShape(seed, func(*sim.World) shape { return shape{nodes: 1, groups: 1, windows: 1} }, func(r *rig) {
			r.loseAllPoints(seed)
			r.deleteAll(chart.Deletion{Selectors: []string{"a_sum"}})
			r.Sleep(8 * time.Minute)
			r.Await(3*time.Minute, func() error {
				return r.on(r.Any(), requestLimit, func(ctx context.Context, n *node.Node) error {
					summary, err := n.Leaders.Summary(ctx, 0)
					if err == nil && summary.Series > 0 {
						err = fmt.Errorf("the index has %d series", summary.Series)
					}
					return err
				})
			})
		})
	})
}
