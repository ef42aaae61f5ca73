package control

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/liveness"
	"github.com/shardline/shardline/internal/replication/consensus"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/sim"
)

// rig runs the control group alone on five machines. Each of them covers and reads far more often than a whole
// simulated cluster could, so that faults meet entries that are half committed.
type rig struct {
	*sim.Fleet
	topology *cluster.Topology
	hosts    map[cluster.NodeID]*consensus.Host
	services [7]*Service
	// seen is the least cut that covers all that any client has been told.
	seen cluster.Cut
	// When each machine last finished a read and a cover, and the longest that it has waited for either.
	readAt, coverAt [7]time.Duration
	slowest         [7]time.Duration
}

func simulate(seed uint64, main func(*rig)) sim.Result {
	nodes := make([]cluster.Node, 6)
	for i := range nodes {
		nodes[i].Domain = fmt.Sprint(min(i, []int{2, 5}[seed%2])) // three voters or five
	}
	r := &rig{topology: placement.NewTopology(1, nodes, 2, time.Hour), hosts: map[cluster.NodeID]*consensus.Host{}, seen: cluster.Cut{0, 0}}
	return sim.Simulate(seed, r, func(f *sim.Fleet) {
		r.Fleet = f
		for range nodes {
			f.Add()
		}
		f.Sleep(time.Second)
		main(r)
	})
}

// Run implements sim.Program.
func (r *rig) Run(ctx context.Context, m *sim.Machine) error {
	first := r.hosts[m.ID] == nil
	host, err := consensus.Open(consensus.Config{Runtime: m.Process, Net: m.Net, FS: m.FS, Dir: "/log", Log: m.Log, Tuning: consensus.Tuning{Hinder: m.Hinder}})
	if err != nil {
		return err
	}
	r.hosts[m.ID] = host
	peers := liveness.New(liveness.Config{Runtime: m.Process, Net: m.Net})
	c := NewClient(Config{Runtime: m.Process, Net: m.Net, Peers: peers, Host: host, Log: m.Log, Topology: r.topology})
	r.services[m.ID] = NewService(c)
	if s, voters := r.services[m.ID], r.topology.Control.Replicas; slices.Contains(voters, m.ID) {
		if first {
			r.Must(host.Create(cluster.ControlGroup, voters, FirstSnapshot(r.topology)))
		}
		if err := host.Start(cluster.ControlGroup, s.StateMachine(), voters); err != nil {
			return err
		}
	}
	p := m.Process
	p.Go(func() { r.repeat(ctx, m.ID, p, &r.readAt[m.ID], c, r.read) })
	p.Go(func() { r.repeat(ctx, m.ID, p, &r.coverAt[m.ID], c, r.cover) })
	return host.Run(ctx)
}

// Repaired implements sim.Program.
func (r *rig) Repaired(m *sim.Machine) bool {
	return !r.isReplica(m.ID) || r.hosts[m.ID].Status(cluster.ControlGroup).CaughtUp
}

func (r *rig) repeat(ctx context.Context, id cluster.NodeID, p *sim.Process, at *time.Duration, c *Client, f func(context.Context, *Client) error) {
	for sched.Sleep(ctx, p, r.World.Between(time.Millisecond, 60*time.Millisecond)) == nil {
		start := p.Now()
		limited, cancel := p.WithTimeout(ctx, 2*time.Second)
		if f(limited, c) == nil {
			*at = p.Now()
		}
		cancel()
		r.slowest[id] = max(r.slowest[id], p.Now()-start)
	}
}

func (r *rig) cover(ctx context.Context, c *Client) error {
	g := r.World.Rand.IntN(len(r.seen))
	positions := []cluster.Position{{Group: cluster.GroupID(g), Index: r.seen[g] + 1}}
	err := c.Cover(ctx, positions)
	if err == nil {
		r.seen = raise(r.seen, positions)
	}
	return err
}

func (r *rig) read(ctx context.Context, c *Client) error {
	before := r.seen
	cut, err := c.ReadCut(ctx)
	for g, index := range cut {
		if index < before[g] {
			r.Must(fmt.Errorf("read the cut %v after a client was told of %v", cut, before))
		}
		r.seen = raise(r.seen, []cluster.Position{{Group: cluster.GroupID(g), Index: index}})
	}
	return err
}

func TestReadsSeeEveryEarlierCut(t *testing.T) {
	sim.Seeds(t, 20, func(seed uint64) sim.Result {
		return simulate(seed, func(r *rig) {
			r.Torment(sim.Plan{For: 15 * time.Second, LoseData: true, Moments: []string{"control.Propose", "control.Testify"}})
			reads, covers := r.readAt, r.coverAt
			r.Await(10*time.Second, func() error {
				for _, m := range r.Machines {
					if r.readAt[m.ID] == reads[m.ID] || r.coverAt[m.ID] == covers[m.ID] {
						return fmt.Errorf("node %d is stuck", m.ID)
					}
				}
				return nil
			})
		})
	})
}

// The leader commits and answers a client, but its followers never hear that the entry is committed.
func TestReadsSeeWhatOnlyTheLeaderKnewWasCommitted(t *testing.T) {
	sim.Seeds(t, 40, func(seed uint64) sim.Result {
		return simulate(seed, func(r *rig) {
			leader := r.leader()
			for r.hosts[leader].Status(cluster.ControlGroup).Commit == r.logEnd(leader) {
				r.Sleep(100 * time.Microsecond)
			}
			r.Sleep(r.World.Between(0, 5*time.Millisecond))
			reader := r.Machines[slices.IndexFunc(r.Machines, func(m *sim.Machine) bool { return !r.isReplica(m.ID) })]
			r.Network.Cut(leader, reader.ID)
			for _, id := range r.topology.Control.Replicas {
				r.Network.Cut(leader, id)
			}
			r.Sleep(time.Second)
		})
	})
}

func TestAnAuditFindsAReplicaThatDiffers(t *testing.T) {
	sim.Seeds(t, 3, func(seed uint64) sim.Result {
		return simulate(seed, func(r *rig) {
			for _, m := range r.Machines {
				m.Process.Go(func() { r.services[m.ID].Run(context.Background()) })
				m.Process.Go(func() { r.services[m.ID].client.Run(context.Background()) })
			}
			differing := func() (nodes []cluster.NodeID) {
				r.Sleep(2*auditEvery + 2*time.Second)
				return slices.DeleteFunc(slices.Clone(r.topology.Control.Replicas), func(id cluster.NodeID) bool { return r.services[id].DiffersAt() == 0 })
			}
			if got := differing(); len(got) > 0 {
				r.World.Failf("the sound replicas on %v are said to differ", got)
			}
			replicas := r.topology.Control.Replicas
			victim := replicas[(slices.Index(replicas, r.leader())+1)%len(replicas)]
			s := r.services[victim].state
			s.encoded = append(slices.Clone(s.encoded), 1)
			if got := differing(); !slices.Equal(got, []cluster.NodeID{victim}) {
				r.World.Failf("the replica on %d was changed, and those on %v are said to differ", victim, got)
			}
		})
	})
}

func (r *rig) isReplica(id cluster.NodeID) bool {
	return slices.Contains(r.topology.Control.Replicas, id)
}

func (r *rig) logEnd(id cluster.NodeID) uint64 {
	_, index := r.hosts[id].LogEnd(cluster.ControlGroup)
	return index
}

func (r *rig) leader() cluster.NodeID {
	return r.hosts[r.topology.Control.Replicas[0]].Status(cluster.ControlGroup).Leader
}

func TestOneCutLinkToTheLeaderIsBypassed(t *testing.T) {
	sim.Seeds(t, 20, func(seed uint64) sim.Result {
		return simulate(seed, func(r *rig) {
			leader, other := r.leader(), r.Any().ID
			if other == leader {
				other = leader%5 + 1
			}
			clear(r.slowest[:])
			r.Network.Cut(leader, other)
			r.Network.Cut(other, leader)
			r.Sleep(3 * time.Second)
			r.Network.Heal()
			r.Sleep(2 * time.Second)
			if slices.Max(r.slowest[:]) > 700*time.Millisecond {
				r.Must(fmt.Errorf("the nodes waited %v", r.slowest[1:]))
			}
		})
	})
}

func TestFailedLeaderIsAbandonedAsSoonAsItIsDeposed(t *testing.T) {
	for _, outage := range sim.Outages[:5] { // of the process and the network
		t.Run(outage.Name, func(t *testing.T) {
			sim.Seeds(t, 10, func(seed uint64) sim.Result {
				return simulate(seed, func(r *rig) {
					leader := r.leader()
					clear(r.slowest[:])
					outage.Begin(r.Machines[leader-1])
					r.Sleep(3 * time.Second)
					r.slowest[leader] = 0
					if slices.Max(r.slowest[:]) > 500*time.Millisecond {
						r.Must(fmt.Errorf("the nodes waited %v", r.slowest[1:]))
					}
				})
			})
		})
	}
}

func TestAllLearnWhoseHeartbeatsAreOverdue(t *testing.T) {
	sim.Seeds(t, 10, func(seed uint64) sim.Result {
		return simulate(seed, func(r *rig) {
			for _, m := range r.Machines {
				s := r.services[m.ID]
				m.Process.Go(func() { s.Run(context.Background()) })
				m.Process.Go(func() { s.client.Run(context.Background()) })
			}
			expect := func(absent cluster.NodeID) {
				r.Sleep(6 * time.Second)
				for _, m := range r.Machines {
					for _, other := range r.Machines {
						if got := r.services[m.ID].client.Absent(other.ID); m.ID != absent && got != (other.ID == absent) {
							r.Must(fmt.Errorf("with node %d cut off, node %d says %t of node %d", absent, m.ID, got, other.ID))
						}
					}
				}
			}
			expect(0)
			lost := r.Any().ID // perhaps the leader
			for _, m := range r.Machines {
				if m.ID != lost {
					r.Network.Cut(lost, m.ID)
					r.Network.Cut(m.ID, lost)
				}
			}
			expect(lost)
			r.Network.Heal()
			expect(0)
		})
	})
}

// The warden can look between a node's joining and its first heartbeat.
func TestANewcomerIsDeadOnlyAfterASilenceOfItsOwn(t *testing.T) {
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulate(seed, func(r *rig) {
			for _, m := range r.Machines {
				s := r.services[m.ID]
				m.Process.Go(func() { s.Run(context.Background()) })
				m.Process.Go(func() { s.client.Run(context.Background()) })
			}
			r.Sleep(DefaultDeadAfter + 5*time.Second)
			m := r.Any()
			c := r.services[m.ID].client
			m.Process.Go(func() {
				r.Must(c.Edit(context.Background(), func(t *cluster.Topology) error {
					Join(t, cluster.Node{Name: "new", Domain: "0"})
					return nil
				}))
			})
			for _, want := range []cluster.NodeState{cluster.Active, cluster.Dead} {
				r.Sleep(DefaultDeadAfter * 2 / 3)
				if n, _ := c.Topology().Named("new"); n.State != want {
					r.Must(fmt.Errorf("the newcomer is %v, want %v", n.State, want))
				}
			}
		})
	})
}

// raise returns the least cut that covers both arguments.
func raise(cut cluster.Cut, positions []cluster.Position) cluster.Cut {
	s := state{cut: cut, labeled: cut}
	s.raise(positions)
	return s.cut
}
