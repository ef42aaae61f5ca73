package promises

import (
	"context"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/format/batch"
	door "github.com/shardline/shardline/internal/gateway/write"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

var hollowed = series.Series{Name: "mode", Device: device(firstLeftDevice)}

// hollowOut erases both ends of a series' only run, which is offloaded. The store then fails before a purge.
func (r *rig) hollowOut(fault sim.StoreFault) {
	first := sim.Epoch.Add(midRun).UnixNano()
	r.Must(r.postTyped(hollowed, series.Float, first, first+2, first+4))
	r.offloadHistory()
	for _, at := range []int64{first, first + 4} {
		_, err := r.deleteVia(r.Any(), chart.Deletion{Exact: []series.Series{hollowed}, Start: at, End: at + 1})
		r.Must(err)
	}
	r.stores.Fault = sim.StoreDown
	r.restartCold(r.Machines...)
	r.Await(recoveryLimit, r.ready)
	r.stores.Fault = fault
}

func (r *rig) postTyped(name series.Series, kind series.Type, times ...int64) error {
	var b batch.Builder
	b.AddTyped(name, kind, times, make([]float64, len(times)), 1)
	m := r.Machines[0]
	return r.on(m, time.Minute, func(_ context.Context, n *node.Node) error {
		_, err := r.writeInLine(m, n, door.Sender{Arrived: m.Process.Now(), Left: func() bool { return false }}, b.Split(1))
		return err
	})
}

func (r *rig) postLive(name series.Series, kind series.Type) error {
	return r.postTyped(name, kind, sim.Epoch.Add(r.World.Now()).UnixNano())
}

func TestAnIntegerThatWaitsForAStoreHoldsUpNoOtherWrite(t *testing.T) {
	t.Parallel()
	for _, fault := range []sim.StoreFault{sim.StoreSlow, sim.StoreDown, sim.StoreHangs} {
		onThreeNodes(t, func(r *rig) {
			r.hollowOut(fault)
			for range 4 {
				r.every(20*time.Millisecond, func() { _ = r.postLive(hollowed, series.Integer) })
			}
			r.every(20*time.Millisecond, func() {
				began := r.World.Now()
				err := r.postLive(series.Series{Name: "yaw", Device: hollowed.Device}, series.Float)
				if took := r.World.Now() - began; err != nil || took > 500*time.Millisecond {
					r.World.Failf("beside a store that %s, a write took %v: %v", fault, took, err)
				}
			})
			r.Sleep(5 * time.Second)
			r.stopClients()
			r.stores.Fault = sim.StoreSlow
			r.Await(recoveryLimit, func() error { return r.postLive(hollowed, series.Integer) })
		})
	}
}

func TestALiveIntegerAfterErasedFloatsNeedsNoStore(t *testing.T) {
	t.Parallel()
	var broken error
	result := simulate(1, []int{3}, func(r *rig) {
		r.hollowOut(sim.StoreDown)
		broken = r.postLive(hollowed, series.Integer)
	})
	if result.Err != nil {
		t.Fatal(result.Err)
	}
	knownbug.Expect(t, "integer_needs_offload_store", broken, `.*the offload store has yet to show .*`)
}
