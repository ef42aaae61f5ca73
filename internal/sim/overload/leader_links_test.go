package overload

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sim"
)

// bypassLeader returns the leader of the first group, which clients then no longer use.
func (r *rig) bypassLeader() *sim.Machine {
	leads := func(m *sim.Machine) bool { return r.running[m.Process].Host.Status(0).Leading }
	r.gateways = slices.DeleteFunc(slices.Clone(r.Machines), leads)
	return r.Machines[slices.IndexFunc(r.Machines, leads)]
}

// sealAt seals some points at even times from start on, and returns the machines that hold them.
func (r *rig) sealAt(start int64) []*sim.Machine {
	var before []string
	for _, m := range r.Machines {
		before = append(before, m.Disk.Files()...)
	}
	var body strings.Builder
	for i := range int64(1000) {
		fmt.Fprintf(&body, "m v=1 %d\n", start+2*i)
	}
	r.must(request{path: "/write", body: body.String()})
	r.must(request{path: "/api/v1/admin/seal"})
	r.Sleep(time.Second)
	return slices.DeleteFunc(slices.Clone(r.Machines), func(m *sim.Machine) bool {
		return !slices.ContainsFunc(m.Disk.Files(), func(path string) bool { return strings.HasSuffix(path, ".slice") && !slices.Contains(before, path) })
	})
}

// halfCutWindow seals a window whose holders are neither the leader nor one of its followers. cut parts the leader from those.
func (r *rig) halfCutWindow() (at int64, cut func()) {
	r.Sleep(5 * time.Second)
	for window := range int64(30) {
		at := window * r.topology.SliceNanos
		holders, leader := r.sealAt(at), r.bypassLeader()
		spared := func(m *sim.Machine) bool {
			return slices.Contains(r.topology.Groups[0].Replicas, m.ID) && !slices.Contains(holders, m)
		}
		if len(holders) != 3 || !spared(leader) || !slices.ContainsFunc(r.gateways, spared) {
			continue
		}
		return at, func() {
			for _, m := range holders {
				r.Network.Cut(leader.ID, m.ID)
				r.Network.Cut(m.ID, leader.ID)
			}
		}
	}
	r.Must(errors.New("no window has holders apart from the leader and a follower"))
	return 0, nil
}

// The leader still reaches a follower, so it keeps the lead at first. A late write needs a look-up at one of the holders.
func TestNoLateWriteFailsWhileALeaderIsCutOffFromHolders(t *testing.T) {
	t.Parallel()
	for name, givesWay := range map[string]bool{"it gives way": true, "it leads on": false} {
		t.Run(name, func(t *testing.T) {
			onSeeds(t, 7, 1, func(r *rig) error {
				at, cut := r.halfCutWindow()
				late := func() request {
					at += 2
					return request{"agent", "/write", fmt.Sprint("m v=2 ", at+1)}
				}
				r.must(late())
				for _, m := range r.Machines {
					if !givesWay { // as before an upgrade is complete
						r.running[m.Process].Host.Peers().UseRelays(func(_, _ cluster.NodeID, _ time.Duration) bool { return false })
					}
				}
				cut()
				r.Sleep(3 * time.Second)
				return r.send(5*time.Second, 4, late).failures()
			})
		})
	}
}

// Its files could reach none of their holders.
func TestALeaderThatIsCutOffFromHoldersGivesWayUntilThatIsMended(t *testing.T) {
	t.Parallel()
	onSeeds(t, 7, 1, func(r *rig) error {
		at, cut := r.halfCutWindow()
		leader := r.bypassLeader()
		cut()
		r.must(request{"agent", "/write", fmt.Sprint("m v=2 ", at+1)})
		r.Sleep(5 * time.Second)
		for second := range 60 {
			if r.Sleep(time.Second); r.running[leader.Process].Host.Status(0).Leading {
				return fmt.Errorf("it leads after %d s", 6+second)
			}
		}
		r.Network.Heal()
		r.Await(2*time.Minute, func() error {
			if r.running[leader.Process].Host.Peers().HalfCut() {
				return errors.New("it still wants no lead")
			}
			return nil
		})
		return nil
	})
}

// Over a link that loses packets, TCP carries pulses and echoes in time, but less than the writes need.
func TestNoWriteFailsWhileALeadersLinkCarriesOnlyEchoes(t *testing.T) {
	t.Parallel()
	onSeeds(t, 5, 1, func(r *rig) error {
		r.Sleep(5 * time.Second)
		leader, next := r.bypassLeader(), r.writesOf(20_000)
		r.Must(r.send(time.Second, 3, next).failures())
		r.thin = thinLink{node: leader.ID, bytesPerSec: 100_000, lucky: 70_000}
		return r.send(6*time.Second, 3, next).failures()
	})
}

// Its pauses are too short to count as silence, and it answers an echo whenever it runs. A backfill has many steps, and each waits for a pause.
func TestNoWriteFailsWhileALeaderIsStarved(t *testing.T) {
	t.Parallel()
	run := func(r *rig) error {
		r.Sleep(5 * time.Second)
		leader, device := r.bypassLeader().Process, 0
		backfill := func() request {
			var body strings.Builder
			device++
			for i := range int64(40_000) {
				fmt.Fprintf(&body, "m,id=%d v=1 %d\n", device, i/700*r.topology.SliceNanos+i)
			}
			return request{"agent", "/write", body.String()}
		}
		r.must(backfill())
		starved := true
		defer func() { starved = false }()
		r.World.Main().Go(func() {
			for ; starved; r.Sleep(3 * time.Millisecond) {
				leader.Pause()
				r.Sleep(200 * time.Millisecond)
				leader.Resume()
			}
		})
		return r.send(10*time.Second, 1, backfill).failures()
	}
	onSeeds(t, 5, 1, run)
	for _, seed := range []uint64{30011, 30058, 30186} { // its pauses passed for distance
		if err := simulateOn(seed, 5, 1, func(r *rig) { r.Must(run(r)) }).Err; err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}
