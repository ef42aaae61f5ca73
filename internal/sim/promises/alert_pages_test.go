package promises

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sim"
)

var (
	oneGroupOnOne   = shape{nodes: 1, groups: 1, windows: 1}
	oneGroupOnThree = shape{nodes: 3, groups: 1, windows: 1}
)

func onTwoSeeds(t *testing.T, size shape, run func(*rig) error) {
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateShape(seed, func(*sim.World) shape { return size }, func(r *rig) { r.Must(run(r)) })
	})
}

func silenceRule(silentFor string) string {
	return `rules: [{name: silent, alert: {series: power, silent_for: ` + silentFor + `}, notify: "http://alertmanager"}]`
}

// keepsFiring watches the alerts that Alertmanager has now.
func (r *rig) keepsFiring(limit time.Duration) error {
	before := r.firing()
	for end := r.World.Now() + limit; r.World.Now() < end; r.Sleep(50 * time.Millisecond) {
		now := r.firing()
		for _, name := range before {
			if !slices.Contains(now, name) {
				return fmt.Errorf("%s has been resolved", name)
			}
		}
	}
	return nil
}

func TestASilenceAlertStaysOpenInANewGroup(t *testing.T) {
	t.Parallel()
	onTwoSeeds(t, shape{nodes: 3, groups: 2, windows: 1, placeBy: "turbine"}, func(r *rig) error {
		r.applyRules(silenceRule("3m"))
		r.put("power", 0, r.wall(), 0, 1)
		r.Await(4*time.Minute, r.isFiring("silent P0"))
		r.Sleep(30 * time.Second) // more than an election takes off a silence
		r.Must(r.fixGroups(false))
		r.Await(recoveryLimit, r.hasGroups(8))
		r.Must(r.isFiring("silent P0")())
		moved := r.aside(func() { r.moveAllTo(7) })
		defer moved()
		return r.keepsFiring(time.Minute)
	})
}

// The turbines fall silent one after another, so some alert has just opened whenever the leader dies.
func TestANewSilenceAlertOutlastsAnElection(t *testing.T) {
	t.Parallel()
	onTwoSeeds(t, oneGroupOnThree, func(r *rig) error {
		r.applyRules(silenceRule("10s"))
		r.Await(time.Minute, r.rulesAre(r.Any(), rule.OK))
		for turbine := range 32 {
			r.put("power", turbine, r.wall(), 0, 1)
			r.Sleep(250 * time.Millisecond)
		}
		for end := r.World.Now() + time.Minute; len(r.firing()) < 8; r.Sleep(10 * time.Millisecond) {
			if r.World.Now() > end {
				r.World.Failf("only %q are firing", r.firing())
			}
		}
		r.leaderOf(0).Kill()
		return r.keepsFiring(30 * time.Second)
	})
}

func TestAnAlertStaysOpenWhileFullDisksRefuseItsPoints(t *testing.T) {
	t.Parallel()
	onTwoSeeds(t, oneGroupOnThree, func(r *rig) error {
		var refusal error
		r.every(time.Second, func() {
			var b batch.Builder
			b.AddColumn(plant("plant", 0), "a", []int64{r.wall()}, []float64{9}, 0)
			refusal = r.writeBuilt(&b)
		})
		defer r.stopClients()
		r.applyRules(strings.Replace(hotRule, "for: 20s", "hold: 30s", 1))
		r.Await(time.Minute, r.isFiring("hot P0"))
		r.Sleep(10 * time.Second)
		for _, m := range r.Machines {
			m.Disk.Capacity = m.Disk.Used() + 15<<20
		}
		if r.Sleep(15 * time.Second); refusal == nil {
			r.World.Failf("the disks are not full")
		}
		r.Must(r.isFiring("hot P0")())
		return r.keepsFiring(time.Minute)
	})
}

func TestASilenceAlertOutlastsItsDevicesLastPoint(t *testing.T) {
	t.Parallel()
	onTwoSeeds(t, oneGroupOnThree, func(r *rig) error {
		r.put("power", 0, r.wall()-int64(2*time.Hour), 0, 1)
		r.applyRules(silenceRule("1m"))
		r.Await(time.Minute, r.isFiring("silent P0"))
		r.Must(r.keepsFiring(20 * time.Second))
		r.keepPlant(time.Hour)
		r.Await(2*time.Minute, r.hasPoints("power", nil))
		r.Sleep(time.Minute)
		return r.isFiring("silent P0")()
	})
}

// alertmanager knows an alert by all its labels, and has a clock of its own. The pager is simpler in both.
type alertmanager struct {
	*rig
	behind time.Duration
	endsAt map[string]time.Time
}

// useAlertmanagers puts so many behind the rules' address, which takes them in turn.
func (r *rig) useAlertmanagers(count int) []*alertmanager {
	all, posts := make([]*alertmanager, count), 0
	for i := range all {
		all[i] = &alertmanager{rig: r, endsAt: map[string]time.Time{}}
	}
	r.pager.relay = func(body []byte) {
		all[posts%count].take(body)
		posts++
	}
	return all
}

func (a *alertmanager) now() time.Time { return time.Unix(0, a.wall()).Add(-a.behind) }

// take keeps the later of two ends, unless the new one is past.
func (a *alertmanager) take(body []byte) {
	var alerts []struct {
		Labels map[string]string
		EndsAt time.Time
	}
	a.Must(json.Unmarshal(body, &alerts))
	for _, alert := range alerts {
		if key := fmt.Sprint(alert.Labels); !alert.EndsAt.After(a.now()) || alert.EndsAt.After(a.endsAt[key]) {
			a.endsAt[key] = alert.EndsAt
		}
	}
}

func (a *alertmanager) hasOpen(want int) func() error {
	return func() error {
		got := 0
		for _, end := range a.endsAt {
			if end.After(a.now()) {
				got++
			}
		}
		if got != want {
			return fmt.Errorf("%d alerts are firing, want %d", got, want)
		}
		return nil
	}
}

// openAndClose has an episode that ends long after the election, since a new leader repeats its closes for a while.
func (r *rig) openAndClose(told []*alertmanager) {
	r.put("a", 0, r.wall()-int64(time.Hour), 0, 9)
	r.applyRules(hotRule)
	r.Sleep(time.Minute)
	for _, a := range told {
		r.Must(a.hasOpen(1)())
	}
	r.put("a", 0, r.wall(), 0, 1)
	r.Await(time.Minute, r.isFiring())
}

func TestAnAlertEndsInAnAlertmanagerWhoseClockIsBehind(t *testing.T) {
	t.Parallel()
	onTwoSeeds(t, oneGroupOnOne, func(r *rig) error {
		told := r.useAlertmanagers(1)
		told[0].behind = 30 * time.Second
		r.openAndClose(told)
		r.Sleep(2 * time.Minute)
		return told[0].hasOpen(0)()
	})
}

func TestAnAlertEndsInEachAlertmanagerBehindOneAddress(t *testing.T) {
	t.Parallel()
	onTwoSeeds(t, oneGroupOnOne, func(r *rig) error {
		told := r.useAlertmanagers(2)
		r.openAndClose(told)
		r.Sleep(2 * time.Minute)
		return errors.Join(told[0].hasOpen(0)(), told[1].hasOpen(0)())
	})
}

// Alertmanager forgets its alerts in a restart, but not whom it has paged. So it must hear of the close again.
func TestARestartedAlertmanagerHearsOfARecentClose(t *testing.T) {
	t.Parallel()
	onTwoSeeds(t, oneGroupOnOne, func(r *rig) error {
		told := r.useAlertmanagers(1)
		r.openAndClose(told)
		r.Sleep(20 * time.Second)
		clear(told[0].endsAt)
		if r.Sleep(2 * time.Minute); len(told[0].endsAt) == 0 {
			return errors.New("the close is not sent again")
		}
		return nil
	})
}

func TestAnAlertClosesWhenStatisticsTakeItsRulesName(t *testing.T) {
	t.Parallel()
	onTwoSeeds(t, oneGroupOnOne, func(r *rig) error {
		r.put("a", 0, r.wall()-int64(time.Hour), 0, 9)
		r.applyRules(hotRule)
		r.Await(time.Minute, r.isFiring("hot P0"))
		r.applyRules(strings.Replace(hourlyRule, "name: hourly", "name: hot", 1))
		r.Sleep(time.Minute)
		r.Must(r.hasAlerts(map[string]int64{})())
		return r.isFiring()()
	})
}

func TestASilenceEndsOnARestoredCluster(t *testing.T) {
	t.Parallel()
	afterBackups(t, func(h *storeHistory, r *rig) {
		r.applyRules(silenceRule("30s"))
		r.Await(time.Minute, r.rulesAre(r.Any(), rule.OK))
		last := secondsIn(60)
		r.put("power", 0, last, 0, 1)
		r.Await(2*time.Minute, r.hasPoints("silent", map[int64]float64{last + 1: 1}))
		h.backUp(r, false)
	}, func(r *rig) {
		r.Await(10*time.Second, r.isFiring("silent P0"))
		r.Must(r.keepsFiring(time.Minute))
		back := r.wall()
		r.put("power", 0, back, 10*time.Second, make([]float64, 100)...)
		r.Await(10*time.Second, r.isFiring())
		r.settlesAt("silent", map[int64]float64{secondsIn(60) + 1: 1, back: 0})
	})
}

func TestADeviceWhosePointsComeLateAlerts(t *testing.T) {
	t.Parallel()
	onTwoSeeds(t, oneGroupOnOne, func(r *rig) error {
		const late = int64(5 * time.Minute)
		since := r.wall() - late - int64(time.Hour)
		r.put("a", 0, since, time.Minute, slices.Repeat([]float64{9}, 60)...)
		r.every(5*time.Second, func() { r.put("a", 0, r.wall()-late, 0, 9) })
		defer r.stopClients()
		r.applyRules(strings.Replace(hotRule, "for: 20s", "for: 10m, hold: 2m", 1))
		r.Await(time.Minute, r.rulesAre(r.Any(), rule.OK))
		r.Sleep(time.Minute)
		return r.isFiring("hot P0")()
	})
}

func TestTheStatisticsOfAHealthyDeviceAreNotSilent(t *testing.T) {
	t.Parallel()
	onTwoSeeds(t, oneGroupOnOne, func(r *rig) error {
		r.put("power", 0, r.wall()-int64(3*time.Hour), 10*time.Minute, slices.Repeat([]float64{1}, 19)...)
		r.applyRules(strings.Replace(silenceRule("15m"), "power", `'{turbine="P0"}'`, 1))
		r.Await(time.Minute, r.rulesAre(r.Any(), rule.OK))
		r.Must(r.hasAlerts(map[string]int64{})())
		r.applyRules(hourlyRule)
		r.Sleep(time.Minute)
		all, err := r.listAlerts(r.Any())
		if r.Must(err); len(all.Open) > 0 {
			return fmt.Errorf("%s is silent", all.Open[0].Labels[series.MeasurementLabel])
		}
		return nil
	})
}

func TestDevicesWhoseLabelsAreNotASCIIHaveAnAlertEach(t *testing.T) {
	t.Parallel()
	onTwoSeeds(t, oneGroupOnOne, func(r *rig) error {
		told := r.useAlertmanagers(1)
		var b batch.Builder
		for _, name := range []string{"水泵", "风机"} {
			device := series.NewDevice(map[string]string{series.MeasurementLabel: "plant", name: "1"})
			b.AddColumn(device, "a", []int64{r.wall() - int64(time.Hour)}, []float64{9}, 0)
		}
		r.Must(r.writeBuilt(&b))
		r.applyRules(hotRule)
		r.Sleep(time.Minute)
		all, err := r.listAlerts(r.Any())
		if r.Must(err); len(all.Open) != 2 {
			r.World.Failf("the open alerts are %+v", all.Open)
		}
		return told[0].hasOpen(2)()
	})
}

func TestAnAlertKeepsItsLabelsThroughAnUpgrade(t *testing.T) {
	t.Parallel()
	onTwoSeeds(t, shape{nodes: 3, groups: 1, windows: 1, release: cluster.Version7}, func(r *rig) error {
		told := r.useAlertmanagers(1)
		heat := func(at int64, v float64) {
			var b batch.Builder
			b.AddColumn(series.NewDevice(map[string]string{series.MeasurementLabel: "plant", "wind-farm": "north"}), "a", []int64{at}, []float64{v}, 0)
			r.Await(time.Minute, func() error { return r.writeBuilt(&b) })
		}
		heat(r.wall()-int64(time.Hour), 9)
		r.applyRules(hotRule)
		r.Await(time.Minute, told[0].hasOpen(1))
		r.roll(r.Machines, cluster.NewestVersion)
		r.requireVersion(cluster.NewestVersion)
		r.Sleep(time.Minute)
		r.Must(told[0].hasOpen(1)())
		heat(r.wall(), 0)
		r.Await(time.Minute, told[0].hasOpen(0))
		return nil
	})
}
