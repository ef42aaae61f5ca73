package promises

import (
	"context"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/storage/home"
	"github.com/shardline/shardline/internal/storage/leaders"
)

func (r *rig) recordRename(ended bool) {
	r.surely(func(ctx context.Context, n *node.Node) error {
		_, err := n.ChangeRename(ctx, admin.RenameChange{Command: "rename", Ended: ended, SendsLost: true})
		return err
	})
}

// letTurbineDie leaves P0 with two open alerts, and with no points of their fields. It returns since when they are open.
func (r *rig) letTurbineDie() (hot, silent int64) {
	r.put("a", 0, modelHour(0), time.Hour, 9, 9)
	r.put("power", 0, modelHour(1), 0, 1)
	r.applyRules(hotRule)
	r.applyRules(silenceRule("1m"))
	r.Await(2*time.Minute, r.isFiring("hot P0", "silent P0"))
	r.Await(time.Minute, r.rulesAre(r.Any(), rule.OK))
	r.keepFromHour(8)
	r.Sleep(3 * time.Minute)
	return modelHour(0), modelHour(1)
}

// renameAcrossAnElection makes P0 into P1. The old leader sees the lost points arrive, and the episodes come after it has gone.
func (r *rig) renameAcrossAnElection() {
	episodes, err := r.timelines(`{_measurement="_alerts"}`)
	r.Must(err)
	r.recordRename(false)
	baton, _ := r.takeBaton(r.Any())
	r.surely(func(ctx context.Context, n *node.Node) error {
		pick := leaders.SparedRequest{Selectors: []string{"a", "power"}, First: math.MinInt64, Last: math.MaxInt64}
		_, err := n.Leaders.MoveSpared(ctx, baton, pick, series.Renaming{Labels: map[string]string{"turbine": "P1"}})
		return err
	})
	r.Sleep(6 * time.Second)
	leader := r.leaderOf(0)
	leader.Kill()
	var b batch.Builder
	for _, name := range []string{"hot", "silent"} {
		for at, v := range episodes[episodesOf(name, 0)] { // each has only its start
			b.AddColumn(episodesOf(name, 1).Device, name, []int64{at}, []float64{v}, 0)
		}
	}
	r.Await(recoveryLimit, func() error { return r.writeBuilt(&b) })
	leader.Start()
	r.Await(time.Minute, r.ready)
	r.deleteAll(chart.Deletion{Selectors: []string{`{_measurement="_alerts",turbine="P0"}`}})
	r.recordRename(true)
}

func TestAlertsFollowARenameAcrossAChangeOfLeader(t *testing.T) {
	t.Parallel()
	onTwoSeeds(t, oneGroupOnThree, func(r *rig) error {
		hot, silent := r.letTurbineDie()
		r.renameAcrossAnElection()
		r.Await(time.Minute, r.hasAlerts(map[string]int64{"hot P1": hot, "silent P1": silent}))
		r.Await(time.Minute, r.isFiring("hot P1", "silent P1"))
		return r.keepsFiring(time.Minute)
	})
}

// The lost points lie within the span that each round evaluates, which is an hour for an alert with a hold.
func TestAnAlertOnRecentLostPointsFollowsARenameAcrossAChangeOfLeader(t *testing.T) {
	t.Parallel()
	var broken error
	result := simulateShape(1, func(*sim.World) shape { return oneGroupOnThree }, func(r *rig) {
		r.put("a", 0, secondsIn(-600), time.Minute, 9, 9)
		r.applyRules(strings.Replace(hotRule, "for: 20s", "hold: 2h", 1))
		r.settlesAt("hot", map[int64]float64{secondsIn(-600): 1})
		r.keepPlant(time.Minute)
		r.Sleep(3 * time.Minute)
		r.renameAcrossAnElection()
		r.Sleep(time.Minute)
		broken = r.hasAlerts(map[string]int64{"hot P1": secondsIn(-600)})()
	})
	if result.Err != nil {
		t.Fatal(result.Err)
	}
	knownbug.Expect(t, "election_in_rename_moves_alerts_start", broken, fmt.Sprintf(`the open alerts are map\[hot P1:%d\], .*`, secondsIn(-540)))
}

// foundOnOneNode returns what a case finds, and fails the test if that cannot be set up.
func foundOnOneNode(t *testing.T, find func(*rig) error) (broken error) {
	t.Parallel()
	if result := simulate(1, []int{1}, func(r *rig) { broken = find(r) }); result.Err != nil {
		t.Fatal(result.Err)
	}
	return broken
}

// restoreDeadTurbine deletes it, and restores it after a pause. It reports whether its alerts are open as before.
func (r *rig) restoreDeadTurbine(pause time.Duration, beforeBackup func()) error {
	hot, silent := r.letTurbineDie()
	beforeBackup()
	new(storeHistory).backUp(r, false)
	r.deleteAll(chart.Deletion{Selectors: []string{`{turbine="P0"}`}})
	r.Await(time.Minute, r.hasAlerts(map[string]int64{}))
	r.Sleep(pause)
	r.expect(true, backups.Request{Action: backups.Restore, Selectors: []string{`{turbine="P0"}`}})
	r.Sleep(time.Minute)
	return r.hasAlerts(map[string]int64{"hot P0": hot, "silent P0": silent})()
}

// After the longer pause its series have left the index.
func TestARestoreOfADeletedDeadDeviceReopensItsAlerts(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		size := shape{nodes: 1, groups: 1 + int(seed/2%3), windows: 3, placeBy: "turbine"}
		return simulateShape(seed, func(*sim.World) shape { return size }, func(r *rig) {
			r.Must(r.restoreDeadTurbine([]time.Duration{time.Second, 15 * time.Minute}[seed%2], func() {}))
			r.Must(r.isFiring("hot P0", "silent P0")())
			r.deleteAll(chart.Deletion{Selectors: []string{"a", "power"}})
			r.Await(time.Minute, r.isFiring())
			r.Sleep(time.Minute)
			r.Must(r.hasAlerts(map[string]int64{})())
		})
	})
}

func TestARestoreOfADeletedDeviceReopensAlertsWhoseEpisodesHadExpired(t *testing.T) {
	broken := foundOnOneNode(t, func(r *rig) error {
		return r.restoreDeadTurbine(time.Minute, func() {
			r.Must(r.changeRules(r.Any(), admin.RetentionChange{RetentionRule: admin.RetentionRule{Keep: time.Hour}}))
			r.Must(r.keepsFiring(3 * time.Minute))
		})
	})
	knownbug.Expect(t, "partial_restore_leaves_dead_devices_alert_closed", broken, `the open alerts are map\[\], .*`)
}

// The rule is deleted first, as the command asks, and is applied with the new field only after the points have expired.
func TestEpisodesOutlastARenameOfTheirField(t *testing.T) {
	t.Parallel()
	onTwoSeeds(t, oneGroupOnOne, func(r *rig) error {
		episode := map[int64]float64{modelHour(0): 1, modelHour(1): 0}
		r.put("a", 0, modelHour(0), time.Hour, 9, 0)
		r.put("a", 0, modelHour(20), 0, 0)
		r.applyRules(hotRule)
		r.settlesAt("hot", episode)
		r.surely(func(ctx context.Context, n *node.Node) error { return n.Rules.Delete(ctx, "hot") })
		r.recordRename(false)
		r.put("b", 0, modelHour(0), time.Hour, 9, 0)
		r.put("b", 0, modelHour(20), 0, 0)
		r.deleteAll(chart.Deletion{Selectors: []string{"a"}})
		r.recordRename(true)
		r.Sleep(time.Minute)
		r.keepFromHour(8)
		r.Sleep(3 * time.Minute)
		r.applyRules(strings.Replace(hotRule, "a > 5", "b > 5", 1))
		r.Sleep(2 * time.Minute)
		return r.hasPoints("hot", episode)()
	})
}

// A value that stayed would show in states, and have each rename of the device refused.
func TestADeviceThatDiesUnsealedWithAnOpenAlertSparesNoValue(t *testing.T) {
	t.Parallel()
	onTwoSeeds(t, oneGroupOnOne, func(r *rig) error {
		r.homeTuning = home.Tuning{} // so nothing is sealed
		r.restartAll(func(*sim.Machine) {})
		r.applyRules(hotRule)
		r.keepPlant(time.Minute)
		r.Sleep(30 * time.Second)
		r.put("a", 0, r.wall(), 0, 9)
		r.Await(time.Minute, r.isFiring("hot P0"))
		for range 18 {
			r.put("a", 1, r.wall(), 0, 0)
			r.Must(r.keepsFiring(10 * time.Second))
		}
		return r.on(r.Any(), time.Minute, func(ctx context.Context, n *node.Node) error {
			values, err := n.Leaders.ListSpared(ctx, leaders.SparedRequest{Selectors: []string{`a{turbine="P0"}`}, First: math.MinInt64, Last: math.MaxInt64})
			if len(values) > 0 {
				return fmt.Errorf("the dead turbine spares %v", values)
			}
			return err
		})
	})
}
