package consensus_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sim"
)

// scenario runs a script on one group, under several schedules.
func scenario(t *testing.T, nodes int, voters []cluster.NodeID, script func(r *rig, g *group)) {
	t.Helper()
	for seed := range uint64(20) {
		result := simulate(seed, func(r *rig) int {
			r.addGroup(voters...)
			return nodes
		}, func(r *rig) { script(r, r.groups[0]) })
		if result.Err != nil {
			t.Fatalf("seed %d: %v", seed, result.Err)
		}
	}
}

var three = []cluster.NodeID{1, 2, 3}

// commit proposes until some leader has applied an entry.
func (r *rig) commit(g *group) {
	for deadline := r.World.Now() + 5*time.Second; ; r.Sleep(time.Millisecond) {
		err := r.propose(r.leader(g), g, 10, 10*time.Millisecond)
		if err == nil || r.World.Now() > deadline {
			r.Must(err)
			return
		}
	}
}

// The times here are virtual, so they depend on the protocol alone.
func TestTakeOver(t *testing.T) {
	for _, outage := range sim.Outages {
		t.Run(outage.Name, func(t *testing.T) {
			var waits []time.Duration
			scenario(t, 3, three, func(r *rig, g *group) {
				r.Sleep(r.World.Between(time.Second, 2*time.Second))
				outage.Begin(r.machine(1))
				for began := r.World.Now(); r.World.Now() < began+5*time.Second; r.Sleep(20 * time.Millisecond) {
					last := r.World.Now()
					r.commit(g)
					if wait := r.World.Now() - last; last == began {
						waits = append(waits, wait)
					} else if wait > 100*time.Millisecond {
						r.World.Failf("a later proposal waited %v", wait)
					}
				}
			})
			slices.Sort(waits)
			t.Logf("from the failure to the next commit: median %v, longest %v", waits[len(waits)/2], slices.Max(waits))
			if slices.Max(waits) > 400*time.Millisecond {
				t.Error("that is too long")
			}
		})
	}
}

func TestTakeOverWhenIdle(t *testing.T) {
	for rouse, limit := range map[bool]time.Duration{true: 300 * time.Millisecond, false: 2400 * time.Millisecond} {
		scenario(t, 3, three, func(r *rig, g *group) {
			r.Sleep(r.World.Between(15*time.Second, 16*time.Second))
			r.machine(1).Process.Pause()
			for _, id := range three[1:] {
				if rouse {
					r.Must(r.on(id, time.Second, func(_ context.Context, n *node) error { n.Rouse(); return nil }))
				}
			}
			r.Sleep(limit)
			if r.leader(g) == 1 {
				r.World.Failf("no take-over after %v", limit)
			}
		})
	}
}

func TestSlownessIsNoFailure(t *testing.T) {
	for name, slow := range map[string]func(*rig){
		"one busy disk under all nodes": func(r *rig) {
			for _, m := range r.Machines {
				m.Disk.MinSync, m.Disk.MaxSync = 200*time.Millisecond, 600*time.Millisecond
			}
		},
		"slow network": func(r *rig) { r.Network.MaxDelay = 100 * time.Millisecond },
		"the machine under all nodes freezes": func(r *rig) {
			for _, m := range r.Machines {
				m.Process.Pause()
			}
			r.Sleep(r.World.Between(0, 2*time.Second))
			for _, m := range r.Machines {
				m.Process.Resume()
				r.Sleep(r.World.Between(0, 20*time.Millisecond))
			}
		},
		"one follower loses the leader": func(r *rig) { r.Network.Cut(1, 2) },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 3, three, func(r *rig, g *group) {
				term := r.status(1, g).Term
				for range 20 {
					slow(r)
					r.Must(r.propose(1, g, 10, 5*time.Second))
					r.Sleep(r.World.Between(0, 300*time.Millisecond))
					if r.World.Chance(0.1) {
						r.Sleep(r.World.Between(9*time.Second, 12*time.Second)) // they go idle
					}
				}
				if now := r.status(1, g).Term; now != term {
					r.World.Failf("the term went from %d to %d", term, now)
				}
			})
		})
	}
}

// Any node's word counts, also that of the one that then stops. A real failure is still noticed, and as quickly as ever
// once the load is over.
func TestBracedNodesWaitOutAShortPause(t *testing.T) {
	for _, tt := range []struct {
		braced       cluster.NodeID
		after, pause time.Duration
		takeOver     bool
	}{
		{1, 200 * time.Millisecond, 450 * time.Millisecond, false},
		{3, 200 * time.Millisecond, 450 * time.Millisecond, false},
		{1, 200 * time.Millisecond, 700 * time.Millisecond, true},
		{1, 3 * time.Second, 400 * time.Millisecond, true},
	} {
		scenario(t, 3, three, func(r *rig, g *group) {
			r.Sleep(r.World.Between(time.Second, 2*time.Second))
			r.commit(g)
			term := r.status(2, g).Term
			r.Must(r.on(tt.braced, time.Second, func(_ context.Context, n *node) error { n.Brace(); return nil }))
			r.Sleep(tt.after)
			r.machine(1).Process.Pause()
			r.Sleep(tt.pause)
			if now := r.status(2, g).Term; (now != term) != tt.takeOver {
				r.World.Failf("%+v: the term went from %d to %d", tt, term, now)
			}
		})
	}
}

func TestIdleGroupsAreQuiet(t *testing.T) {
	const groups, seconds = 100, 30
	result := simulate(1, func(r *rig) int {
		for range groups {
			r.addGroup(three...)
		}
		return 3
	}, func(r *rig) {
		r.Sleep(15 * time.Second)
		before := r.World.Steps()
		r.Sleep(seconds * time.Second)
		// Two heartbeats and two answers in three seconds for each group, and the pulses.
		if steps := (r.World.Steps() - before) / seconds; steps > 4*groups/3+60 {
			r.World.Failf("%d events a second", steps)
		}
	})
	if result.Err != nil {
		t.Fatal(result.Err)
	}
}

func TestFollowersLearnOfCommitsAtOnce(t *testing.T) {
	scenario(t, 3, three, func(r *rig, g *group) {
		r.Sleep(time.Second)
		r.commit(g)
		r.Sleep(2*r.Network.MaxDelay + r.machine(1).Disk.MaxSync)
		r.Must(r.settled())
	})
}

func TestAGroupsShareIsThatOfItsSmallestMember(t *testing.T) {
	scenario(t, 4, three, func(r *rig, g *group) {
		for i, share := range []int64{30, 20, 40, 10} {
			r.node(cluster.NodeID(i + 1)).SetShare(share)
		}
		r.Sleep(2 * time.Second)
		for _, id := range three {
			if got := r.node(id).Share(g.id); got != 20 {
				r.World.Failf("node %d takes the share for %d, want 20", id, got)
			}
		}
	})
}
