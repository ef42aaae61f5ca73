package promises

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

// noticeLimit is how long a cluster may take to get round a wedged replica.
const noticeLimit = 3 * time.Second

func (r *rig) leads(m *sim.Machine) (groups []cluster.GroupID) {
	n := r.nodes[m.Process]
	return slices.DeleteFunc(n.Control.Topology().GroupIDs(), func(id cluster.GroupID) bool { return n.Host.Status(id).Leader != m.ID })
}

// showsStuck returns nil if a node calls itself stuck, and the cluster's status does so too.
func (r *rig) showsStuck(victim, through *sim.Machine) error {
	if n := r.nodes[victim.Process]; n.Health() == nil || n.Ready() == nil || n.Stuck() == nil {
		return fmt.Errorf("node %d calls itself healthy", victim.ID)
	}
	return r.on(through, requestLimit, func(ctx context.Context, n *node.Node) error {
		problems := strings.Join(n.Status(ctx).Problems, "; ")
		if !strings.Contains(problems, member(victim.ID).Name+" is stuck") {
			return fmt.Errorf("the status has only %q", problems)
		}
		return nil
	})
}

func (r *rig) other(than ...*sim.Machine) *sim.Machine {
	for {
		if m := r.Any(); !slices.Contains(than, m) {
			return m
		}
	}
}

// A leader that applies nothing can still vote, so its group gets round it even while another node is down.
func TestAWedgedLeaderIsReplacedAndShown(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 12, func(seed uint64) sim.Result {
		return simulate(seed, []int{3, 4, 6}, func(r *rig) {
			w, victim := r.World, r.Any()
			for ; len(r.leads(victim)) == 0; victim = r.Any() {
				r.Sleep(10 * time.Millisecond)
			}
			down := victim
			if w.Chance(0.4) {
				down = r.other(victim)
				down.Kill()
				r.Sleep(3 * time.Second)
			}
			r.every(100*time.Millisecond, func() { _ = r.write(r.other(victim, down), r.newPoints()) })
			groups := r.leads(victim)
			wedged := groups[w.Rand.IntN(len(groups))]
			victim.Wedge(func(id cluster.GroupID) bool { return id == wedged })
			host := r.nodes[victim.Process].Host
			victim.Process.Go(func() { _, _, _ = host.Propose(context.Background(), wedged, nil) }) // in case no device has its home there
			r.Sleep(noticeLimit)
			for range 10 {
				if groups := r.leads(victim); len(groups) > 0 {
					w.Failf("node %d, whose replica of group %d is wedged, still leads %v", victim.ID, wedged, groups)
				}
				r.Must(r.showsStuck(victim, r.other(victim, down)))
				r.Must(r.write(r.other(victim, down), r.newPoints()))
				r.Must(r.read(r.other(victim, down), r.other(victim, down), 0))
				r.Sleep(time.Second)
			}
			victim.Wedge(nil)
			down.Start()
			r.stopClients()
			r.Await(recoveryLimit, r.settled)
			r.requireService()
		})
	})
}

// On a busy cluster, a write needs over half of its time once it has found a leader that works.
func TestAWedgedLeaderTakesUnderHalfOfAWritesTime(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 6, func(seed uint64) sim.Result {
		return simulateShape(seed&^growing, func(*sim.World) shape { return shape{nodes: 4, groups: 1, windows: 1} }, func(r *rig) {
			for _, m := range r.Machines {
				m.Disk.MinSync, m.Disk.MaxSync = time.Millisecond, 2*time.Millisecond
			}
			r.writeFor(5 * time.Second)
			victim := r.leaderOf(0)
			victim.Wedge(func(id cluster.GroupID) bool { return id == 0 })
			began := r.World.Now()
			r.Must(r.writeEvery(r.other(victim), 0, 1))
			if took := r.World.Now() - began; took > postLimit/2 {
				r.World.Failf("the write took %v", took)
			}
			for range 100 {
				if r.Sleep(20 * time.Millisecond); slices.Contains(r.leads(victim), 0) {
					r.World.Failf("node %d was given the lead again", victim.ID)
				}
			}
			victim.Wedge(nil)
		})
	})
}

// The leader has logged a voter's removal, but never applies it. That voter does, and can lead no more.
func TestALeaderThatWedgesInAMoveIsReplaced(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 8, func(seed uint64) sim.Result {
		return simulate(seed&^growing, []int{3}, func(r *rig) {
			var victim *sim.Machine
			var wedged cluster.GroupID
			for _, m := range r.Machines {
				n := r.nodes[m.Process]
				m.Wedge(func(id cluster.GroupID) bool {
					s, leaving := n.Host.Status(id), n.Control.Topology().Group(id).Leaving
					others := slices.DeleteFunc(slices.Clone(s.Voters), func(voter cluster.NodeID) bool { return voter == m.ID })
					// Among voters that are equally far, the first is chosen.
					if victim == nil && s.Leading && id != cluster.ControlGroup && len(others) == cluster.Copies && slices.Contains(leaving, slices.Min(others)) {
						victim, wedged = m, id
					}
					return victim == m && id == wedged
				})
			}
			for range 3 {
				r.join()
			}
			for began := r.World.Now(); victim == nil; r.Sleep(100 * time.Millisecond) {
				if r.World.Now() > began+recoveryLimit {
					r.World.Failf("no group has moved")
				}
			}
			r.Sleep(2 * noticeLimit)
			if slices.Contains(r.leads(victim), wedged) {
				r.World.Failf("node %d still leads group %d, which is wedged there", victim.ID, wedged)
			}
			victim.Wedge(nil)
			r.Await(recoveryLimit, r.settled)
		})
	})
}

// Its heartbeats still arrive, as behind a new rule of a firewall.
func TestAMemberThatCanNoLongerBeCalledIsGivenUp(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			member := r.join()
			r.Sleep(time.Minute)
			r.Await(recoveryLimit, r.settled)
			member.Net.Handle("control.Gossip", func(context.Context, cluster.NodeID, []byte) ([]byte, error) { return nil, errNoAnswer })
			r.Sleep(r.deadAfter / 2)
			if state := r.topology().Node(member.ID).State; state != cluster.Active {
				r.World.Failf("the member is %v too soon", state)
			}
			r.Sleep(r.deadAfter + 10*time.Second)
			if state := r.topology().Node(member.ID).State; state != cluster.Dead {
				r.World.Failf("the member is still %v", state)
			}
			member.Kill()
			member.Start()
			r.Await(recoveryLimit, r.settled)
			if state := r.topology().Node(member.ID).State; state != cluster.Active {
				r.World.Failf("the member is %v, though it can be called again", state)
			}
		})
	})
}
