package promises

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/sim"
)

func TestMembersMoveAndAreReplacedUnderFaults(t *testing.T) {
	t.Parallel()
	const quick = 24
	totals := sim.Seeds(t, quick, tormentMembers)
	for _, name := range []string{"writes", "moves", "swaps", "moves of all", "replacements", "clones", "copies"} {
		if totals["seeds"] >= quick && totals[name] == 0 {
			t.Errorf("the simulation no longer reaches any %s", name)
		}
	}
}

func TestSeedsWithAddressesRepeat(t *testing.T) {
	t.Parallel()
	sim.Repeats(t, 2, tormentMembers)
}

// tormentMembers changes addresses and directories while other faults strike. No change needs an operator beyond new flags.
func tormentMembers(seed uint64) sim.Result {
	return simulateProcesses(seed, []int{1, 2, 3, 3, 3, 4, 5, 6}[seed%8], func(r *rig) {
		w, s := r.World, &site{rig: r, withNames: seed%3 == 0}
		for range 2 {
			r.every(w.Between(100*time.Millisecond, time.Second), r.writeSome)
			r.every(w.Between(300*time.Millisecond, time.Second), r.readSome)
		}
		changes := []func(){s.move, s.swap, s.moveAll, s.copyAll}
		if len(r.Machines) > 2 && seed%2 == 0 { // each loses a disk, so the faults do not
			changes = append(changes, s.replace, s.replace, s.clone, s.clone)
		}
		r.every(5*time.Second, func() {
			changes[w.Rand.IntN(len(changes))]()
			if w.Chance(0.5) {
				r.Await(recoveryLimit, r.ready)
			}
		})
		r.Torment(sim.Plan{For: 25 * time.Second, LoseData: len(r.Machines) > 2 && seed%2 == 1 && seed%3 == 0, Moments: []string{"runs", "topology", "lobby.Hello", "sockets.Meet"}})
		r.stopClients()
		r.awaitAddresses()
		r.requireService()
	})
}

// site changes where a cluster's nodes are.
type site struct {
	*rig
	used      int  // addresses
	withNames bool // the seeds are names, which follow their machines
}

func (s *site) freshAddress() string {
	s.used++
	return fmt.Sprint("host-", s.used)
}

// reseed gives every machine's next process the present addresses of the first few.
func (s *site) reseed() {
	var seeds []string
	for _, m := range s.InService()[:min(len(s.InService()), mostSeeds)] {
		if l := s.launches[m.ID]; s.withNames {
			l.alias = "name of " + l.name
			seeds = append(seeds, l.alias)
		} else {
			seeds = append(seeds, l.addr)
		}
	}
	for _, m := range s.InService() {
		s.launches[m.ID].seeds = seeds
	}
}

// place restarts the machines, each at the address of its index. Any that has yet to come back from the last change gets the
// new seeds at once too.
func (s *site) place(machines []*sim.Machine, addrs []string) {
	for i, m := range machines {
		m.Kill()
		s.launches[m.ID].addr = addrs[i]
	}
	if s.withNames && s.launches[1].alias == "" { // a name answers only from its machine's next start
		machines = s.InService()
	}
	for _, m := range s.InService() {
		if n := s.nodes[m.Process]; !s.withNames && !slices.Contains(machines, m) && (n == nil || !n.Control.InContact()) {
			machines = append(slices.Clip(machines), m)
		}
	}
	s.reseed()
	for _, i := range s.World.Rand.Perm(len(machines)) {
		s.restart(machines[i])
		s.Sleep(s.World.Between(0, 300*time.Millisecond))
	}
}

func (s *site) move() {
	s.Counts["moves"]++
	s.place([]*sim.Machine{s.Any()}, []string{s.freshAddress()})
}

func (s *site) swap() {
	s.Counts["swaps"]++
	var addrs []string
	for _, i := range s.World.Rand.Perm(len(s.InService())) {
		addrs = append(addrs, s.launches[s.InService()[i].ID].addr)
	}
	s.place(s.InService(), addrs)
}

func (s *site) moveAll() {
	s.Counts["moves of all"]++
	var addrs []string
	for range s.InService() {
		addrs = append(addrs, s.freshAddress())
	}
	s.place(s.InService(), addrs)
}

// leave moves a machine away from a twin, which has its disk and its address.
func (s *site) leave() (m *sim.Machine, start func() *sim.Machine) {
	s.Await(recoveryLimit, s.ready)
	m = s.Any()
	m.Kill()
	l, disk := *s.launches[m.ID], m.Disk.Copy()
	return m, func() *sim.Machine { return s.addAside(m, disk, l.addr, l.seeds...) }
}

// outlive has clients use a twin until it stops.
func (s *site) outlive(twin *sim.Machine) {
	for until := s.World.Now() + recoveryLimit; s.launches[twin.ID].refusal == nil && s.World.Now() < until; s.Sleep(100 * time.Millisecond) {
		_, _ = s.write(twin, s.newPoints()), s.read(twin, s.Any(), 0)
	}
	s.awaitRefusal(twin, "only one process may run as a member")
}

// replace starts an empty directory in place of a process that hangs, and wakes that later.
func (s *site) replace() {
	s.Counts["replacements"]++
	m, start := s.leave()
	m.Retire()
	twin := start()
	s.Sleep(s.World.Between(time.Second, 5*time.Second))
	hung := twin.Process
	hung.Pause()
	m.Reinstate()
	m.Disk = s.World.NewDisk()
	s.place([]*sim.Machine{m}, []string{s.freshAddress()})
	s.Await(recoveryLimit, s.ready)
	hung.Resume()
	s.outlive(twin)
}

// clone runs a copy of a directory elsewhere, and later the original too.
func (s *site) clone() {
	s.Counts["clones"]++
	m, start := s.leave()
	s.place([]*sim.Machine{m}, []string{s.freshAddress()})
	s.Await(recoveryLimit, s.ready)
	s.outlive(start())
}

// copyOf starts copies of the machines' disks at new addresses, with seeds of their own.
func (s *site) copyOf(machines ...*sim.Machine) (copies []*sim.Machine) {
	var addrs []string
	for range machines {
		addrs = append(addrs, s.freshAddress())
	}
	for i, m := range machines {
		copies = append(copies, s.addAside(m, m.Disk.Copy(), addrs[i], addrs[:min(len(addrs), mostSeeds)]...))
	}
	return copies
}

// copyAll runs a copy of all nodes, or all but one, for a while beside the original.
func (s *site) copyAll() {
	s.Counts["copies"]++
	machines := s.InService()
	if len(machines) > 2 && s.World.Chance(0.7) {
		machines = machines[:len(machines)-1]
	}
	copies := s.copyOf(machines...)
	s.Sleep(s.World.Between(time.Second, 10*time.Second))
	for _, m := range copies {
		m.Retire()
	}
}

// awaitCopy waits until a copy of the cluster lists the addresses of its nodes.
func (s *site) awaitCopy(copies []*sim.Machine) {
	s.Await(recoveryLimit, func() error {
		for _, m := range copies {
			n, l := s.nodes[m.Process], s.launches[m.ID]
			if n == nil || !n.Control.InContact() {
				return fmt.Errorf("the copy of %s is out of contact; it last waited as %s, and its refusal is %v", l.name, l.waiting, l.refusal)
			}
			if listed, _ := n.Control.Topology().Named(l.name); listed.Addr != l.addr {
				return errors.New("the copy has yet to list its addresses")
			}
		}
		return nil
	})
}

// leftBehind stops a cluster of four after the last has been given up, and starts a copy of the others. That goes on
// calling the last one's address.
func leftBehind(seed uint64, main func(s *site, originals, copies []*sim.Machine, last *sim.Machine)) sim.Result {
	return simulateProcesses(seed, 4, func(r *rig) {
		s, originals, last := &site{rig: r}, r.Machines[:3], r.Machines[3]
		r.writeFor(time.Second)
		last.Kill()
		r.Sleep(r.deadAfter + 30*time.Second)
		for _, m := range originals {
			m.Kill()
		}
		copies := s.copyOf(originals...)
		s.awaitCopy(copies)
		main(s, originals, copies, last)
	})
}

func TestACopyNeverCapturesAMemberThatWasLeftBehind(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 12, func(seed uint64) sim.Result {
		return leftBehind(seed, func(s *site, originals, copies []*sim.Machine, last *sim.Machine) {
			if seed%3 == 0 { // a copy of one node, whose topology has leapt
				copies[1].Retire()
				copies[2].Retire()
				_, err := s.override(copies[0], originals[1:]...)
				s.Must(err)
				copies = copies[:1]
			}
			for _, m := range originals {
				m.Start()
			}
			s.Await(recoveryLimit, func() error { return s.write(originals[0], s.newPoints()) })
			for _, m := range originals {
				m.Kill()
			}
			if seed%2 == 0 {
				last.Disk = s.World.NewDisk()
			}
			last.Start()
			s.requireSilence(20*time.Second, last)
			for _, m := range originals {
				m.Start()
			}
			s.awaitAddresses()
			s.place(originals[:1], []string{s.freshAddress()}) // so its run outranks its copy's
			s.awaitAddresses()
			s.requireService()
			s.awaitCopy(copies)
		})
	})
}

// The copy's first node starts alone, while its original is down and the other members run.
func TestACopyThatStartsSlowlyTakesNoPlaceInTheOriginal(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 6, func(seed uint64) sim.Result {
		return simulateProcesses(seed, 3, func(r *rig) {
			s, first := &site{rig: r}, int(seed%3)
			r.writeFor(time.Second)
			r.Machines[first].Kill()
			copies := s.copyOf(r.Machines...)
			for i, m := range copies {
				if i != first {
					m.Kill()
				}
			}
			r.requireSilence(10*time.Second, copies[first])
			for _, m := range copies {
				m.Start()
			}
			s.awaitCopy(copies)
			r.Machines[first].Start()
			r.awaitAddresses()
			r.requireService()
		})
	})
}

// The first three were moved, and not copied. Only the operator can say so.
func TestAMemberThatWasLeftBehindFollowsItsNewSeeds(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return simulateProcesses(seed, 4, func(r *rig) {
			s, last := &site{rig: r}, r.Machines[3]
			r.writeFor(time.Second)
			seeds := r.launches[last.ID].seeds
			last.Retire() // or it would get the new seeds with the others
			s.place(r.Machines[:3], []string{s.freshAddress(), s.freshAddress(), s.freshAddress()})
			last.Reinstate()
			r.restart(last, seeds...)
			r.requireSilence(10*time.Second, last)
			r.restart(last, r.launches[1].seeds...)
			r.awaitAddresses()
			r.requireService()
		})
	})
}

// After a crash the founder could settle in the former site, and no node goes back from a later one.
func TestNoNodeJoinsASiteThatItsFounderCannotSave(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateProcesses(seed, 3, func(r *rig) {
			s, founder, joiner := &site{rig: r}, r.Machines[0], r.Machines[1]
			for _, m := range r.Machines {
				m.Kill()
			}
			founder.Disk.StallUntil = r.World.Now() + time.Minute
			r.launches[founder.ID].addr, r.launches[joiner.ID].addr = s.freshAddress(), s.freshAddress()
			for _, m := range []*sim.Machine{founder, joiner} {
				r.restart(m, r.launches[founder.ID].addr)
			}
			r.Sleep(5 * time.Second)
			if r.nodes[joiner.Process] != nil {
				r.World.Failf("a node runs in a site that no seed's disk has")
			}
		})
	})
}

// After the third move no seed leads anywhere.
func TestNodesMoveInTurnThoughTheirSeedsAreNeverUpdated(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateProcesses(seed, 3, func(r *rig) {
			s := &site{rig: r}
			for _, m := range slices.Concat(r.Machines, r.Machines) {
				r.launches[m.ID].addr = s.freshAddress()
				r.restart(m)
				r.awaitAddresses()
				r.requireService()
			}
		})
	})
}

func TestACopyWithTheOriginalsSeedsStaysApart(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return leftBehind(seed, func(s *site, originals, copies []*sim.Machine, _ *sim.Machine) {
			for _, m := range s.Machines {
				m.Start()
			}
			s.awaitAddresses()
			s.writeFor(time.Second)
			originals[0].Kill()
			if seed%2 == 0 {
				s.launches[copies[0].ID].addr = s.freshAddress()
			}
			for _, m := range copies {
				s.restart(m, s.launches[1].seeds...)
			}
			s.Sleep(20 * time.Second)
			originals[0].Start()
			s.awaitAddresses()
			s.requireService()
		})
	})
}

// It has found nobody at the member's address, and is paused while it waits for another seed. Meanwhile the member starts.
func TestACloneThatWasPausedAsksAgain(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return simulateProcesses(seed, 3, func(r *rig) {
			s, original, slow := &site{rig: r}, r.Machines[0], r.Machines[1]
			original.Kill()
			slow.Process.Pause()
			clone := r.addAside(original, original.Disk.Copy(), s.freshAddress(), r.launches[original.ID].seeds...)
			r.Sleep(100 * time.Millisecond)
			clone.Process.Pause()
			slow.Process.Resume()
			original.Start()
			r.Await(recoveryLimit, r.ready)
			clone.Process.Resume()
			r.awaitRefusal(clone, "is running as")
			r.requireService()
		})
	})
}

// Together with the one original that is up, they would be a cluster that lacks the later writes.
func TestOldClonesTakeNoPlacesWhileTheClusterIsDown(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return simulateProcesses(seed, 3, func(r *rig) {
			s, cloned := &site{rig: r}, r.Machines[1:]
			r.writeFor(time.Second)
			disks := []*sim.Disk{cloned[0].Disk.Copy(), cloned[1].Disk.Copy()}
			for _, m := range cloned {
				r.restart(m)
				r.Await(recoveryLimit, r.ready)
			}
			r.Machines[0].Isolate()
			r.Await(recoveryLimit, func() error { return r.write(cloned[0], r.newPoints()) })
			var clones []*sim.Machine
			for i, m := range cloned {
				m.Kill()
				clones = append(clones, r.addAside(m, disks[i], s.freshAddress(), r.launches[m.ID].seeds...))
			}
			r.Sleep(8 * time.Second) // for the first to miss the leader
			r.Network.Heal()
			r.requireSilence(10*time.Second, slices.Concat(clones, r.Machines[:1])...)
			if reason := r.launches[clones[0].ID].waiting; !strings.Contains(reason, "has run since this directory was copied") {
				r.World.Failf("the clone says %q", reason)
			}
			for _, m := range clones {
				m.Process.Pause()
			}
			for _, m := range cloned {
				m.Start()
			}
			r.Await(recoveryLimit, r.ready)
			for _, m := range clones {
				m.Process.Resume()
				r.awaitRefusal(m, "is running as")
			}
			r.awaitAddresses()
			r.requireService()
		})
	})
}

func TestAMemberThatStartsDoesNotAskForANewCluster(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 1, func(seed uint64) sim.Result {
		return simulateProcesses(seed, 3, func(r *rig) {
			member, stranger := r.Machines[0], r.addProcess("nowhere")
			member.Kill()
			member.Start()
			r.Sleep(time.Second)
			for m, asks := range map[*sim.Machine]bool{member: false, stranger: true} {
				if reason := r.launches[m.ID].process.Starting(); strings.Contains(reason, "shardline create") != asks {
					r.World.Failf("node %d says that %s", m.ID, reason)
				}
			}
		})
	})
}
