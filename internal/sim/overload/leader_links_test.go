package overload

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/sim"
)

// onAnySeed returns what goes wrong at the first of a few seeds at which anything does.
func onAnySeed(t *testing.T, machines, groups int, run func(*rig) error) (broken error) {
	t.Parallel()
	for seed := uint64(1); seed <= 3 && broken == nil; seed++ {
		if err := simulateOn(seed, machines, groups, func(r *rig) { broken = run(r) }).Err; err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
	return broken
}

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

// The leader still reaches a follower, so it keeps the lead. A late write needs a look-up at one of the holders.
func TestNoLateWriteFailsWhileALeaderIsCutOffFromHolders(t *testing.T) {
	onSeeds(t, 7, 1, func(r *rig) error {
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
			late := func() request {
				at += 2
				return request{"agent", "/write", fmt.Sprint("m v=2 ", at+1)}
			}
			r.must(late())
			for _, m := range holders {
				r.Network.Cut(leader.ID, m.ID)
				r.Network.Cut(m.ID, leader.ID)
			}
			r.Sleep(3 * time.Second)
			return r.send(5*time.Second, 4, late).failures()
		}
		r.Must(errors.New("no window has holders apart from the leader and a follower"))
		return nil
	})
}

// Over a link that loses packets, TCP carries pulses and echoes in time, but less than the writes need.
func TestNoWriteFailsWhileALeadersLinkCarriesOnlyEchoes(t *testing.T) {
	knownbug.Expect(t, "lossy_leader_fails_writes", onAnySeed(t, 5, 1, func(r *rig) error {
		r.Sleep(5 * time.Second)
		leader, next := r.bypassLeader(), r.writesOf(20_000)
		r.Must(r.send(time.Second, 3, next).failures())
		r.thin = thinLink{node: leader.ID, bytesPerSec: 100_000, lucky: 70_000}
		return r.send(6*time.Second, 3, next).failures()
	}))
}
