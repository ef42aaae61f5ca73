package promises

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

// The rule: in the kept time, held values are those of a cluster with no retention, while their device has a point left or
// their field holds for ever. No expired point shows.

// Points lie on a grid in the past, and cut-offs halfway between its lines, so that no clock decides what has expired.
const spareStep, spareSlots, spareDevices = 2 * time.Hour, 24, 6

// expiryLimit is the promise of about a minute.
const expiryLimit = 75 * time.Second

var spareFields = []string{"flag", "mode", "power", "rated"}

func spareSlot(i int) int64 { return sim.Epoch.Add(time.Duration(i-spareSlots) * spareStep).UnixNano() }

func spareShape(w *sim.World) shape {
	return shape{nodes: 3 + w.Rand.IntN(2), groups: 1 + w.Rand.IntN(3), windows: 1, window: spareStep * time.Duration(1+w.Rand.IntN(9))}
}

// sparing drives a cluster with retention beside one that has none.
type sparing struct {
	*rig
	model   unexpiring
	keep    map[string]int // the first slot that each field's rule keeps
	expired map[string]int // the highest that this has been
	forever bool           // the field rated holds so

	clocksJump bool
}

func newSparing(r *rig) *sparing {
	return &sparing{rig: r, model: unexpiring{}, keep: map[string]int{}, expired: map[string]int{}}
}

func (s *sparing) shows(of series.Series, t int64) bool {
	return t >= spareSlot(s.expired[series.Field(of.Name)])
}

// writeSomeIn fills a few free times of the slots up to one. The field flag gets numbers and text, and mode only text.
func (s *sparing) writeSomeIn(slots int) {
	w := s.World
	var all []reading
	for range 40 {
		field := spareFields[w.Rand.IntN(len(spareFields))]
		d := w.Rand.IntN(spareDevices)
		p := reading{series.Series{Name: field, Device: device(d)}, spareSlot(w.Rand.IntN(1 + slots*(d+2)/(spareDevices+2))), fmt.Sprint(w.Rand.IntN(10))}
		if s.model[p.of][p.t]+s.model[p.of.Text()][p.t] != "" || !s.shows(p.of, p.t) {
			continue
		}
		if field == "mode" || field == "flag" && w.Chance(0.3) {
			p.of, p.value = p.of.Text(), []string{"Bad", "running at full power", "running derated", "stopped for service"}[w.Rand.IntN(4)]
		}
		all = append(all, p)
		s.model.add(p)
	}
	if len(all) > 0 {
		s.send(all)
	}
}

// setRule has a field keep the slots from one on, which may be earlier than before.
func (s *sparing) setRule(field string, slot int) {
	s.keep[field], s.expired[field] = slot, max(slot, s.expired[field])
	var rules []cluster.RetentionRule
	for _, name := range spareFields {
		if from := s.keep[name]; from > 0 {
			rules = append(rules, cluster.RetentionRule{Selector: name, KeepNanos: int64(time.Duration(spareSlots-from)*spareStep + spareStep/2)})
		}
	}
	s.enforce(rules)
	if s.clocksJump { // one that is behind, beside a silent node, holds the cut-offs back until they next move
		s.Await(expiryLimit, func() error { return s.showsNoneBefore(field, s.expired[field]) })
	}
}

func (s *sparing) showsNoneBefore(field string, slot int) error {
	count := &chart.Deletion{Selectors: []string{field}, Start: math.MinInt64, End: spareSlot(slot), DryRun: true}
	return s.on(s.Any(), time.Minute, func(ctx context.Context, n *node.Node) error {
		left, err := n.Leaders.Delete(ctx, count, nil)
		if err == nil && left.Points > 0 {
			return fmt.Errorf("%d points of %s have yet to expire", left.Points, field)
		}
		return err
	})
}

func (s *sparing) holdRatedForever(forever bool) {
	hold := map[bool]string{true: "forever"}[forever]
	s.surely(func(ctx context.Context, n *node.Node) error {
		_, err := n.ChangeFields(ctx, admin.FieldChanges{Fields: []admin.FieldChange{{Name: "rated", Hold: &hold}}, Yes: true})
		return err
	})
	s.forever = forever
}

// deleteSome takes a field's points up to some slot, or from a kept one on. So no earlier expired point would take their place.
func (s *sparing) deleteSome() {
	w := s.World
	of := series.Series{Name: spareFields[w.Rand.IntN(len(spareFields))], Device: device(w.Rand.IntN(spareDevices))}
	d := chart.Deletion{Exact: []series.Series{of}, Start: math.MinInt64, End: spareSlot(w.Rand.IntN(spareSlots))}
	if d.End >= spareSlot(s.expired[of.Name]) && w.Chance(0.5) {
		d.Start, d.End = d.End, math.MaxInt64
	}
	_, err := s.deleteVia(s.Any(), d)
	s.Must(err)
	for _, kind := range []series.Series{of, of.Text()} {
		maps.DeleteFunc(s.model[kind], func(t int64, _ string) bool { return d.Start <= t && t < d.End })
	}
}

// buryDead takes from the model the devices that have no point left, and reports whether they had values.
func (s *sparing) buryDead() (buried bool) {
	lives := map[series.Device]bool{}
	for name := range s.model {
		lives[name.Device] = lives[name.Device] || slices.ContainsFunc(s.model.times(name), func(t int64) bool { return s.shows(name, t) })
	}
	for name, points := range s.model {
		if !lives[name.Device] && (name.Name != "rated" || !s.forever) {
			buried = buried || len(points) > 0
			delete(s.model, name)
		}
	}
	return buried
}

// remnant returns the points that are shown, and each series' last expired one.
func (s *sparing) remnant() unexpiring {
	left := unexpiring{}
	for name, points := range s.model {
		times := s.model.times(name)
		for i, t := range times {
			if i+1 == len(times) || s.shows(name, times[i+1]) {
				left.add(reading{name, t, points[t]})
			}
		}
	}
	return left
}

func (s *sparing) keptFrom() int64 {
	return spareSlot(slices.Max(append(slices.Collect(maps.Values(s.expired)), 0))) - int64(spareStep/4)
}

// differs compares the cluster's answers with the model's. It asks from a time that may have expired.
func (s *sparing) differs() error {
	var states, headrooms, shown []string
	var points map[string]string
	start, end := spareSlot(s.World.Rand.IntN(spareSlots))-s.World.Rand.Int64N(2), spareSlot(spareSlots)
	from := max(start, s.keptFrom())
	s.Await(recoveryLimit, func() (err error) { states, _, err = s.heldStates("", start, from, end); return err })
	s.Await(recoveryLimit, func() (err error) { headrooms, err = s.exportHeadrooms(); return err })
	s.Await(recoveryLimit, func() (err error) { points, err = s.everyPoint(s.Any()); return err })
	for name := range s.model {
		for _, t := range s.model.times(name) {
			if s.shows(name, t) {
				shown = append(shown, fmt.Sprintf("%q %q %d", name.Name, name.Device, t))
			} else if _, holds := s.model.heldAt(name, from); holds {
				s.Counts["expired points of values that hold"]++
			}
		}
	}
	return cmp.Or(
		sameLines(fmt.Sprint("the states from ", start), states, s.model.states(from, end)),
		sameLines("the formula's points", headrooms, s.remnant().headrooms(s.shows)),
		sameLines("the points", slices.Sorted(maps.Keys(points)), shown))
}

// check allows time only for the values of a device that has just lost its last point.
func (s *sparing) check() {
	if s.buryDead() {
		s.Counts["devices that lost their values"]++
		s.Await(recoveryLimit, func() error { s.Sleep(5 * time.Second); return s.differs() })
	}
	s.Must(s.differs())
}

func (s *sparing) change() {
	w, field := s.World, spareFields[s.World.Rand.IntN(len(spareFields))]
	switch w.Rand.IntN(12) {
	case 0, 1, 2:
		s.writeSomeIn(spareSlots)
	case 3, 4, 5, 6:
		s.setRule(field, min(s.expired[field]+1+w.Rand.IntN(8), spareSlots-1))
	case 7:
		s.setRule(field, w.Rand.IntN(1+s.keep[field]))
	case 8:
		s.deleteSome()
	case 9:
		s.holdRatedForever(!s.forever)
	case 10:
		s.surely(func(ctx context.Context, n *node.Node) error { return n.Leaders.Seal(ctx) })
	case 11:
		s.Sleep(w.Between(0, 30*time.Second))
	}
}

// changeAndCheck also asks again at the snapshot from before the change.
func (s *sparing) changeAndCheck() {
	start, end := spareSlot(s.World.Rand.IntN(spareSlots)), spareSlot(spareSlots)
	before, token, err := s.heldStates("", start, start, end)
	s.change()
	if err == nil {
		if again, _, err := s.heldStates(token, start, start, end); err == nil {
			s.Counts["snapshots read again"]++
			s.Must(sameLines("the states at an earlier snapshot", again, before))
		}
	}
	s.check()
}

func (s *sparing) begin() {
	for range 3 {
		s.writeSomeIn(spareSlots)
	}
}

// outliveSomeDevices gives each field another rule, under which the devices that end early have no point left.
func (s *sparing) outliveSomeDevices() {
	for _, field := range spareFields {
		s.setRule(field, max(s.expired[field], spareSlots/2+s.World.Rand.IntN(spareSlots/4)))
		s.check()
	}
}

// emptied deletes the points that are left, and waits until nothing is kept for the values.
func (s *sparing) emptied() {
	s.holdRatedForever(false)
	for _, field := range spareFields {
		_, err := s.deleteVia(s.Any(), chart.Deletion{Selectors: []string{field}, Start: spareSlot(s.expired[field]), End: math.MaxInt64})
		s.Must(err)
	}
	s.Await(2*recoveryLimit, func() error {
		s.Sleep(5 * time.Second)
		return s.on(s.Any(), time.Minute, func(ctx context.Context, n *node.Node) error {
			for g := range n.Control.Topology().Groups {
				if sum, err := n.Leaders.Summary(ctx, cluster.GroupID(g)); err != nil || sum.Series+sum.SealedPoints > 0 {
					return cmp.Or(err, n.Leaders.Seal(ctx), fmt.Errorf("group %d still has %+v", g, sum))
				}
			}
			return nil
		})
	})
}

func spareUnderFaults(seed uint64) sim.Result {
	return simulateShape(seed, spareShape, func(r *rig) {
		s := newSparing(r)
		s.clocksJump = true
		s.begin()
		r.every(time.Second, s.changeAndCheck)
		r.Torment(sim.Plan{
			For: time.Minute, LoseData: true, OneFastClock: true, Moments: []string{"holder.Ranks", "holder.TimesAt", "holder.Merge", ".checkpoint"},
		})
		r.stopClients()
		r.Await(recoveryLimit, r.settled)
		s.clocksJump = false
		for range 10 {
			s.changeAndCheck()
		}
		s.outliveSomeDevices()
		s.emptied()
	})
}

func TestRetentionChangesNoHeldValueInTheKeptTime(t *testing.T) {
	t.Parallel()
	for name, mode := range map[string]uint64{"plain": 0, "splits": growing, "transfers": shuffling, "offloading": offloading} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			totals := sim.Seeds(t, 6, func(seed uint64) sim.Result { return spareUnderFaults(seed | mode) })
			for _, what := range []string{"expired points of values that hold", "devices that lost their values", "snapshots read again"} {
				if totals["seeds"] >= 6 && totals[what] == 0 {
					t.Errorf("there were no %s", what)
				}
			}
		})
	}
}

// The cut-offs move each second, and each group's at its own moments.
func TestAMovingCutOffSparesValuesAndFreesSlices(t *testing.T) {
	t.Parallel()
	const keep, answerTime = 10 * time.Second, 200 * time.Millisecond
	size := func(*sim.World) shape { return shape{nodes: 3, groups: 2, windows: 1, window: time.Hour} }
	sim.Seeds(t, 6, func(seed uint64) sim.Result {
		return simulateShape(seed|shuffling*(seed/2%2), size, func(r *rig) {
			w, model, written := r.World, unexpiring{}, int64(0)
			now := func() int64 { return sim.Epoch.Add(w.Now()).UnixNano() }
			r.enforce([]cluster.RetentionRule{{KeepNanos: int64(keep)}})
			for range 150 {
				var all []reading
				for d := range spareDevices {
					all = append(all, reading{series.Series{Name: "power", Device: device(d)}, now(), fmt.Sprint(w.Rand.IntN(10))})
					if w.Chance(0.05) {
						all = append(all, reading{series.Series{Name: "mode", Device: device(d)}.Text(), now(), strings.Repeat("on ", 1+w.Rand.IntN(9))})
					}
				}
				r.send(all)
				model.add(all...)
				written += int64(len(all))
				r.Sleep(time.Second)
				start, end := now()-int64(keep-answerTime), now()
				got, _, err := r.heldStates("", start, start, end)
				if err == nil && now()-end < int64(answerTime) { // so start had not expired
					r.Counts["answers"]++
					r.Must(sameLines("the states", got, model.states(start, end)))
				}
			}
			if r.Counts["answers"] < 100 {
				w.Failf("only %d answers came in time", r.Counts["answers"])
			}
			var stored int64
			for g := range r.topology().Groups {
				r.surely(func(ctx context.Context, n *node.Node) error {
					sum, err := n.Leaders.Summary(ctx, cluster.GroupID(g))
					if err == nil {
						stored += sum.SealedPoints - sum.ForeignPoints
					}
					return err
				})
			}
			if stored > written/3 {
				w.Failf("the slices still have %d of %d points", stored, written)
			}
		})
	})
}

// backedUpSparing is a source's store after a backup, and what the source then held.
type backedUpSparing struct {
	storeState
	was sparing
}

func (s *sparing) backUp() backedUpSparing {
	var h storeHistory
	h.backUp(s.rig, false)
	was := sparing{model: unexpiring{}, keep: maps.Clone(s.keep), expired: maps.Clone(s.expired), forever: s.forever}
	for name, points := range s.model {
		was.model[name] = maps.Clone(points)
	}
	return backedUpSparing{h[0], was}
}

// besideSparedBackups runs main on a new cluster of another shape, with some backups of a source that has spared values.
func besideSparedBackups(t *testing.T, main func(*rig, []backedUpSparing)) {
	run := func(seed uint64) sim.Result {
		var past []backedUpSparing
		made := simulateShape(seed, spareShape, func(r *rig) {
			s := newSparing(r)
			s.begin()
			for _, field := range spareFields {
				s.setRule(field, 4+r.World.Rand.IntN(6))
				s.check()
			}
			for range 3 {
				past = append(past, s.backUp())
				for range 5 {
					s.changeAndCheck()
				}
			}
			s.outliveSomeDevices()
			past = append(past, s.backUp())
		})
		if made.Err != nil {
			return made
		}
		return simulateShape(seed+seed%2<<20, spareShape, func(r *rig) { main(r, past) })
	}
	sim.Seeds(t, 6, run)
	sim.Replay(t, run, 39)    // a dead device's slice is shelved again before the next move of the cut-offs
	sim.Replay(t, run, 40016) // a device's only point is a mode
}

func TestARestoreBringsSparedValuesBack(t *testing.T) {
	t.Parallel()
	besideSparedBackups(t, func(r *rig, past []backedUpSparing) {
		last := past[len(past)-1]
		r.putStore(last.files)
		_, err := r.act(backups.Request{Action: backups.Restore}, recoveryLimit, ignoreProgress)
		r.Must(err)
		s := last.was
		s.rig = r
		s.check()
		r.Sleep(2 * time.Minute)
		s.check()

		// A device whose only points were modes dies in between, and its other values do not come back.
		isMode := func(of series.Series, _ map[int64]string) bool { return series.Field(of.Name) == "mode" }
		before := maps.Clone(s.model)
		_, err = r.deleteVia(r.Any(), chart.Deletion{Selectors: []string{"mode"}})
		r.Must(err)
		maps.DeleteFunc(s.model, isMode)
		s.check()
		_, err = r.act(backups.Request{Action: backups.Restore, Selectors: []string{"mode"}}, recoveryLimit, ignoreProgress)
		r.Must(err)
		for of, points := range before {
			if isMode(of, points) {
				s.model[of] = points
			}
		}
		s.check()
	})
}

func TestAStandbyHoldsTheValuesOfItsBackup(t *testing.T) {
	t.Parallel()
	besideSparedBackups(t, func(r *rig, past []backedUpSparing) {
		for i, backup := range past {
			r.putStore(backup.files)
			if i == 0 {
				r.Must(r.followVia(r.Any()))
			}
			r.awaitShown(backup.made.ID)
			s := backup.was
			s.rig = r
			s.check()
		}
	})
}

// flagBesidePower stores a flag's values, each in a window of its own, and a point of its device that no test lets expire.
func (s *sparing) flagBesidePower(slots ...int) {
	all := []reading{{series.Series{Name: "power", Device: device(0)}, spareSlot(spareSlots - 1), "1"}}
	for i, slot := range slots {
		all = append(all, reading{series.Series{Name: "flag", Device: device(0)}, spareSlot(slot), fmt.Sprint(i)})
	}
	s.send(all)
	s.model.add(all...)
	s.sealVia(s.Any())
}

func TestAStoreThatIsDownDelaysNoExpiryAndLosesNoValue(t *testing.T) {
	t.Parallel()
	size := func(*sim.World) shape { return shape{nodes: 3, groups: 1, windows: 1, window: spareStep} }
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateShape(seed, size, func(r *rig) {
			s := newSparing(r)
			s.flagBesidePower(1, 2, 3)
			r.Must(r.changeOffload(r.Any(), offloadTo(coldStore)))
			r.awaitOffload(r.Any())
			before := len(r.objects())
			r.stores.Fault = sim.StoreDown
			s.setRule("flag", 10)
			r.Sleep(2 * time.Minute)
			if points, err := r.everyPoint(r.Any()); err == nil && len(points) > 1 {
				r.World.Failf("these have not expired: %v", points)
			}
			if got, _, err := r.heldStates("", s.keptFrom(), s.keptFrom(), spareSlot(spareSlots-1)); err == nil {
				r.Must(sameLines("the states", got, s.model.states(s.keptFrom(), spareSlot(spareSlots-1))))
			}
			r.stores.Fault = sim.StoreWell
			s.check()
			r.Await(2*recoveryLimit, func() error {
				if r.Sleep(10 * time.Second); len(r.objects()) != 1 {
					return fmt.Errorf("the store has %d of %d objects", len(r.objects()), before)
				}
				return nil
			})
			s.check()
		})
	})
}

// Until the version rises, a later point may be purged while an earlier one stays in a slice that it shares.
func TestAnUpgradeSparesOnlyWhatExpiresAfterIt(t *testing.T) {
	t.Parallel()
	size := func(*sim.World) shape {
		return shape{nodes: 3, groups: 1, windows: 1, window: 4 * spareStep, filePoints: 1 << 10, release: cluster.OldestVersion}
	}
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateShape(seed, size, func(r *rig) {
			s := newSparing(r)
			var neighbours []reading
			for d := 1; d < 9; d++ {
				for slot := range 3 {
					neighbours = append(neighbours, reading{series.Series{Name: "power", Device: device(d)}, spareSlot(slot), "1"})
				}
			}
			s.send(neighbours)
			s.model.add(neighbours...)
			s.flagBesidePower(1, 8)
			s.setRule("flag", 10)
			delete(s.model, series.Series{Name: "flag", Device: device(0)})
			s.check()

			r.upgradeUnderHold(r.Machines)
			s.check()
			r.surely(func(ctx context.Context, n *node.Node) error {
				return n.Control.Edit(ctx, func(t *cluster.Topology) error { t.HoldVersion = false; return nil })
			})
			r.Await(recoveryLimit, func() error {
				if !r.topology().Has(cluster.Version7) {
					return errors.New("the version has not risen")
				}
				return nil
			})
			s.setRule("flag", 11)
			s.check()
			s.flagBesidePower(12)
			s.setRule("flag", 14)
			s.check()
		})
	})
}
