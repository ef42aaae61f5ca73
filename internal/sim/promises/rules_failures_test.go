package promises

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/accounts"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

// ruleFails waits for a reason of the only rule that has all the parts.
func (r *rig) ruleFails(parts ...string) func() error {
	return func() error {
		return r.on(r.Any(), requestLimit, func(ctx context.Context, n *node.Node) error {
			all, err := n.Rules.List(ctx)
			for _, part := range parts {
				if err == nil && (all[0].State != rule.CannotEvaluate || !strings.Contains(all[0].Reason, part)) {
					err = fmt.Errorf("the rule is %+v, which lacks %q", all[0], part)
				}
			}
			return err
		})
	}
}

func (r *rig) applyRulesAs(g access.Grant, file string) {
	caller, err := g.Caller()
	r.Must(err)
	r.surely(func(ctx context.Context, n *node.Node) error {
		_, err := n.Rules.Apply(access.With(ctx, caller), &rule.Application{File: file})
		return err
	})
}

func TestASeriesThatARuleCannotStoreHoldsUpNoOther(t *testing.T) {
	withRulesOnThree(t, func(r *rig) {
		at, long := sim.Epoch.Add(-3*time.Hour).UnixNano(), strings.Repeat("x", series.MaxNameBytes-1)
		r.put(long, 0, at, 0, 1)
		for turbine := range 4 {
			r.put("a", turbine, at, time.Minute, 1, 2)
		}
		r.applyRules(hourlyRule)
		r.keepPlant(time.Hour)
		for turbine := range 4 {
			r.Await(time.Minute, r.hasPoints(fmt.Sprintf(`a_sum{turbine="P%d"}`, turbine), map[int64]float64{at: 3}))
			r.Await(2*time.Minute, r.hasPoints(fmt.Sprintf(`a{turbine="P%d"}`, turbine), nil))
		}
		r.restartAll(func(*sim.Machine) {})
		r.Await(time.Minute, r.ruleFails(long[:64], `turbine="P0"`, "limit is 1024"))
		r.Sleep(2 * time.Minute)
		r.Must(r.hasPoints(long, map[int64]float64{at: 1})())

		r.deleteAll(chart.Deletion{Selectors: []string{long}})
		r.Await(time.Minute, r.rulesAre(r.Any(), rule.OK))
	})
}

func TestAnAlertOpensAndSaysSoWhenItsEpisodesCannotBeStored(t *testing.T) {
	withRulesOnThree(t, func(r *rig) {
		labels, since := map[string]string{series.MeasurementLabel: "plant", "turbine": "P1"}, r.wall()-int64(time.Hour)
		for len(labels) < series.MaxLabels {
			labels[fmt.Sprint("z", len(labels))] = "v"
		}
		var b batch.Builder
		b.AddColumn(series.NewDevice(labels), "a", []int64{since}, []float64{9}, 0)
		r.Must(r.writeBuilt(&b))
		r.put("a", 0, since, 0, 9)
		r.applyRules(hotRule)
		r.Await(time.Minute, r.hasAlerts(map[string]int64{"hot P0": since, "hot P1": since}))
		r.Await(time.Minute, r.hasPoints("hot", map[int64]float64{since: 1}))
		for range 20 {
			r.Sleep(3 * time.Second)
			r.Must(r.ruleFails(`turbine="P1"`, "more than 128 labels")())
		}
		r.put("a", 0, r.wall(), 0, 1)
		r.Await(5*time.Second, r.hasAlerts(map[string]int64{"hot P1": since}))
	})
}

// One window has a statistic that must be replaced, and the others have none yet.
func TestARuleAndFullDisksDoNotWaitForEachOther(t *testing.T) {
	withRulesOnThree(t, func(r *rig) {
		at, hour := sim.Epoch.Add(-5*time.Hour).UnixNano(), int64(time.Hour)
		r.put("a", 0, at, 0, 1)
		r.applyRules(hourlyRule)
		r.Await(time.Minute, r.hasPoints("a_sum", map[int64]float64{at: 1}))
		r.surely(func(ctx context.Context, n *node.Node) error { return n.Rules.Delete(ctx, "hourly") })
		r.put("a", 0, at+1, time.Hour, 1, 1, 1)
		r.Sleep(time.Minute)
		r.applyRulesAs(access.Grant{Name: "gone", Admin: true, Expires: sim.Epoch}, hourlyRule)
		for _, m := range r.Machines {
			m.Disk.Capacity = m.Disk.Used() + 15<<20
		}
		r.Sleep(5 * time.Second)
		var live batch.Builder
		live.AddColumn(plant("plant", 1), "b", []int64{r.wall()}, []float64{1}, 0)
		if r.writeBuilt(&live) == nil {
			r.World.Failf("the disks are not full")
		}
		r.applyRules(hourlyRule)
		r.keepPlant(time.Hour)
		r.Await(2*time.Minute, r.hasPoints("a", nil))
		r.Must(r.hasPoints("a_sum", map[int64]float64{at: 2, at + hour: 1, at + 2*hour: 1})())
	})
}

// Long labels fill the index with few series.
func TestResultsLeaveRoomInTheIndex(t *testing.T) {
	t.Parallel()
	statistics := "rules:"
	for i := range 4 {
		statistics += fmt.Sprintf("\n  - {name: s%d, store: {series: '{_measurement=\"plant\"}', every: 1h, functions: sum, into: m%d}}", i, i)
	}
	for _, c := range []struct {
		owner access.Grant
		file  string
		most  float64
	}{
		{access.Grant{Name: "admin", Admin: true}, statistics, 0.81},
		{access.Grant{Name: "reader", Read: []string{"{}"}}, `rules: [{name: hot, alert: {devices: '{id!=""}', when: a > 0}}]`, 0.45},
	} {
		sim.Seeds(t, 1, func(seed uint64) sim.Result {
			return simulateShape(seed, func(*sim.World) shape { return shape{nodes: 1, groups: 8, windows: 1} }, func(r *rig) {
				f, next := filler{rig: r}, 0
				add := func() {
					var b batch.Builder
					for end := next + 100; next < end; next++ {
						labels := map[string]string{series.MeasurementLabel: "plant", "id": fmt.Sprint(next, strings.Repeat("x", 12_000))}
						b.AddColumn(series.NewDevice(labels), "a", []int64{sim.Epoch.Add(-2 * time.Hour).UnixNano()}, []float64{1}, 0)
					}
					r.Must(r.on(r.Any(), requestLimit, func(ctx context.Context, n *node.Node) error {
						outcomes, err := n.Writer.Write(ctx, b.SplitBy(n.Control.WriteHomes()))
						if slices.ContainsFunc(outcomes, func(o batch.Outcome) bool { return len(o.NoRoom) > 0 }) {
							return errNoRoom
						}
						return err
					}))
				}
				for f.fullness() < 0.28 {
					add()
				}
				r.applyRulesAs(c.owner, c.file)
				r.Await(time.Minute, r.ruleFails("no more room", `id="`))
				if r.Sleep(10 * time.Second); f.fullness() > c.most {
					r.World.Failf("the rules of %s have filled %.2f of an index", c.owner.Name, f.fullness())
				}
				add()
			})
		})
	}
}

// passDays moves all clocks on, and lets expiry run before and after.
func (r *rig) passDays(days int) {
	r.Sleep(2 * time.Minute)
	for _, m := range r.InService() {
		m.Process.Skew += time.Duration(days) * 24 * time.Hour
		m.MaxSkew = m.Process.Skew
	}
	r.Sleep(2 * time.Minute)
}

// Either the token expires, or a series cannot be stored.
func TestPointsWaitAWeekAtMostForTheRuleOfOneWhoIsNoAdmin(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			owner := access.Grant{Name: "owner", Admin: seed%2 == 0, Read: []string{"{}"}, Write: []string{`{_measurement="hourly"}`}}
			at, field := sim.Epoch.Add(-3*time.Hour).UnixNano(), strings.Repeat("x", series.MaxNameBytes)
			if seed/2%2 == 0 {
				owner.Expires, field = sim.Epoch, "a"
			}
			r.put(field, 0, at, 0, 1)
			r.applyRulesAs(owner, hourlyRule)
			r.keepPlant(time.Hour)
			r.passDays(6)
			r.Must(r.hasPoints(field, map[int64]float64{at: 1})())
			if r.passDays(2); owner.Admin {
				r.Must(r.hasPoints(field, map[int64]float64{at: 1})())
			} else {
				r.Await(5*time.Minute, r.hasPoints(field, nil))
			}
		})
	})
}

func TestARuleThatHasRunAgainGetsAnotherWeek(t *testing.T) {
	t.Parallel()
	onTwoSeeds(t, oneGroupOnOne, func(r *rig) error {
		all := []string{"{}"}
		setWrite := func(write []string) {
			r.Must(r.withKeyring(r.Any(), func(ctx context.Context, keys *accounts.Keyring) error {
				return keys.SetGroup(ctx, &access.Grant{Name: "staff", Read: all, Write: write})
			}))
			r.Sleep(2 * time.Minute)
		}
		setWrite(all)
		r.applyRulesAs(access.Grant{Name: "sso:ann", Read: all, Write: all}, hourlyRule)
		r.keepPlant(time.Hour)
		setWrite(nil)
		r.put("a", 0, r.wall(), 0, 1)
		r.Sleep(2 * time.Minute)
		setWrite(all)
		r.passDays(8)
		setWrite(nil)
		at := r.wall() - r.wall()%int64(time.Hour)
		r.put("b", 0, at, 0, 7)
		r.passDays(1)
		setWrite(all)
		r.Await(5*time.Minute, r.hasPoints("b_sum", map[int64]float64{at: 7}))
		return nil
	})
}

func TestNewWindowsAreRefusedBesideFinalOnes(t *testing.T) {
	withRulesOnThree(t, func(r *rig) {
		apply := func(changes ...string) error {
			return r.on(r.Any(), requestLimit, func(ctx context.Context, n *node.Node) error {
				_, err := n.Rules.Apply(ctx, &rule.Application{File: strings.NewReplacer(changes...).Replace(hourlyRule)})
				return err
			})
		}
		refuses := func(key string, changes ...string) {
			if err := apply(changes...); !cluster.Is(err, cluster.BadRequest) || !strings.Contains(err.Error(), key) {
				r.World.Failf("%q gives %v, want a refusal of %s", changes, err, key)
			}
		}
		r.Must(apply("1h", "10m"))
		r.expireIntoAWindow()
		refuses("every", "1h", "10m")
		refuses("series", `"plant"`, `"other"`)
		r.surely(func(ctx context.Context, n *node.Node) error { return n.Rules.Delete(ctx, "hourly") })
		refuses("every", "1h", "10m")
		refuses("every", "1h", "10m", "name: hourly", "name: other")
		r.Must(apply("[sum]", "[sum, max]"))
		r.Await(time.Minute, func() error {
			return r.on(r.Any(), requestLimit, func(ctx context.Context, n *node.Node) error {
				all, err := n.Rules.List(ctx)
				if err == nil && all[0].LeftOut != 1 {
					err = fmt.Errorf("the rule is %+v, but one window is too late for its max", all[0])
				}
				return err
			})
		})
	})
}
