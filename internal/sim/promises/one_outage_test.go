package promises

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

// With one node failed, every request through another must succeed within a second of virtual time.
func TestOneOutageStopsNothing(t *testing.T) {
	t.Parallel()
	for _, outage := range sim.Outages {
		t.Run(outage.Name, func(t *testing.T) {
			sim.Seeds(t, 4, func(seed uint64) sim.Result {
				return simulate(seed, []int{3, 4, 6}, func(r *rig) { rideOut(r, outage) })
			})
		})
	}
}

// The same holds when the points are in files, and no node can keep those in memory.
func TestOneOutageStopsNothingOnColdFiles(t *testing.T) {
	t.Parallel()
	for _, outage := range slices.Concat(sim.Outages, sim.ReadOutages) {
		t.Run(outage.Name, func(t *testing.T) {
			totals := sim.Seeds(t, 3, func(seed uint64) sim.Result {
				return simulate(seed, []int{3, 4, 6}, func(r *rig) {
					for range 20 {
						r.writeSome()
					}
					if err := r.on(r.Any(), requestLimit, func(ctx context.Context, n *node.Node) error { return n.Leaders.Seal(ctx) }); err != nil {
						r.World.Failf("seal: %v", err)
					}
					for _, m := range r.Machines {
						m.Disk.Reads.Evicting = true
					}
					rideOut(r, outage)
					for _, m := range r.Machines {
						r.Counts["disk reads"] += int(m.Disk.Reads.Count)
					}
				})
			})
			if totals["disk reads"] < 100 {
				t.Errorf("only %d reads went to a disk", totals["disk reads"])
			}
		})
	}
}

func rideOut(r *rig, outage sim.Outage) {
	w, victim := r.World, r.Any()
	live := func() *sim.Machine {
		for {
			if m := r.Any(); m != victim {
				return m
			}
		}
	}
	timed := func(name string, request func() error) func() {
		return func() {
			began := w.Now()
			if err := request(); err != nil || w.Now()-began > time.Second {
				w.Failf("with node %d %s, %s that began at %v: %v", victim.ID, outage.Name, name, began, err)
			}
		}
	}
	idle := w.Chance(0.3)
	if idle {
		r.Sleep(w.Between(15*time.Second, 16*time.Second))
		outage.Begin(victim)
	}
	for range 3 {
		r.every(200*time.Millisecond, timed("a write", func() error { return r.write(live(), r.newPoints()) }))
		r.every(500*time.Millisecond, timed("a read", func() error { return r.read(live(), live(), 0) }))
	}
	if !idle {
		r.Sleep(w.Between(2*time.Second, 4*time.Second))
		outage.Begin(victim)
	}
	r.Sleep(10 * time.Second)
	r.stopClients()
}

func TestDeletesFailNoWriteBesideACutLink(t *testing.T) {
	t.Parallel()
	onThreeNodes(t, func(r *rig) {
		r.writeFor(time.Second)
		a, b := r.Machines[1], r.Machines[2]
		r.Network.Cut(a.ID, b.ID)
		r.Network.Cut(b.ID, a.ID)
		r.Sleep(10 * time.Second)
		r.every(200*time.Millisecond, func() { _, _ = r.deleteVia(r.Machines[0], chart.Deletion{Selectors: []string{"absent"}}) })
		r.writeFor(20 * time.Second)
	})
}
