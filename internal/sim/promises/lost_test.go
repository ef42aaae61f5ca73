package promises

import (
	"context"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

// The rules: after any operation, the value that holds in the kept time is the one that would hold had nothing expired, or none
// if that point is gone for good. And the lost spans have all the points that were lost, begin and end at such, and grow over no other.

const losingDevices = 3

func (l *losing) anyField() series.Series {
	return fieldOf(l.World.Rand.IntN(losingDevices), spareFields[l.World.Rand.IntN(2)])
}

func (l *losing) anyReading(of series.Series, slot int) reading {
	p := reading{of, spareSlot(slot), fmt.Sprint(1 + l.World.Rand.IntN(9))}
	switch {
	case series.IsStale(of.Name):
		p.value = "0"
	case series.IsText(of.Name):
		p.value = "running at a setting of " + p.value
	}
	return p
}

// anyKind returns the numbers, the text or, less often, the stale markers.
func (l *losing) anyKind(field series.Series) series.Series {
	return allKinds(field)[l.World.Rand.IntN(5)/2]
}

func (l *losing) writeSome() {
	var all []reading
	for range 24 {
		p := l.anyReading(l.anyKind(l.anyField()), l.World.Rand.IntN(spareSlots))
		if l.isFree(p.of, p.t) && !l.isTooOld(p.of, p.t) {
			all = append(all, p)
			l.model.add(p)
		}
	}
	if len(all) > 0 {
		l.Logf("writing %v", all)
		l.send(all)
	}
}

func (l *losing) tighten(field string) {
	l.setRule(field, min(l.keep[field]+1+l.World.Rand.IntN(5), spareSlots-2))
}

func (l *losing) anySlots() (from, to int) {
	from = l.World.Rand.IntN(spareSlots)
	return from, from + 1 + l.World.Rand.IntN(spareSlots-from)
}

func (l *losing) deleteSome() {
	field := l.anyField()
	from, to := l.anySlots()
	d := chart.Deletion{Exact: []series.Series{field}, Start: spareSlot(from), End: spareSlot(to)}
	if l.World.Chance(0.2) {
		d.Start = math.MinInt64
	}
	l.Logf("deleting slots %v of %v", slotsOf(d.Start, d.End), field)
	_, err := l.deleteVia(l.Any(), d)
	l.Must(err)
	for _, of := range allKinds(field) {
		l.erase(of, d.Start, d.End-1)
	}
}

// replaceSome sends a point in each step. Before the last, the cut-off passes through them, and may be logged.
func (l *losing) replaceSome() {
	w, of := l.World, allKinds(l.anyField())[l.World.Rand.IntN(2)]
	from, to := l.anySlots()
	var points []reading
	for slot := from; slot < to; slot++ {
		if p := l.anyReading(of, slot); w.Chance(0.4) && (l.isFree(of, p.t) || l.isShown(of, p.t)) {
			points = append(points, p)
		}
	}
	l.Logf("replacing slots %d to %d of %v with %v", from, to, of, points)
	var waits, goesOn, done bool
	w.Main().Go(func() {
		l.Await(recoveryLimit, func() error {
			m, rest := l.Any(), points
			named, runs := false, m.Process
			return l.on(m, 2*recoveryLimit, func(ctx context.Context, n *node.Node) error {
				_, err := n.Replace(ctx, &chart.Replacement{Range: &chart.Range{Start: spareSlot(from), End: spareSlot(to)}, Next: func() (*chart.Line, series.Type, error) {
					if len(rest) == 0 && named {
						for waits = true; !goesOn; {
							runs.Sleep(100 * time.Millisecond)
						}
						return nil, 0, io.EOF
					}
					row := lineOf(of, rest[:min(1, len(rest))])
					rest, named = rest[len(row.T):], true
					return row, series.Float, nil
				}}, 1)
				return err
			})
		})
		done = true
	})
	for !waits {
		l.Sleep(100 * time.Millisecond)
	}
	if w.Chance(0.7) {
		l.tighten(series.Field(of.Name))
		l.pause()
	}
	for goesOn = true; !done; {
		l.Sleep(100 * time.Millisecond)
	}
	l.erase(of, spareSlot(from), spareSlot(to)-1)
	l.model.add(points...)
	if len(points) > 0 && l.isTooOld(of, points[0].t) {
		l.Counts["replacements with points that are too old"]++
	}
}

func lineOf(of series.Series, points []reading) *chart.Line {
	row := &chart.Line{Series: of}
	for _, p := range points {
		if row.T = append(row.T, p.t); series.IsText(of.Name) {
			row.Text = append(row.Text, p.value)
		} else {
			row.V = append(row.V, float64(p.value[0]-'0'))
		}
	}
	return row
}

// undoADelete restores a field that has been deleted since a backup, once the cut-off has passed some of that backup's points.
func (l *losing) undoADelete() {
	field := l.anyField()
	l.Await(recoveryLimit, func() error {
		_, err := l.act(backups.Request{Action: backups.Create}, recoveryLimit, ignoreProgress)
		return err
	})
	l.Logf("deleting and restoring %v", field)
	_, err := l.deleteVia(l.Any(), chart.Deletion{Exact: []series.Series{field}})
	l.Must(err)
	model, hidden := maps.Clone(l.model), maps.Clone(l.hidden)
	for _, of := range allKinds(field) {
		delete(l.model, of)
		delete(l.hidden, of)
	}
	l.tighten(field.Name)
	l.pause()
	selector := fmt.Sprintf("%s{turbine=%q}", field.Name, field.ValueOf("turbine"))
	l.Await(recoveryLimit, func() error {
		_, err := l.tryFor(l.Any(), recoveryLimit, backups.Request{Action: backups.Restore, Selectors: []string{selector}})
		return err
	})
	for _, of := range allKinds(field) {
		if model[of] != nil {
			l.model[of] = model[of]
		}
		if hidden[of] != nil {
			l.hidden[of] = hidden[of]
		}
	}
	l.Counts["restores"]++
}

func (l *losing) changeAndCheck() {
	field := spareFields[l.World.Rand.IntN(2)]
	switch l.World.Rand.IntN(12) {
	case 0, 1:
		l.writeSome()
	case 2, 3:
		l.tighten(field)
	case 4:
		l.setRule(field, l.World.Rand.IntN(1+l.keep[field]))
	case 5, 6:
		l.deleteSome()
	case 7, 8, 9:
		l.replaceSome()
	case 10:
		l.pause()
	case 11:
		l.undoADelete()
	}
	l.check()
}

// beginLosing gives all devices but the first a point that stays.
func beginLosing(r *rig) *losing {
	l := newLosing(r)
	for d := 1; d < losingDevices; d++ {
		l.store(reading{fieldOf(d, "power"), spareSlot(spareSlots - 1), "1"})
	}
	for range 4 {
		l.writeSome()
	}
	return l
}

func TestOperationsKeepHeldValuesAndLostSpansWhileTheCutOffPasses(t *testing.T) {
	t.Parallel()
	for name, mode := range map[string]uint64{"plain": 0, "splits": growing, "transfers": shuffling, "offloading": offloading} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			totals := sim.Seeds(t, 4, func(seed uint64) sim.Result {
				return simulateShape(seed|mode, spareShape, func(r *rig) {
					l := beginLosing(r)
					for range 30 {
						l.changeAndCheck()
					}
				})
			})
			wanted := []string{"series with expired points", "lost points", "erasures of some lost points", "replacements with points that are too old", "restores"}
			if at := slices.IndexFunc(wanted, func(what string) bool { return totals[what] == 0 }); at >= 0 && totals["seeds"] >= 4 {
				t.Errorf("there were no %s", wanted[at])
			}
		})
	}
}

func TestOperationsKeepHeldValuesAndLostSpansUnderFaults(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 6, func(seed uint64) sim.Result {
		return simulateShape(seed|[]uint64{0, growing, shuffling}[seed%3], spareShape, func(r *rig) {
			l := beginLosing(r)
			l.rough = true
			r.every(time.Second, l.changeAndCheck)
			r.Torment(sim.Plan{For: time.Minute, LoseData: true, Moments: []string{"holder.Ranks", "holder.Points", "home.Stage", "home.Bestow", ".checkpoint"}})
			r.stopClients()
			r.Await(recoveryLimit, r.settled)
			for range 5 {
				l.changeAndCheck()
			}
		})
	})
}
