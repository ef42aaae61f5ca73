package promises

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/storage/leaders"
)

// These tests have a point in the middle of some of the hours before the epoch.
const pastHours = 12

// turbineHour is one of those, which is so many hours ago.
type turbineHour struct{ turbine, ago int }

func (h turbineHour) start() int64 {
	return sim.Epoch.Add(-time.Duration(h.ago) * time.Hour).UnixNano()
}

func (h turbineHour) middle() int64 { return h.start() + int64(30*time.Minute) }

func (h turbineHour) source() series.Series {
	return series.Series{Name: "a", Device: plant("plant", h.turbine)}
}

func everyTurbineHour() (all []turbineHour) {
	for turbine := range plantTurbines {
		for ago := pastHours; ago > 1; ago-- {
			all = append(all, turbineHour{turbine, ago})
		}
	}
	return all
}

// finalHours returns those that meet a lost span.
func (r *rig) finalHours() map[turbineHour]bool {
	final := map[turbineHour]bool{}
	r.surely(func(ctx context.Context, n *node.Node) error {
		all, err := n.Leaders.ReadLost(ctx, nil, leaders.LostRequest{Selectors: []string{"a"}, First: math.MinInt64, Last: math.MaxInt64})
		for _, lost := range all {
			for _, h := range everyTurbineHour() {
				if lost.Series == h.source() && lost.Spans.Meets(h.start(), h.start()+int64(time.Hour)-1) {
					final[h] = true
				}
			}
		}
		return err
	})
	return final
}

// storedHours returns those that have their point.
func (r *rig) storedHours() map[turbineHour]bool {
	var all timelines
	r.Await(recoveryLimit, func() (err error) { all, err = r.timelines("a"); return err })
	stored := map[turbineHour]bool{}
	for _, h := range everyTurbineHour() {
		if _, has := all[h.source()][h.middle()]; has {
			stored[h] = true
		}
	}
	return stored
}

// fillHours gives every hour its point, and waits for the statistics.
func (r *rig) fillHours() {
	for turbine := range plantTurbines {
		r.put("a", turbine, turbineHour{turbine, pastHours}.middle(), time.Hour, slices.Repeat([]float64{1}, pastHours-1)...)
	}
	r.applyRules(hourlyRule)
	r.Await(time.Minute, r.hasSumsBut())
}

func (r *rig) hasSumsBut(deleted ...turbineHour) func() error {
	return func() (failure error) {
		for turbine := range plantTurbines {
			sums := map[int64]float64{}
			for _, h := range everyTurbineHour() {
				if h.turbine == turbine && !slices.Contains(deleted, h) {
					sums[h.start()] = 1
				}
			}
			failure = errors.Join(failure, r.hasPoints(sumsOf(turbine), sums)())
		}
		return failure
	}
}

// keepsItsSums gives the rule the time to erase any.
func (r *rig) keepsItsSums() {
	r.Await(time.Minute, r.rulesAre(r.Any(), rule.OK))
	r.Sleep(2 * time.Minute)
	r.Must(r.hasSumsBut()())
}

func (r *rig) deleteHour(h turbineHour) {
	r.deleteAll(chart.Deletion{Exact: []series.Series{h.source()}, Start: h.start(), End: h.middle() + 1})
}

// goOnFrom runs main in a cluster that is restored from the last backup, or by an odd seed has followed all and is promoted.
func goOnFrom(seed uint64, past storeHistory, main func(*rig)) sim.Result {
	return simulate(seed+1<<20, []int{3}, func(r *rig) {
		last := past[len(past)-1]
		if r.Sleep(last.made.Taken.Sub(sim.Epoch)); seed%2 == 0 {
			r.putStore(last.files)
			r.expect(true, backups.Request{Action: backups.Restore})
		} else {
			r.followAll(past)
			(&secondSite{rig: r}).promote()
		}
		main(r)
	})
}

// changeHours writes, deletes and expires some points, and notes the hours of the last.
func (r *rig) changeHours(expired map[turbineHour]bool) {
	all, rng := everyTurbineHour(), r.World.Rand
	for range 10 {
		r.put("a", rng.IntN(plantTurbines), all[rng.IntN(len(all))].middle(), 0, 1)
	}
	r.deleteHour(all[rng.IntN(len(all))])
	kept := 1 + rng.IntN(pastHours)
	for one := range r.storedHours() {
		if one.ago > kept {
			expired[one] = true
		}
	}
	if r.keepPlant(time.Duration(kept) * time.Hour); rng.IntN(2) == 0 {
		r.deleteAll(chart.Deletion{Exact: []series.Series{all[rng.IntN(len(all))].source()}})
	}
}

func TestTheSameHoursAreFinalAfterARestoreOrAPromotion(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 8, func(seed uint64) sim.Result {
		var past storeHistory
		var want map[turbineHour]bool
		expired := map[turbineHour]bool{}
		made := simulate(seed, []int{1, 3}, func(r *rig) {
			for range 3 {
				r.changeHours(expired)
				past.backUp(r, false)
				r.keepPlant(0)
			}
			if seed%4 < 2 {
				past.backUp(r, false)
			}
			want = r.finalHours()
		})
		if made.Err != nil {
			return made
		}
		return goOnFrom(seed, past, func(r *rig) {
			got := r.finalHours()
			for one := range expired {
				if !got[one] {
					r.World.Failf("%v has lost its point, and is not final", one)
				}
			}
			if !maps.Equal(got, want) {
				r.World.Failf("the final hours are %v, and were %v", got, want)
			}
		})
	})
}

// The point falls due between the source's last cut-off and the backup, so the standby never gets it.
func TestAStandbyRecordsThePointsThatItNeverGets(t *testing.T) {
	t.Parallel()
	due := turbineHour{0, 3}
	afterBackups(t, func(h *storeHistory, r *rig) {
		r.put("a", 0, turbineHour{0, 2}.middle(), 0, 1)
		h.backUp(r, false)
		r.put("a", 0, due.middle(), 0, 1)
		r.keepPlant(time.Duration(r.wall()-due.middle()) + 10*time.Second)
		r.Sleep(15 * time.Second)
		if h.backUp(r, false); !r.storedHours()[due] {
			r.World.Failf("the point has expired too soon")
		}
	}, func(r *rig) {
		if stored, final := r.storedHours(), r.finalHours(); stored[due] == final[due] || len(final) > 1 {
			r.World.Failf("the hours %v have points, and %v are final", stored, final)
		}
	})
}

// afterAFullBackup runs main in an empty cluster, beside a store with a backup of fillHours.
func afterAFullBackup(t *testing.T, seeds int, main func(r *rig, seed uint64, id string)) {
	sim.Seeds(t, seeds, func(seed uint64) sim.Result {
		var past storeHistory
		made := simulateShape(seed, func(*sim.World) shape { return shape{nodes: 3, groups: 3, windows: 3} }, func(r *rig) {
			r.fillHours()
			r.surely(func(ctx context.Context, n *node.Node) error { return n.Leaders.Seal(ctx) })
			past.backUp(r, false)
		})
		if made.Err != nil {
			return made
		}
		return simulate(seed+1<<20, []int{3}, func(r *rig) {
			r.Sleep(past[0].made.Taken.Sub(sim.Epoch))
			r.putStore(past[0].files)
			main(r, seed, past[0].made.ID)
		})
	})
}

// In turn an image is damaged, a slice is, and a slice is mended before the restore goes on.
func TestAnAbandonedRestoreHasLostJustWhatItLacks(t *testing.T) {
	t.Parallel()
	afterAFullBackup(t, 6, func(r *rig, seed uint64, _ string) {
		suffix := []string{".image", ".slice", ".slice"}[seed%3]
		files := slices.DeleteFunc(r.backups.Files(), func(name string) bool {
			return !strings.HasSuffix(name, suffix) || suffix == ".image" && strings.Contains(name, "/0/") // which has the rule
		})
		mend := r.failRestore(files[r.World.Rand.IntN(len(files))])
		if seed%3 == 2 {
			mend()
			r.expect(true, backups.Request{Action: backups.Restore})
		} else {
			r.expect(true, backups.Request{Action: backups.Restore, Abandon: true})
		}
		stored, final := r.storedHours(), r.finalHours()
		for _, h := range everyTurbineHour() {
			if stored[h] && final[h] || !stored[h] && !final[h] && suffix == ".slice" {
				r.World.Failf("%v has its point: %v, and is final: %v", h, stored[h], final[h])
			}
		}
		before, err := r.timelines("a_sum")
		r.Must(err)
		r.Sleep(2 * time.Minute)
		after, err := r.timelines("a_sum")
		r.Must(err)
		for name, sums := range before {
			if len(after[name]) < len(sums) {
				r.World.Failf("%v had %d sums, and has %d", name, len(sums), len(after[name]))
			}
		}
	})
}

func TestARestoreThatIsCutShortAndAbandonedHasLostWhatHasNotCome(t *testing.T) {
	t.Parallel()
	afterAFullBackup(t, 2, func(r *rig, _ uint64, _ string) {
		m := r.Any()
		_ = r.on(m, recoveryLimit, func(ctx context.Context, n *node.Node) error {
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			_, err := n.Backups.Do(ctx, &backups.Request{Action: backups.Restore, Store: backupPlace}, func(p backups.Progress) {
				if p.Total > 0 {
					cancel()
				}
			})
			return err
		})
		r.expect(true, backups.Request{Action: backups.Restore, Abandon: true})
		stored, final := r.storedHours(), r.finalHours()
		for _, h := range everyTurbineHour() {
			if !stored[h] && !final[h] || len(stored) == len(everyTurbineHour()) {
				r.World.Failf("%v is not final, and %d hours have points", h, len(stored))
			}
		}
	})
}

// The statistics come first, with their points or after them, and half of those are too old by now.
func TestARestoreOfSomeSeriesKeepsTheStatisticsOfWhatItLeavesOut(t *testing.T) {
	t.Parallel()
	afterAFullBackup(t, 3, func(r *rig, seed uint64, id string) {
		r.applyRules(hourlyRule)
		r.keepPlant(6*time.Hour - 10*time.Minute) // within an hour that loses no point
		for _, selector := range [][]string{{"a_sum", "a"}, {anySeries}, {"a", "a_sum"}}[seed%3] {
			r.expect(selector == "a_sum", backups.Request{Action: backups.Restore, Backup: id, Selectors: []string{selector}})
			r.Sleep(time.Minute)
		}
		r.keepsItsSums()
		r.deleteHour(turbineHour{1, 6})
		r.Await(time.Minute, r.hasSumsBut(turbineHour{1, 6}))
	})
}

// The statistics are back first, and more points fall due before theirs have come.
func TestASlowRestoreOfSomeSeriesLosesNoStatistic(t *testing.T) {
	t.Parallel()
	afterAFullBackup(t, 2, func(r *rig, _ uint64, id string) {
		r.applyRules(hourlyRule)
		due := turbineHour{0, 6}.middle() - int64(30*time.Second)
		r.keepPlant(time.Duration(r.wall() - due))
		read := 0
		for _, m := range r.Machines {
			r.bendStores(bentStore{get: func(ctx context.Context, key string) error {
				if !strings.HasSuffix(key, ".slice") {
					return nil
				}
				read++
				return sched.Sleep(ctx, m.Process, 20*time.Second)
			}}, m)
		}
		_, err := r.tryFor(r.Any(), time.Hour, backups.Request{Action: backups.Restore, Backup: id, Selectors: []string{anySeries}})
		if r.Must(err); read == 0 {
			r.World.Failf("no slice was read")
		}
		r.keepsItsSums()
		r.Await(5*time.Minute, func() error {
			if r.storedHours()[turbineHour{0, 6}] {
				return errors.New("expiry has not gone on")
			}
			return nil
		})
	})
}

func TestRestoresWhoseNodeHangsHoldUpNoExpiry(t *testing.T) {
	t.Parallel()
	afterAFullBackup(t, 1, func(r *rig, _ uint64, id string) {
		r.applyRules(hourlyRule)
		r.keepPlant(24 * time.Hour)
		r.put("a", 0, turbineHour{0, 6}.middle(), 0, 1)
		hung := r.Machines[0]
		for _, m := range r.Machines {
			r.bendStores(bentStore{get: func(ctx context.Context, key string) error {
				if strings.HasSuffix(key, ".slice") {
					return sched.Sleep(ctx, m.Process, 20*time.Second)
				}
				return nil
			}}, m)
		}
		for i := range 6 {
			r.World.Main().Go(func() {
				_, _ = r.try(hung, backups.Request{Action: backups.Restore, Backup: id, Selectors: []string{"a", fmt.Sprint("other", i)}})
			})
		}
		r.Sleep(5 * time.Second)
		hung.Process.Pause()
		r.Sleep(5 * time.Second)
		r.Must(r.on(r.Machines[1], time.Minute, func(ctx context.Context, n *node.Node) error {
			err := n.Control.Edit(ctx, func(t *cluster.Topology) error {
				t.Retention[0].KeepNanos -= anHour
				return nil
			})
			if err == nil {
				_, err = n.Leaders.ExpiryTime(ctx)
			}
			return err
		}))
	})
}

// P0 has lost all its points and P1 its spared value, and retention is lifted, so only the statistics show what was there.
func TestABackupWithoutTheRecordHasLostWhateverMayBe(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		var past storeHistory
		old := func(*sim.World) shape { return shape{nodes: 3, groups: 3, windows: 1, release: cluster.Version7} }
		made := simulateShape(seed, old, func(r *rig) {
			r.fillHours()
			past.backUp(r, false)
			r.enforce([]cluster.RetentionRule{{Selector: `a{turbine="P0"}`, KeepNanos: int64(time.Hour)}, {Selector: "a", KeepNanos: int64(6 * time.Hour)}})
			r.Sleep(3 * time.Minute)
			r.deleteHour(turbineHour{1, 7})
			r.enforce(nil)
			r.Must(r.hasSumsBut()())
			past.backUp(r, false)
		})
		if made.Err != nil {
			return made
		}
		return goOnFrom(seed, past, func(r *rig) {
			r.keepsItsSums()
			r.deleteHour(turbineHour{2, 4})
			r.Await(time.Minute, r.hasSumsBut(turbineHour{2, 4}))
		})
	})
}

func (h turbineHour) String() string { return fmt.Sprintf("P%d at -%dh", h.turbine, h.ago) }

// A step goes by another group's clock, for which the first of an hour's two points is due.
func TestARenameLeavesTheWindowOfADuePointFinalUnderBothNames(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			from, to := turbineHour{0, 3}, turbineHour{1, 3}
			r.put("a", 0, from.middle(), 10*time.Minute, 1, 1)
			r.applyRules(hourlyRule)
			r.Await(time.Minute, r.hasPoints(sumsOf(0), map[int64]float64{from.start(): 2}))
			r.keepPlant(3 * time.Hour)
			pick := leaders.SparedRequest{Selectors: []string{`a{turbine="P0"}`}, First: math.MinInt64, Last: math.MaxInt64, Clock: from.middle() + 1 + int64(3*time.Hour)}
			r.surely(func(ctx context.Context, n *node.Node) error {
				waiting, err := n.Leaders.SendLost(ctx, 0, pick, series.Renaming{Labels: map[string]string{"turbine": "P1"}})
				if len(waiting) > 0 {
					return fmt.Errorf("%v wait", waiting)
				}
				return err
			})
			r.put("a", 1, to.middle()+int64(10*time.Minute), 0, 1)
			r.deleteAll(chart.Deletion{Selectors: pick.Selectors, Start: from.middle() + 1, End: r.wall()})
			r.Sleep(time.Minute)
			r.Must(errors.Join(r.hasPoints(sumsOf(0), map[int64]float64{from.start(): 2})(), r.hasPoints(sumsOf(1), nil)()))
		})
	})
}
