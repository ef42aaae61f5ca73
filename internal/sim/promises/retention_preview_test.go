package promises

import (
	"context"
	"errors"
	"maps"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

// agedDays is how many daily points writeAged gives each of its agedSeries.
const agedDays, agedSeries = 10, 16

func keepFor(days int, selector string) admin.RetentionChange {
	return admin.RetentionChange{RetentionRule: admin.RetentionRule{Selector: selector, Keep: time.Duration(days) * 24 * time.Hour}}
}

func agedNames() (names []series.Series) {
	for _, bucket := range []map[string]string{{"_db": "plant"}, {"_db": "plant", "_rp": "long"}, {"_db": "plant", "_rp": "long", "__bucket__": "7"}, {"_db": "mill"}} {
		for _, turbine := range []string{"wt-1-north", "wt-12-north"} {
			labels := maps.Clone(bucket)
			labels["turbine"] = turbine
			device := series.NewDevice(labels)
			names = append(names, series.Series{Name: "energy", Device: device}, series.Series{Name: "wind", Device: device})
		}
	}
	return names
}

// writeAged writes at noon of past days, so that no point expires by itself during a run. Those that are too old are left out.
func (r *rig) writeAged() {
	var builder batch.Builder
	t := make([]int64, agedDays)
	for i := range t {
		t[i] = sim.Epoch.Add(time.Duration(12-24*(agedDays-i)) * time.Hour).UnixNano()
	}
	for _, s := range agedNames() {
		builder.AddColumn(s.Device, s.Name, t, make([]float64, agedDays), 0)
	}
	m := r.Machines[0]
	r.Must(r.on(m, time.Minute, func(ctx context.Context, n *node.Node) error {
		_, err := n.Writer.Write(ctx, builder.Split(r.modulus(m)))
		return err
	}))
}

func (r *rig) preview(m *sim.Machine, change admin.RetentionChange) (loss admin.Loss, _ error) {
	err := r.on(m, time.Hour, func(ctx context.Context, n *node.Node) (err error) {
		loss, err = n.PreviewRetention(ctx, change)
		return err
	})
	return loss, err
}

func (r *rig) changeRules(m *sim.Machine, change admin.RetentionChange) error {
	return r.on(m, time.Minute, func(ctx context.Context, n *node.Node) error {
		_, err := n.ChangeRetention(ctx, change)
		return err
	})
}

func (r *rig) requirePoints(want int64, when string) {
	if got := r.countVia(r.Machines[0]); got != want {
		r.World.Failf("%s there are %d points, want %d", when, got, want)
	}
}

// comeFrom gives the cluster the topology of an earlier version, as an upgrade with all nodes stopped finds it.
func (r *rig) comeFrom(v cluster.Version, rules ...cluster.RetentionRule) {
	r.Must(r.on(r.Any(), time.Minute, func(ctx context.Context, n *node.Node) error {
		return errors.Join(n.Control.Edit(ctx, func(t *cluster.Topology) error {
			t.ClusterVersion, t.Retention = v, rules
			return nil
		}), n.Leaders.AwaitRetention(ctx))
	}))
}

// The node that is asked has a clock that is days behind.
func TestAPreviewCountsWhatAChangeDeletes(t *testing.T) {
	t.Parallel()
	selectors := []string{
		"", `{_db="plant"}`, `{_db="plant/long"}`, `wind{_db="plant/long"}`, `{_db=~".*/l.ng",turbine="wt-1-north"}`,
		`{turbine!~".*-(1)-.*"}`, "energy", `{__bucket__!=""}`,
	}
	sim.Seeds(t, 12, func(seed uint64) sim.Result {
		return simulateShape(seed, func(*sim.World) shape { return shape{nodes: 3, groups: 2, windows: 1} }, func(r *rig) {
			r.hold(true)
			if from := []cluster.Version{cluster.FirstVersion, cluster.Version3, 0}[seed%3]; from != 0 {
				r.comeFrom(from, cluster.RetentionRule{Selector: `{_db="plant/long"}`, KeepNanos: int64(2 * 24 * time.Hour)})
			}
			for step := range 24 {
				r.writeAged()
				before, rand := r.countVia(r.Machines[0]), r.World.Rand
				if step == 12 {
					r.hold(false)
					r.requireVersion(cluster.NewestVersion)
					r.requirePoints(before, "after the upgrade")
				}
				change := keepFor(rand.IntN(agedDays), selectors[rand.IntN(len(selectors))])
				if change.Delete = r.World.Chance(0.3); step == 18 {
					change = admin.RetentionChange{Resume: true}
				}
				asked := r.Any()
				asked.Process.Skew = -3 * 24 * time.Hour
				loss, err := r.preview(asked, change)
				asked.Process.Skew = 0
				if !cluster.Is(err, cluster.BadRequest) {
					change.Basis = loss.Basis
					r.Must(errors.Join(err, r.changeRules(r.Any(), change)))
					r.Counts["points counted"] += int(loss.Points)
				}
				r.requirePoints(before-loss.Points, "after a change of "+change.Selector)
			}
		})
	})
}

func TestAnUpgradeExpiresNothingUntilThatIsConfirmed(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		release := []cluster.Version{cluster.FirstVersion, cluster.Version3}[seed%2]
		return simulateShape(seed, func(*sim.World) shape { return shape{nodes: 3, groups: 2, windows: 1} }, func(r *rig) {
			m := r.Machines[0]
			r.comeFrom(release, cluster.RetentionRule{Selector: `{_db="plant/long"}`, KeepNanos: int64(24 * time.Hour)})
			r.writeAged()
			before := r.countVia(m)
			r.roll(r.Machines, cluster.NewestVersion)
			r.requireVersion(cluster.NewestVersion)
			r.Sleep(time.Minute)
			r.requirePoints(before, "after the upgrade")
			r.Must(r.on(m, requestLimit, func(ctx context.Context, n *node.Node) error {
				if !n.Status(ctx).Retention[0].Unconfirmed {
					return errors.New("the status does not show the rule as unconfirmed")
				}
				return nil
			}))
			loss, err := r.preview(m, admin.RetentionChange{Resume: true})
			r.Must(errors.Join(err, r.changeRules(m, admin.RetentionChange{Resume: true})))
			r.requirePoints(before-loss.Points, "by the count")
			r.requirePoints(agedSeries/2*(agedDays+1), "once it is confirmed")
		})
	})
}

func TestAChangeIsRefusedIfAnotherCameAfterItsPreview(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			r.Must(r.changeRules(r.Any(), keepFor(99, "wind")))
			r.Must(r.changeRules(r.Any(), keepFor(99, "energy")))
			r.writeAged()
			first, second := keepFor(0, "wind"), keepFor(1, "")
			first.Delete = true
			for _, change := range []*admin.RetentionChange{&first, &second} {
				loss, err := r.preview(r.Any(), *change)
				r.Must(err)
				change.Basis = loss.Basis
			}
			r.Must(r.changeRules(r.Any(), first))
			if err := r.changeRules(r.Any(), second); !errors.Is(err, node.ErrRulesChanged) {
				r.World.Failf("the second change got %v", err)
			}
			r.requirePoints(agedSeries*agedDays, "after two changes that each counted none")
		})
	})
}

func TestRetentionCannotBeChangedDuringARestore(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			r.writeAged()
			_, err := r.act(backups.Request{Action: backups.Create}, time.Minute, ignoreProgress)
			r.Must(err)
			r.deleteAllVia(r.Any())
			var begun, released bool
			outcome := r.startRestore(r.Machines[0], nil, func(p backups.Progress) {
				for begun = begun || p.Attempt != ""; begun && !released; {
					r.Machines[0].Process.Sleep(time.Millisecond)
				}
			})
			for !begun {
				r.Sleep(time.Millisecond)
			}
			if err := r.changeRules(r.Machines[1], keepFor(1, "")); !cluster.Is(err, cluster.BadRequest) {
				r.World.Failf("a change during the restore got %v", err)
			}
			released = true
			r.Must(outcome())
			r.requirePoints(agedSeries*agedDays, "after the restore")
		})
	})
}

func TestAPreviewFailsSoonWithoutTheControlGroup(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 1, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			r.Machines[1].Kill()
			r.Machines[2].Kill()
			began := r.World.Now()
			if _, err := r.preview(r.Machines[0], keepFor(1, "")); !cluster.Is(err, cluster.Unavailable) || r.World.Now()-began > 30*time.Second {
				r.World.Failf("after %v it got %v", r.World.Now()-began, err)
			}
		})
	})
}

// The silent node's clock may yet decide, and so may be the latest.
func TestAPreviewBesideASlowClockAndASilentNodeCountsAll(t *testing.T) {
	t.Parallel()
	onThreeNodes(t, func(r *rig) {
		r.writeAged()
		change := keepFor(1, "")
		all, err := r.preview(r.Machines[0], change)
		r.Must(err)
		r.Machines[1].Process.Skew = -365 * 24 * time.Hour
		r.Machines[2].Kill()
		var loss admin.Loss
		r.Await(recoveryLimit, func() (err error) {
			loss, err = r.preview(r.Machines[0], change)
			return err
		})
		if all.Points == 0 || loss.Points != all.Points {
			r.World.Failf("it counts %d points of %d", loss.Points, all.Points)
		}
	})
}

func TestANewRuleBesideASlowClockAndASilentNodeOpensNoExpiredTime(t *testing.T) {
	t.Parallel()
	for _, change := range []admin.RetentionChange{keepFor(4, ""), keepFor(4, "wind"), keepFor(6, "")} {
		onThreeNodes(t, func(r *rig) {
			r.writeAged()
			r.Must(r.changeRules(r.Machines[0], keepFor(5, "")))
			r.Machines[1].Process.Skew = -3 * 24 * time.Hour
			r.Machines[2].Kill()
			r.Await(recoveryLimit, func() error { return r.changeRules(r.Machines[0], change) })
			r.writeAged()
			days := int64(change.Keep / (24 * time.Hour))
			if change.Selector == "" {
				r.requirePoints(agedSeries*days, "after a new rule for all")
			} else {
				r.requirePoints(agedSeries/2*(days+5), "after a new rule for half")
			}
		})
	}
}
