package promises

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sim"
)

// TestTiers holds charts that sieves serve to the raw points of their snapshots. Faults strike while the tiers are
// being built, and late points, deletes and expiry have them built again.
func TestTiers(t *testing.T) {
	t.Parallel()
	const quick = 16
	totals := sim.Seeds(t, quick, tiersUnderFaults)
	for _, name := range []string{"tiers", "sieves", "deletes"} {
		if totals["seeds"] >= quick && totals[name] == 0 {
			t.Errorf("the simulation no longer reaches any %s", name)
		}
	}
}

func tiersUnderFaults(seed uint64) sim.Result {
	draw := func(w *sim.World) shape {
		return shape{nodes: []int{1, 3, 4}[w.Rand.IntN(3)], groups: 1 + w.Rand.IntN(2), windows: 1, filePoints: 32 << 10}
	}
	return simulateShape(seed, draw, func(r *rig) {
		w, op := r.World, operator{rig: r}
		r.ledger.series = r.ledger.series[:2]
		for _, s := range r.ledger.series {
			step := w.Between(150*time.Millisecond, 300*time.Millisecond).Truncate(time.Millisecond)
			for from := -history; from < 0; from += history / 4 {
				r.Await(time.Minute, func() error { return r.store(s, from, step, from+history/4) })
			}
		}
		r.Must(r.store(r.someSeries(), r.present(), time.Second, r.present()+time.Second)) // the history is now in an old window
		r.every(w.Between(5*time.Second, 20*time.Second), op.disturb)
		r.every(2*time.Second, func() { _ = r.checkLongChart(r.Any()) })
		r.Torment(sim.Plan{For: 25 * time.Second, LoseData: len(r.Machines) > 1, Moments: []string{"holder.Merge", "holder.Pull", ".slice", "query.Work"}})
		r.stopClients()

		op.awaitRecovery()
		r.Sleep(time.Minute)
		for _, m := range r.InService() {
			r.Must(r.checkLongChart(m))
			r.countTiers(m)
		}
	})
}

// checkLongChart asks for buckets that are long enough for a sieve.
func (r *rig) checkLongChart(m *sim.Machine) error {
	w := r.World
	start, end := sim.Epoch.Add(-history+w.Between(0, history/8)), sim.Epoch.Add(-w.Between(0, history/8))
	_, err := r.checkChart(m, chart.Request{
		Scope:  chart.Scope{Selectors: []string{allSeries}, Timeout: requestLimit, Start: start.UnixNano(), End: end.UnixNano()},
		Method: []chart.Method{chart.LTTB, chart.LTTB, chart.LTTBTime}[w.Rand.IntN(3)], Points: 8 + w.Rand.IntN(8),
	})
	return err
}

func (r *rig) countTiers(m *sim.Machine) {
	for _, path := range m.Disk.Files() {
		if !strings.HasSuffix(path, ".slice") {
			continue
		}
		file, _ := m.FS.Open(path)
		data, _ := io.ReadAll(file)
		f, err := slice.Open(data)
		r.Must(err)
		for k := range f.Len() {
			if run, err := f.RunAt(k); err == nil && run.HasTier() {
				r.Counts["tiers"]++
				r.Counts["sieves"] += len(run.Sieves())
			}
		}
	}
}
