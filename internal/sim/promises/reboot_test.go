package promises

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/admission/burst"
	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/replication/control"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/storage/state"
)

// simulateDefaults has sealed slices on six nodes that were given no --dead-after.
func simulateDefaults(seed uint64, main func(*rig)) sim.Result {
	return simulateSealed(seed, func(r *rig) {
		r.deadAfter = 0
		r.roll(r.Machines, 0)
		r.Await(recoveryLimit, r.settled)
		main(r)
	})
}

// fewestCopies counts those on running machines, of the slices that have not been merged away.
func (r *rig) fewestCopies(paths []string) int {
	fewest, all := cluster.Copies, r.sliceHolders()
	for _, path := range paths {
		if copies := len(slices.DeleteFunc(all[path], func(m *sim.Machine) bool { return m.Process == nil })); copies > 0 || r.mayList(path) {
			fewest = min(fewest, copies)
		}
	}
	return fewest
}

func (r *rig) mayList(path string) bool {
	leader := r.leaderOf(0)
	if leader == nil {
		return true
	}
	list, _ := r.nodes[leader.Process].Home.LocalFiles(0, math.MaxUint64)
	return slices.ContainsFunc(list.Files, func(f state.FileInfo) bool { return strings.Contains(path, "/"+f.Ref.ID.String()+"-") })
}

// listedSlices returns a function that reports whether any running replica lists the slice at a path now.
func (r *rig) listedSlices() func(path string) bool {
	ids := map[string]bool{}
	for _, m := range r.Machines {
		n := r.nodes[m.Process]
		for group := 0; n != nil && group < len(r.topology().Groups); group++ {
			list, _ := n.Home.LocalFiles(cluster.GroupID(group), math.MaxUint64)
			for _, f := range list.Files {
				ids[f.Ref.ID.String()] = true
			}
		}
	}
	return func(path string) bool { return ids[path[strings.LastIndex(path, "/")+1:strings.LastIndex(path, "-")]] }
}

func (r *rig) awaitCopies(paths []string, want int) {
	r.Await(recoveryLimit, func() error {
		if fewest := r.fewestCopies(paths); fewest < want {
			return fmt.Errorf("a slice has %d copies, want %d", fewest, want)
		}
		return nil
	})
}

func (r *rig) killUntilDead(m *sim.Machine) {
	m.Kill()
	r.Sleep(max(r.deadAfter, control.DefaultDeadAfter) + 10*time.Second)
	if state := r.topology().Node(m.ID).State; state != cluster.Dead {
		r.World.Failf("node %d is %v", m.ID, state)
	}
}

func (r *rig) statusOn(m *sim.Machine) (status *admin.Status) {
	r.Must(r.on(m, time.Minute, func(ctx context.Context, n *node.Node) error { status = n.Status(ctx); return nil }))
	return status
}

func TestARebootMovesNoSlice(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 3, func(seed uint64) sim.Result {
		return simulateDefaults(seed, func(r *rig) {
			r.Sleep(25 * time.Minute) // until the last merge has replaced its slices
			_, holders, _ := r.oneSlice()
			before := r.sliceHolders()
			r.killUntilDead(holders[0])
			for range 10 {
				r.Sleep(30 * time.Second)
				if !maps.EqualFunc(before, r.sliceHolders(), slices.Equal) {
					r.World.Failf("slices were moved while node %d was away", holders[0].ID)
				}
			}
			holders[0].Start()
			r.Await(recoveryLimit, r.settled)
			if !maps.EqualFunc(before, r.sliceHolders(), slices.Equal) {
				r.World.Failf("slices were moved when node %d came back", holders[0].ID)
			}
		})
	})
}

// Merges may replace young slices meanwhile, so this asks only that none gains a holder.
func TestARebootCopiesNoSliceThatAwaitsAMerge(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 3, func(seed uint64) sim.Result {
		return simulateDefaults(seed, func(r *rig) {
			_, holders, _ := r.oneSlice()
			before := r.sliceHolders()
			check := func() {
				for path, now := range r.sliceHolders() {
					if was := before[path]; was != nil && slices.ContainsFunc(now, func(m *sim.Machine) bool { return !slices.Contains(was, m) }) {
						r.World.Failf("%s was copied for a reboot of node %d", path, holders[0].ID)
					}
				}
			}
			r.killUntilDead(holders[0])
			for range 10 {
				r.Sleep(30 * time.Second)
				check()
			}
			holders[0].Start()
			r.Await(recoveryLimit, r.settled)
			check()
		})
	})
}

// The control leader is restarted meanwhile, which does not lengthen the wait.
func TestTheSlicesOfANodeThatStaysAwayAreRebuilt(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateDefaults(seed, func(r *rig) {
			_, holders, other := r.oneSlice()
			paths := slicesOn(holders[0])
			r.killUntilDead(holders[0])
			if seed%2 == 0 {
				r.Must(r.on(other, requestLimit, func(ctx context.Context, n *node.Node) error {
					return n.ChangeNode(ctx, admin.NodeChange{Name: member(holders[0].ID).Name, Action: admin.Drain})
				}))
			} else {
				r.Sleep(control.AwaitFor / 2)
				leader := r.Machines[r.nodes[other.Process].Control.Router().Leader(cluster.ControlGroup)-1]
				leader.Kill()
				r.Sleep(5 * time.Second)
				leader.Start()
				r.Sleep(control.AwaitFor / 2)
			}
			r.awaitCopies(paths, cluster.Copies)
		})
	})
}

// Two holders of a slice are awaited. It does not wait with its last copy, and new slices get three copies elsewhere.
func TestNoSliceWaitsWithOneCopy(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 3, func(seed uint64) sim.Result {
		return simulateDefaults(seed, func(r *rig) {
			path, holders, other := r.oneSlice()
			old := r.sliceHolders()
			r.killUntilDead(holders[0])
			r.killUntilDead(holders[1])
			r.awaitCopies([]string{path}, cluster.Copies)
			for range 20 {
				r.Must(r.write(other, r.newPoints()))
			}
			r.Must(r.on(other, requestLimit, func(ctx context.Context, n *node.Node) error { return n.Leaders.Seal(ctx) }))
			fresh := slices.DeleteFunc(slices.Sorted(maps.Keys(r.sliceHolders())), func(path string) bool { return old[path] != nil })
			if r.Sleep(time.Second); len(fresh) == 0 || r.fewestCopies(fresh) < cluster.Copies {
				r.World.Failf("%d new slices have as few as %d copies", len(fresh), r.fewestCopies(fresh))
			}
			holders[0].Start()
			holders[1].Start()
			r.Await(recoveryLimit, r.settled)
		})
	})
}

// Two nodes are emptied at once. While a slice has one copy, few of those with two get their third:
// those that are fetched beside it, or in the first spell.
func TestTheSlicesWithTheFewestCopiesAreRestoredFirst(t *testing.T) {
	t.Parallel()
	restoresTheFewestCopiesFirst(t, shape{nodes: 8, groups: 6, windows: 600, release: cluster.Version6})
}

func TestTheSpansWithTheFewestCopiesAreRestoredFirst(t *testing.T) {
	t.Parallel()
	restoresTheFewestCopiesFirst(t, shape{nodes: 8, groups: 6, windows: 600 * cluster.WidestSpan}) // or merges would leave too few slices
}

func restoresTheFewestCopiesFirst(t *testing.T, size shape) {
	run := func(seed uint64) sim.Result {
		return simulateShape(seed, func(*sim.World) shape { return size }, func(r *rig) {
			for range 200 {
				r.writeSome()
			}
			r.Must(r.on(r.Any(), requestLimit, func(ctx context.Context, n *node.Node) error { return n.Leaders.Seal(ctx) }))
			r.Sleep(time.Minute)
			r.Await(recoveryLimit, r.settled)
			_, holders, _ := r.oneSlice()
			had := map[*sim.Machine][]string{}
			for _, m := range r.Machines {
				had[m], m.Disk.Reads.Latency = slicesOn(m), 500*time.Millisecond
			}
			empty := func(m *sim.Machine) {
				m.Kill()
				for _, path := range slicesOn(m) {
					r.Must(m.Disk.Mount(r.World.Main()).Remove(path))
				}
				m.Start()
			}
			empty(holders[1])
			holders[1].Disk.Capacity = holders[1].Disk.Used() + 15<<20 // it reports what it lacks, and has space for none
			r.Sleep(10 * time.Second)
			second := r.holderOfTwoCopies(append(holders[:1:1], r.Machines...)) // stand-ins may have all that the two shared
			empty(second)
			lacked, now := had[second], r.sliceHolders()
			listed := r.listedSlices() // a move may have copied one that a merge had replaced, which nobody restores
			last := slices.DeleteFunc(slices.Clone(lacked), func(path string) bool { return len(now[path]) > 1 || !listed(path) })
			r.awaitCopies(last, 2)
			if others, early := len(lacked)-len(last), len(slicesOn(second))-len(last); len(last) == 0 || others < 2*burst.MostStreams || early > others/2 {
				r.World.Failf("%d of %d other slices came before the %d that had one copy", early, others, len(last))
			}
		})
	}
	sim.Seeds(t, 3, run)
	sim.Replay(t, run, 20003, 20028)
}

// holderOfTwoCopies returns the first of some machines that has a slice which only one other has.
func (r *rig) holderOfTwoCopies(among []*sim.Machine) *sim.Machine {
	holders := r.sliceHolders()
	for _, m := range among {
		if slices.ContainsFunc(slicesOn(m), func(path string) bool { return len(holders[path]) == 2 }) {
			return m
		}
	}
	r.World.Failf("no slice has just two copies")
	return among[0]
}

func TestStatusNamesTheDeadNodesWhenTheControlGroupIsDown(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return simulate(seed, []int{3, 5, 7}, func(r *rig) {
			voters := r.topology().Control.Replicas
			var dead []string
			for _, id := range slices.Sorted(slices.Values(voters[len(voters)/2:])) {
				if m := r.Machines[id-1]; seed%2 == 0 {
					m.Kill()
				} else {
					m.Process.Pause()
				}
				dead = append(dead, member(id).Name)
			}
			r.Sleep(time.Minute)
			status := r.statusOn(r.Machines[voters[0]-1])
			for _, n := range status.Nodes {
				named := slices.ContainsFunc(status.Problems, func(p string) bool { return strings.HasPrefix(p, n.Name+" has been silent") })
				if want := slices.Contains(dead, n.Name); named != want || (n.State == "silent") != want || (n.Silence >= time.Minute) != want {
					r.World.Failf("with %v dead, the status has %+v and %q", dead, n, status.Problems)
				}
			}
			if command := "admin override " + strings.Join(dead, " ") + " --accept"; !strings.Contains(status.Problems[0], command) {
				r.World.Failf("the first problem is %q", status.Problems[0])
			}
		})
	})
}

func TestARestartReadsNoSlice(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return simulateSealed(seed, func(r *rig) {
			_, holders, _ := r.oneSlice()
			m := holders[0]
			m.Kill()
			if seed%2 == 0 {
				m.Disk.LosePower()
			}
			before := m.Disk.Reads.Bytes
			m.Start()
			r.awaitReadyClosely(m)
			if read := m.Disk.Reads.Bytes - before; read > 0 {
				r.Must(fmt.Errorf("node %d read %d bytes of slices before it was ready", m.ID, read))
			}
			r.requireService()
		})
	})
}

// Rot leaves a file's times alone. The scrub finds it, and the node is restarted before it can fetch another copy.
func TestARestartForgetsNoDamage(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return simulateSealed(seed, func(r *rig) {
			path, holders, _ := r.oneSlice()
			m := holders[0]
			m.Disk.Rot(path)
			m.Disk.OnOpen = func(name string) error {
				if strings.HasSuffix(name, ".slice.tmp") {
					return errNoAnswer
				}
				return nil
			}
			r.Await(recoveryLimit, func() error {
				if r.nodes[m.Process].Store.Findings() == 0 {
					return fmt.Errorf("the scrub has yet to find %s", path)
				}
				return nil
			})
			r.Sleep(100 * time.Millisecond)
			m.Kill()
			m.Disk.OnOpen = nil
			m.Start()
			r.awaitReadyClosely(m)
			if damaged := damagedSlice(m); damaged != "" {
				r.Must(fmt.Errorf("node %d is ready with the damaged %s", m.ID, damaged))
			}
		})
	})
}
