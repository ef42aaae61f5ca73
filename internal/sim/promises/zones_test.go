package promises

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

const zones = 3

func zoneOf(id cluster.NodeID) int { return int(id) % zones }

// simulateZones has sealed slices in three zones, of two or three nodes. Every other pair of seeds has no --dead-after.
func simulateZones(seed uint64, main func(*rig)) sim.Result {
	return simulateShape(seed, func(*sim.World) shape {
		return shape{nodes: 6 + zones*int(seed%2), groups: 8, windows: 6, domains: zones}
	}, func(r *rig) {
		if seed/2%2 == 0 {
			r.deadAfter = 0
			r.roll(r.Machines, 0)
		}
		r.writeAndSeal(r.Any())
		r.Await(recoveryLimit, r.settled)
		main(r)
	})
}

func (r *rig) writeAndSeal(through *sim.Machine) {
	for range 30 {
		r.Must(r.write(through, r.newPoints()))
	}
	r.Must(r.on(through, requestLimit, func(ctx context.Context, n *node.Node) error { return n.Leaders.Seal(ctx) }))
}

func (r *rig) zone(number int) (inside, outside []*sim.Machine) {
	for _, m := range r.Machines {
		if zoneOf(m.ID) == number {
			inside = append(inside, m)
		} else {
			outside = append(outside, m)
		}
	}
	return inside, outside
}

// zoneLosses each return what ends them.
var zoneLosses = map[string]func(r *rig, inside, outside []*sim.Machine) (end func(*sim.Machine)){
	"without power": func(_ *rig, inside, _ []*sim.Machine) func(*sim.Machine) {
		for _, m := range inside {
			m.Kill()
			m.Disk.LosePower()
		}
		return (*sim.Machine).Start
	},
	"paused": func(_ *rig, inside, _ []*sim.Machine) func(*sim.Machine) {
		for _, m := range inside {
			m.Process.Pause()
		}
		return func(m *sim.Machine) { m.Process.Resume() }
	},
	"cut off": func(r *rig, inside, outside []*sim.Machine) func(*sim.Machine) {
		for _, m := range inside {
			for _, other := range outside {
				r.Network.Cut(m.ID, other.ID)
				r.Network.Cut(other.ID, m.ID)
			}
		}
		return func(*sim.Machine) { r.Network.Heal() }
	},
}

// Every request through the other zones must succeed within a second of virtual time, also while they rebuild and seal.
func TestLosingAZoneFailsNoRequest(t *testing.T) {
	t.Parallel()
	for name, lose := range zoneLosses {
		t.Run(name, func(t *testing.T) {
			sim.Seeds(t, 4, func(seed uint64) sim.Result {
				return simulateZones(seed, func(r *rig) {
					w := r.World
					inside, outside := r.zone(w.Rand.IntN(zones))
					live := func() *sim.Machine { return outside[w.Rand.IntN(len(outside))] }
					timed := func(what string, request func() error) func() {
						return func() {
							began := w.Now()
							if err := request(); err != nil || w.Now()-began > time.Second {
								w.Failf("%s that began at %v: %v", what, began, err)
							}
						}
					}
					for range 2 {
						r.every(400*time.Millisecond, timed("a write", func() error { return r.write(live(), r.newPoints()) }))
						r.every(time.Second, timed("a read", func() error { return r.read(live(), live(), 0) }))
					}
					r.Sleep(w.Between(2*time.Second, 4*time.Second))
					lose(r, inside, outside)
					r.Sleep(45 * time.Second)
					r.stopClients()
				})
			})
		})
	}
}

// spread returns an error unless every group and slice would outlast the loss of any zone.
func (r *rig) spread() error {
	for _, group := range r.topology().GroupIDs() {
		var newest struct {
			applied uint64
			voters  []cluster.NodeID
		}
		for _, m := range r.Machines {
			if n := r.nodes[m.Process]; n != nil && n.Host.Status(group).Applied > newest.applied {
				newest.applied, newest.voters = n.Host.Status(group).Applied, n.Host.Status(group).Voters
			}
		}
		for zone := range zones { // a later move has one more voter for a moment
			count := len(slices.DeleteFunc(slices.Clone(newest.voters), func(id cluster.NodeID) bool { return zoneOf(id) != zone }))
			if count == 0 || 2*count > len(newest.voters) {
				return fmt.Errorf("group %d has the voters %v", group, newest.voters)
			}
		}
	}
	for path, holders := range r.sliceHolders() {
		for zone := range zones {
			if len(holders) >= cluster.Copies && !slices.ContainsFunc(holders, func(m *sim.Machine) bool { return zoneOf(m.ID) == zone }) {
				return fmt.Errorf("zone %d has no copy of %s", zone, path)
			}
		}
	}
	return nil
}

// The zone is away until its copies are rebuilt in the others. Neither any of its nodes nor the status may speak too soon.
func TestAReturningZoneIsReadyOnlyOnceAllIsSpread(t *testing.T) {
	t.Parallel()
	for name, lose := range zoneLosses {
		t.Run(name, func(t *testing.T) {
			sim.Seeds(t, 4, func(seed uint64) sim.Result {
				return simulateZones(seed, func(r *rig) {
					inside, outside := r.zone(0)
					end := lose(r, inside, outside)
					r.Sleep(time.Minute)
					r.writeAndSeal(outside[0])
					r.Sleep(time.Minute)
					if r.spread() == nil {
						r.World.Failf("nothing was rebuilt")
					}
					if seed%3 == 0 { // the slices then come last
						for _, m := range r.Machines {
							m.Disk.Reads.Latency = 300 * time.Millisecond
						}
					}
					for _, m := range inside {
						end(m)
					}
					green := false
					r.every(20*time.Millisecond, func() {
						if !green && len(r.statusOn(outside[0]).Problems) == 0 {
							green = true
							r.Must(r.spread())
						}
					})
					r.Sleep(time.Millisecond)
					for until := r.World.Now() + recoveryLimit; !slices.ContainsFunc(inside, func(m *sim.Machine) bool { return r.readyNode(m) == nil }); {
						if r.Sleep(5 * time.Millisecond); r.World.Now() > until {
							r.Must(r.readyNode(inside[0]))
						}
					}
					r.Must(r.spread())
					r.Await(recoveryLimit, r.settled)
					r.stopClients()
				})
			})
		})
	}
}
