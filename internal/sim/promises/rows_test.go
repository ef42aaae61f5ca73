package promises

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/sim/sheet"
)

// The devices of the other runs have too few fields for rows.
func TestDevicesOfManyFieldsKeepEveryPromise(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 12, func(seed uint64) sim.Result {
		return simulate(seed|[]uint64{0, growing, shuffling}[seed%3], []int{1, 3, 3, 4, 5}, func(r *rig) {
			w, l, op := r.World, r.ledger, operator{rig: r}
			for _, s := range l.series {
				for i := range 5 {
					l.series = append(l.series, series.Series{Name: fmt.Sprint(s.Name, i), Device: s.Device})
				}
			}
			slices.SortFunc(l.series, series.Compare)
			for range 3 {
				r.every(w.Between(200*time.Millisecond, 2*time.Second), r.writeLines)
				r.every(w.Between(300*time.Millisecond, 2*time.Second), r.readSome)
			}
			r.every(w.Between(time.Second, 20*time.Second), r.writeSome)
			r.every(w.Between(2*time.Second, time.Minute), op.act)
			r.Torment(sim.Plan{For: 25 * time.Second, LoseData: len(r.Machines) > 1, Moments: moments})
			r.stopClients()
			op.awaitRecovery()
			r.requireService()
		})
	})
}

func TestDevicesOfManyFieldsKeepEveryPromiseOfDeletes(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 12, func(seed uint64) sim.Result {
		return tormentSheets(seed|[]uint64{0, growing, shuffling}[seed%3], sheet.RowTwins)
	})
}

// writeLines sends nearly all fields of a device, now or late, and often sends them again.
func (r *rig) writeLines() {
	w, all := r.World, r.ledger.series
	of, at := all[w.Rand.IntN(len(all))].Device, w.Now()
	if w.Chance(0.3) {
		at = -w.Between(0, history).Truncate(history / 64)
	}
	var points []point
	for _, s := range all {
		if s.Device != of || w.Chance(0.1) {
			continue
		}
		for i := range 1 + w.Rand.IntN(2) {
			points = append(points, point{key{s, sim.Epoch.Add(at + time.Duration(i)*time.Millisecond).UnixNano()}, w.Rand.NormFloat64()})
		}
	}
	for (r.write(r.Any(), points) != nil || w.Chance(0.2)) && w.Chance(0.6) && !r.stopping {
		r.Sleep(w.Between(0, 200*time.Millisecond))
	}
}
