package promises

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/rules"
	"github.com/shardline/shardline/internal/sim"
)

// withNotify has a whole restore take the place of the backup's cluster, unless it says otherwise.
func withNotify(req backups.Request) backups.Request {
	if req.Action == backups.Restore && len(req.Selectors) == 0 && !req.Abandon && req.Notify == nil {
		req.Notify = new(true)
	}
	return req
}

// besideBackup gives main a new cluster, whose store has the backup of another.
func besideBackup(t *testing.T, source func(*storeHistory, *rig), main func(storeHistory, *rig)) {
	t.Parallel()
	sim.Seeds(t, 1, func(seed uint64) sim.Result {
		var past storeHistory
		if made := simulate(seed, []int{1}, func(r *rig) { source(&past, r) }); made.Err != nil {
			return made
		}
		return simulate(seed+1<<20, []int{3}, func(r *rig) {
			r.Sleep(past[0].made.Taken.Sub(sim.Epoch))
			r.putStore(past[0].files)
			main(past, r)
		})
	})
}

// The first cluster may still be running, and its turbine still hot.
func TestARestoredCopyTellsTheOriginalsAlertmanagerNothing(t *testing.T) {
	besideBackup(t, func(h *storeHistory, r *rig) {
		r.put("a", 0, secondsIn(-60), 0, 9)
		r.applyRules(hotRule)
		r.Await(time.Minute, r.isFiring("hot P0"))
		h.backUp(r, false)
	}, func(_ storeHistory, r *rig) {
		err := r.on(r.Any(), time.Minute, func(ctx context.Context, n *node.Node) error {
			_, err := n.Backups.Do(ctx, &backups.Request{Action: backups.Restore, Store: backupPlace}, ignoreProgress)
			return err
		})
		if err == nil || !strings.Contains(err.Error(), "--no-notify") || r.topology().Restore.Backup != "" {
			r.World.Failf("a restore that does not say whether to page gets %v", err)
		}
		r.expect(true, backups.Request{Action: backups.Restore, Notify: new(false)})
		r.Await(time.Minute, r.hasAlerts(map[string]int64{"hot P0": secondsIn(-60)}))
		r.put("a", 0, r.wall(), 0, 1)
		r.Await(time.Minute, r.hasAlerts(map[string]int64{}))
		if r.Sleep(time.Minute); r.pager.address != "" {
			r.World.Failf("the copy has posted to %s", r.pager.address)
		}
	})
}

// A cluster for drills is emptied, and then takes the place of the original.
func TestARestoreIntoAnEmptiedClusterBringsTheRulesAsAsked(t *testing.T) {
	besideBackup(t, func(h *storeHistory, r *rig) {
		r.put("a", 0, secondsIn(-60), 0, 9)
		r.applyRules(hotRule)
		r.Await(time.Minute, r.isFiring("hot P0"))
		h.backUp(r, false)
	}, func(_ storeHistory, r *rig) {
		r.applyRules(strings.Replace(hotRule, `, notify: "http://alertmanager"`, "", 1))
		err := r.on(r.Any(), time.Minute, func(ctx context.Context, n *node.Node) error {
			_, err := n.Backups.Do(ctx, &backups.Request{Action: backups.Restore, Store: backupPlace, Notify: new(true)}, ignoreProgress)
			return err
		})
		if err == nil || !strings.Contains(err.Error(), "rule hot of its own") || r.topology().Restore.Backup != "" {
			r.World.Failf("a restore whose alert would page nobody gets %v", err)
		}
		r.surely(func(ctx context.Context, n *node.Node) error { return n.Rules.Delete(ctx, "hot") })
		r.expect(true, backups.Request{Action: backups.Restore, Notify: new(true)})
		r.Await(time.Minute, r.isFiring("hot P0"))
	})
}

func TestABackupLacksThePasswordOfAnAlertmanager(t *testing.T) {
	const password = "a-password-to-look-for"
	const login = "http://ops:" + password + "@alertmanager"
	besideBackup(t, func(h *storeHistory, r *rig) {
		r.put("a", 0, secondsIn(-60), 0, 9)
		r.applyRules(strings.Replace(hotRule, "http://alertmanager", login, 1))
		r.Await(time.Minute, r.isFiring("hot P0"))
		h.backUp(r, true)
		r.surely(func(ctx context.Context, n *node.Node) error { return n.Rules.Delete(ctx, "hot") })
		h.backUp(r, true)
		for name, data := range (*h)[1].files {
			if bytes.Contains(data, []byte(password)) || !strings.HasPrefix(r.pager.address, login) {
				r.World.Failf("%s has the password, or %s lacks it", name, r.pager.address)
			}
		}
	}, func(past storeHistory, r *rig) {
		r.followAll(past[:1])
		r.Await(time.Minute, r.rulesAre(r.Any(), rule.CannotNotify))
		r.pager.environment = map[string]string{rules.LoginsVariable: "http://ops:other@elsewhere http://root:other@alertmanager " + login}
		r.restartAll(func(*sim.Machine) {})
		r.Await(time.Minute, r.rulesAre(r.Any(), rule.Idle))
		(&secondSite{rig: r}).promote()
		if r.Await(time.Minute, r.isFiring("hot P0")); !strings.HasPrefix(r.pager.address, login) {
			r.World.Failf("the promoted cluster posts to %s", r.pager.address)
		}
	})
}

// The cluster was gone for longer than the hold, and an hour more.
func TestAnAlertOutlastsTheLossOfItsCluster(t *testing.T) {
	besideBackup(t, func(h *storeHistory, r *rig) {
		r.put("a", 0, secondsIn(-60), 0, 9)
		r.put("a", 1, secondsIn(-600), 0, 9)
		r.put("a", 1, secondsIn(-540), 0, 0)
		r.applyRules(strings.Replace(hotRule, "for: 20s", "hold: 5m", 1))
		r.Await(time.Minute, r.rulesAre(r.Any(), rule.OK))
		h.backUp(r, false)
	}, func(_ storeHistory, r *rig) {
		for _, m := range r.Machines {
			m.Kill()
		}
		r.Sleep(2 * time.Hour)
		for _, m := range r.Machines {
			m.Start()
		}
		r.Await(time.Minute, r.ready)
		r.expect(true, backups.Request{Action: backups.Restore})
		r.Await(time.Minute, r.isFiring("hot P0"))
		r.settlesAt(`hot{turbine="P0"}`, map[int64]float64{secondsIn(-60): 1, secondsIn(240): 0})
		r.Must(errors.Join(r.keepsFiring(time.Minute), r.isFiring("hot P0")()))
		r.put("a", 0, r.wall(), 0, 1)
		r.Await(10*time.Second, r.isFiring())
	})
}

func TestADeadDevicesAlertsOutlastExpiryAndARestoreButNoDelete(t *testing.T) {
	deleteIt := func(r *rig) {
		r.deleteAll(chart.Deletion{Selectors: []string{`{_measurement="plant"}`}})
		r.Await(10*time.Second, r.isFiring())
		r.Must(r.hasAlerts(map[string]int64{})())
		r.Sleep(30 * time.Second)
		all, err := r.timelines(`{_measurement="_alerts"}`)
		r.Must(err)
		for name, episodes := range all {
			if state, _ := heldAt(episodes, r.wall()); state != 0 {
				r.World.Failf("%v has no end", name)
			}
		}
	}
	besideBackup(t, func(h *storeHistory, r *rig) {
		r.put("power", 0, secondsIn(-7200), 0, 1)
		r.put("a", 1, secondsIn(-7200), 0, 9)
		r.applyRules(silenceRule("1m"))
		r.applyRules(hotRule)
		r.Await(time.Minute, r.isFiring("hot P1", "silent P0"))
		r.keepPlant(time.Hour)
		r.Must(r.keepsFiring(10 * time.Minute)) // by when other series would have left the index
		h.backUp(r, false)
		deleteIt(r)
	}, func(_ storeHistory, r *rig) {
		r.expect(true, backups.Request{Action: backups.Restore})
		r.Await(time.Minute, r.hasAlerts(map[string]int64{"hot P1": secondsIn(-7200), "silent P0": secondsIn(-7200)}))
		r.Await(time.Minute, r.isFiring("hot P1", "silent P0"))
		r.Must(r.keepsFiring(5 * time.Minute))
		deleteIt(r)
	})
}
