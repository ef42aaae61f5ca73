package promises

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/sim"
)

func (r *rig) readyNode(m *sim.Machine) error {
	if n := r.nodes[m.Process]; n != nil {
		return n.Ready()
	}
	return errNoAnswer
}

// awaitReadyClosely returns within a millisecond of the node's saying that it is ready.
func (r *rig) awaitReadyClosely(m *sim.Machine) {
	for until := r.World.Now() + recoveryLimit; r.readyNode(m) != nil; r.Sleep(time.Millisecond) {
		if r.World.Now() > until {
			r.Must(r.readyNode(m))
		}
	}
}

// rot changes a few bytes of a file, and keeps its size.
func (r *rig) rot(m *sim.Machine, path string) {
	file, err := m.Disk.Mount(r.World.Main()).Open(path)
	r.Must(err)
	_, err = file.WriteAt([]byte("rot"), 9)
	r.Must(err)
}

func slicesOn(m *sim.Machine) []string {
	return slices.DeleteFunc(m.Disk.Files(), func(path string) bool { return !strings.HasSuffix(path, ".slice") })
}

// The holders' copies rot while a drained node still has its own. Neither its removal nor its audit gives that up.
func TestTheLastSoundCopyIsKept(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 6, func(seed uint64) sim.Result {
		return simulateSealed(seed, func(r *rig) {
			path, holders, _ := r.oneSlice()
			leaver := holders[0]
			r.Must(r.changeNode(leaver, admin.Drain))
			r.Await(recoveryLimit, r.settled)
			if !slices.Contains(slicesOn(leaver), path) {
				r.World.Failf("the drained node has dropped its copy already")
			}
			for _, m := range r.sliceHolders()[path] {
				if m != leaver {
					r.rot(m, path)
				}
			}
			if op := (operator{rig: r, draining: leaver}); seed%2 == 0 {
				r.Await(recoveryLimit, op.finish)
				leaver.Kill()
			} else {
				r.Sleep(time.Minute)
			}
			r.Await(recoveryLimit, r.settled)
			r.requireService()
		})
	})
}

func TestANodeIsNotReadyOverDamagedSlices(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 3, func(seed uint64) sim.Result {
		return simulateSealed(seed, func(r *rig) {
			path, holders, _ := r.oneSlice()
			for _, m := range holders {
				m.Kill()
				r.rot(m, path)
				m.Disk.Reads.Latency = time.Duration(1+(seed-1)%3) * 300 * time.Millisecond
				m.Start()
				r.awaitReadyClosely(m)
				m.Disk.Reads.Latency = 0
				if damaged := damagedSlice(m); damaged != "" {
					r.Must(fmt.Errorf("node %d is ready with the damaged %s", m.ID, damaged))
				}
			}
			r.requireService()
		})
	})
}

// A holder comes back with a whole file of another cluster, under the ID of one of its own.
func TestAStrangersSliceIsReplaced(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 3, func(seed uint64) sim.Result {
		return simulateSealed(seed, func(r *rig) {
			path, holders, _ := r.oneSlice()
			m, data := holders[0], []byte("another cluster's points")
			m.Kill()
			fs, stranger := m.Disk.Mount(r.World.Main()), fmt.Sprintf("%s-%x.slice", path[:strings.LastIndex(path, "-")], xxhash.Sum64(data))
			r.Must(fs.Remove(path))
			r.Must(durable.WriteFile(fs, stranger, data))
			m.Start()
			r.awaitReadyClosely(m)
			if has := slicesOn(m); !slices.Contains(has, path) || slices.Contains(has, stranger) {
				r.Must(fmt.Errorf("node %d is ready with %s in place of %s", m.ID, stranger, path))
			}
		})
	})
}

// A node lacks a file, and has no space for it until it drops a copy that belongs elsewhere.
func TestAFullNodeDropsItsSurplus(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 3, func(seed uint64) sim.Result {
		return simulateSealed(seed, func(r *rig) {
			surplus, _, m := r.oneSlice()
			m.Kill()
			fs, lacked := m.Disk.Mount(r.World.Main()), slicesOn(m)[0]
			r.Must(fs.Remove(lacked))
			r.Must(durable.WriteFile(fs, surplus, make([]byte, 4<<20)))
			for _, each := range r.Machines { // so that none can stand in for it
				each.Disk.Capacity = each.Disk.Used() + 15<<20 // just under the least reserve
			}
			m.Start()
			r.Await(recoveryLimit, r.ready)
			if has := slicesOn(m); !slices.Contains(has, lacked) || slices.Contains(has, surplus) {
				r.Must(fmt.Errorf("node %d has %v", m.ID, has))
			}
		})
	})
}

// A drained holder's files belong on nodes of which one is full. The others get their copies all the same.
func TestAFullNodeHoldsUpOnlyItsOwnCopies(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 3, func(seed uint64) sim.Result {
		return simulateSealed(seed, func(r *rig) {
			_, holders, full := r.oneSlice()
			full.Disk.Capacity = full.Disk.Used() + 15<<20
			for _, m := range holders[:2] {
				r.Must(r.changeNode(m, admin.Drain))
			}
			r.Sleep(time.Minute)
			layout, has := placement.NewLayout(r.topology()), r.sliceHolders()
			leader := r.Machines[r.nodes[holders[2].Process].Control.Router().Leader(0)-1]
			list, _ := r.nodes[leader.Process].Home.LocalFiles(0, math.MaxUint64)
			for _, f := range list.Files {
				path := fmt.Sprintf("/data/slices/%v-%x.slice", f.Ref.ID, f.Ref.Checksum)
				for _, id := range layout.Holders.Of(0, f.Window) {
					if id != full.ID && !slices.Contains(has[path], r.Machines[id-1]) {
						r.Must(fmt.Errorf("node %d lacks %s", id, path))
					}
				}
			}
			if len(list.Files) == 0 {
				r.World.Failf("node %d has no manifest", leader.ID)
			}
		})
	})
}
