package promises

import (
	"context"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/storage/leaders"
)

func inOneWindow(*sim.World) shape {
	return shape{nodes: 3, groups: 1, windows: 1, window: 10_000 * time.Hour, filePoints: 1 << 10}
}

func fieldOf(d int, name string) series.Series { return series.Series{Name: name, Device: device(d)} }

func (s *sparing) store(all ...reading) {
	s.send(all)
	s.model.add(all...)
}

// So little of the run has expired that nothing has been logged.
func TestARelaxedRuleSparesAValueThatOnlyItsSliceHad(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateShape(seed, inOneWindow, func(r *rig) {
			s := newSparing(r)
			s.flagBesidePower(1, 22)
			s.setRule("flag", 2)
			s.setRule("flag", 0)
			got, _, err := r.heldStates("", s.keptFrom(), s.keptFrom(), spareSlot(spareSlots))
			r.Must(err)
			r.Must(sameLines("the states", got, s.model.states(s.keptFrom(), spareSlot(spareSlots))))
			s.check()
		})
	})
}

// By the bounds of that slice, the device may have a mode at the time of its expired flag. Odd seeds shelve.
func TestADeviceThatWasShelvedBesideOthersLosesItsValues(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateShape(2*seed+1, func(w *sim.World) shape {
			size := inOneWindow(w)
			size.window = spareSlots * spareStep
			return size
		}, func(r *rig) {
			s := newSparing(r)
			for d := range 20 {
				for slot := range spareSlots {
					s.store(reading{fieldOf(d, "power"), spareSlot(slot), "1"})
				}
				if d == 10 {
					s.store(reading{fieldOf(99, "flag"), spareSlot(8), "1"}, reading{fieldOf(99, "mode").Text(), spareSlot(1), "Bad"})
				}
			}
			r.sealVia(r.Any())
			r.Sleep(2 * time.Minute)
			s.setRule("mode", 3)
			s.check()
			s.setRule("flag", 10)
			s.check()
		})
	})
}

// dueSoon drives a cluster that keeps an hour, and so moves its cut-offs once a minute.
type dueSoon struct {
	*sparing
	cutoff int64 // when the rule was set
}

// newDueSoon gives some devices a point that stays, and a flag that has expired.
func newDueSoon(r *rig, devices int) *dueSoon {
	s := &dueSoon{sparing: newSparing(r)}
	for d := range devices {
		s.store(reading{fieldOf(d, "power"), sim.Epoch.UnixNano(), "1"}, reading{fieldOf(d, "flag"), sim.Epoch.Add(-2 * time.Hour).UnixNano(), "0"})
	}
	r.enforce([]cluster.RetentionRule{{KeepNanos: int64(time.Hour)}})
	s.cutoff = sim.Epoch.Add(r.World.Now() - time.Hour).UnixNano()
	return s
}

func (s *dueSoon) raiseFlag(d int, afterCutoff time.Duration) {
	s.store(reading{fieldOf(d, "flag"), s.cutoff + int64(afterCutoff), "1"})
}

func (s *dueSoon) requireStates() {
	var got []string
	start, end := sim.Epoch.Add(-time.Minute).UnixNano(), sim.Epoch.Add(time.Minute).UnixNano()
	s.Await(recoveryLimit, func() (err error) { got, _, err = s.heldStates("", start, start, end); return err })
	s.Must(sameLines("the states", got, s.model.states(start, end)))
}

// The taker's new leader moves its cut-offs half a minute after the giver's.
func TestATakerSparesThePointsThatItRefusesAsTooOld(t *testing.T) {
	t.Parallel()
	placed(t, 4, shape{nodes: 6, groups: 2}, func(r *rig) {
		r.moveAllTo(0)
		s := newDueSoon(r, 8)
		for d := range 8 {
			s.raiseFlag(d, time.Duration(1+d)*3*time.Second)
		}
		r.Sleep(30 * time.Second)
		leader := r.Machines[r.nodes[r.Any().Process].Control.Router().Leader(1)-1]
		putBack(leader, leader.Disk)
		r.Await(recoveryLimit, r.ready)
		r.moveAllTo(1)
		s.requireStates()
	})
}

// The second backup has a new point, which its source still keeps and the standby does not.
func TestAStandbySparesWhatFellDueBeforeItsBackup(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		var (
			past storeHistory
			s    *dueSoon
		)
		made := simulateShape(seed, inOneWindow, func(r *rig) {
			s = newDueSoon(r, 1)
			past.backUp(r, false)
			r.Sleep(30 * time.Second)
			s.raiseFlag(0, 10*time.Second)
			past.backUp(r, false)
		})
		if made.Err != nil {
			return made
		}
		return simulateShape(seed+1<<20, inOneWindow, func(r *rig) {
			r.Sleep(2 * time.Minute) // or its own clock would hold the cut-offs back
			r.putStore(past[0].files)
			r.Must(r.followVia(r.Any()))
			r.awaitShown(past[0].made.ID)
			r.putStore(past[1].files)
			r.awaitShown(past[1].made.ID)
			s.rig = r
			s.requireStates()
		})
	})
}

func (r *rig) awaitShown(id string) {
	r.Await(recoveryLimit, func() error {
		if sb := r.topology().Standby; sb.Shown.Backup != id || sb.Round != nil {
			return fmt.Errorf("the standby has yet to show backup %s", id)
		}
		return nil
	})
	r.Sleep(time.Second) // for the other nodes
}

// A rename copies no point that is due, so that expires under the old name.
func TestARenameLeavesNoDuePointToHoldUnderTheOldName(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateShape(seed, inOneWindow, func(r *rig) {
			s, through := newDueSoon(r, 1), r.Any()
			s.raiseFlag(0, 10*time.Second)
			r.Sleep(30 * time.Second)
			number, _ := r.takeBaton(through)
			r.Must(r.on(through, time.Minute, func(ctx context.Context, n *node.Node) error {
				pick := leaders.SparedRequest{Selectors: []string{"flag"}, First: math.MinInt64, Last: math.MaxInt64}
				pick.Clock = through.Process.Wall().UnixNano() // as another group's cut-off may say
				_, err := n.Leaders.MoveSpared(ctx, number, pick, series.Renaming{Name: "running"})
				return err
			}))
			s.model[fieldOf(0, "running")] = s.model[fieldOf(0, "flag")]
			delete(s.model, fieldOf(0, "flag"))
			r.Sleep(2 * time.Minute)
			s.requireStates()
		})
	})
}

func TestASparedValueBesideMarkersReplacementsAndScopes(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateShape(seed, spareShape, func(r *rig) {
			ended, resumed, replaced, orphan := fieldOf(0, "flag"), fieldOf(1, "flag"), fieldOf(2, "flag"), fieldOf(3, "flag")
			for d := range 3 {
				r.send([]reading{{fieldOf(d, "power"), spareSlot(20), "1"}})
			}
			r.send([]reading{
				{ended, spareSlot(1), "1"}, {ended.Stale(), spareSlot(2), "0"},
				{resumed.Stale(), spareSlot(1), "0"}, {resumed, spareSlot(2), "2"},
				{replaced, spareSlot(1), "3"},
				{orphan, spareSlot(1), "4"}, {fieldOf(3, "power").Stale(), spareSlot(20), "0"},
			})
			newSparing(r).setRule("flag", 10)
			require := func(read string, want ...series.Series) {
				caller, err := (&access.Grant{Name: "reader", Read: []string{read}}).Caller()
				r.Must(err)
				scope := chart.Scope{Selectors: []string{"flag"}, Exact: []series.Series{replaced}, Start: spareSlot(12), End: spareSlot(13), Timeout: requestLimit}
				var got []series.Series
				r.Must(r.on(r.Any(), time.Minute, func(ctx context.Context, n *node.Node) error {
					states, err := n.Query.States(access.With(ctx, caller), &chart.StatesRequest{Scope: scope})
					if err != nil {
						return err
					}
					defer states.Release()
					for _, row := range states.Rows {
						if row.To > row.From {
							got = append(got, row.Series)
						}
					}
					return nil
				}))
				if !slices.Equal(got, want) {
					r.World.Failf("a reader of %s finds values in %v, want %v", read, got, want)
				}
			}
			replace := func(start int64) {
				r.surely(func(ctx context.Context, n *node.Node) error {
					rows := eachRow([]chart.Line{{Series: replaced, T: []int64{spareSlot(15)}, V: []float64{5}}})
					_, err := n.Replace(ctx, &chart.Replacement{Next: rows, Range: &chart.Range{Start: start, End: spareSlot(16)}}, 1<<20)
					return err
				})
			}
			for range 2 { // the second time, they come from the log
				require("flag", resumed, replaced)
				require(`{turbine="T1"}`, resumed)
				require("power")
				r.sealVia(r.Any())
				r.Sleep(time.Minute)
			}
			replace(spareSlot(1) + 1)
			require("flag", resumed, replaced)
			replace(spareSlot(1))
			require("flag", resumed)
		})
	})
}

// The first rule was a slip. The history is loaded again, and the second rule's cut-off lies between its two points.
func TestALongerRuleSparesTheLastPointBeforeItsCutOff(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateShape(seed, spareShape, func(r *rig) {
			s := newSparing(r)
			s.flagBesidePower(1, 12)
			s.setRule("flag", 20)
			s.setRule("flag", 0)
			s.flagBesidePower(1, 12)
			s.expired["flag"] = 0
			s.setRule("flag", 6)
			s.check()
			r.Sleep(time.Minute)
			s.check()
		})
	})
}

func TestAPreviewCountsTheSparedValuesInItsRange(t *testing.T) {
	t.Parallel()
	onThreeNodes(t, func(r *rig) {
		s := newSparing(r)
		for d := range 5 {
			s.store(reading{fieldOf(d, "flag"), spareSlot(d), "1"}, reading{fieldOf(d, "flag").Stale(), spareSlot(6), "0"}, reading{fieldOf(d, "power"), spareSlot(20), "1"})
		}
		s.setRule("flag", 10)
		for range 2 { // the second time, they come from the log
			got, err := r.deleteVia(r.Any(), chart.Deletion{Selectors: []string{anySeries}, Start: spareSlot(2), End: spareSlot(10), DryRun: true})
			if r.Must(err); got.Spared != 3 || got.Points != 0 {
				r.World.Failf("the preview is %+v, want 3 spared values", got)
			}
			r.sealVia(r.Any())
			r.Sleep(time.Minute)
		}
	})
}

// A rename has moved the device's last point, and has yet to come to its flag.
func TestADeadDeviceKeepsItsValuesUntilARenameEnds(t *testing.T) {
	t.Parallel()
	onThreeNodes(t, func(r *rig) {
		s := newSparing(r)
		record := func(ended bool) {
			r.surely(func(ctx context.Context, n *node.Node) error {
				_, err := n.ChangeRename(ctx, admin.RenameChange{Command: "rename", Ended: ended})
				return err
			})
		}
		s.flagBesidePower(1)
		s.setRule("flag", 10)
		record(false)
		_, err := r.deleteVia(r.Any(), chart.Deletion{Selectors: []string{"power"}})
		r.Must(err)
		delete(s.model, fieldOf(0, "power"))
		r.Sleep(3 * time.Minute)
		r.Must(s.differs())
		record(true)
		s.check()
	})
}
