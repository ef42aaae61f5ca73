package consensus_test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/consensus"
	"github.com/shardline/shardline/internal/sim"
)

// rig runs hosts in a simulation, and stands in for the control group.
type rig struct {
	*sim.Fleet
	tuning     consensus.Tuning
	groups     []*group
	nodes      map[*sim.Process]*node
	exits      []error
	reusesLogs bool
}

// group is the wanted layout of a group, and the one history that its replicas may apply.
type group struct {
	id       cluster.GroupID
	founders []cluster.NodeID
	layout   cluster.Group
	moves    int
	history  map[uint64]uint64 // the hash of all entries up to each index
	newest   uint64            // the highest index that any replica has applied
}

type node struct {
	*consensus.Host
	machines map[cluster.GroupID]*machine
	moves    map[cluster.GroupID]int // how many moves of each group it has heard of
}

// simulate creates the groups on the given number of nodes, and runs main once they work.
func simulate(seed uint64, setUp func(*rig) (nodes int), main func(*rig)) sim.Result {
	r := &rig{nodes: map[*sim.Process]*node{}}
	return sim.Simulate(seed, r, func(f *sim.Fleet) {
		r.Fleet = f
		for range setUp(r) {
			f.Add()
		}
		r.Await(5*time.Second, r.settled)
		main(r)
	})
}

func (r *rig) addGroup(voters ...cluster.NodeID) {
	id := cluster.GroupID(len(r.groups))
	r.groups = append(r.groups, &group{id: id, founders: voters, layout: cluster.Group{Replicas: voters}, history: map[uint64]uint64{}})
}

// Run implements sim.Program.
func (r *rig) Run(ctx context.Context, m *sim.Machine) (err error) {
	defer func() { r.exits = append(r.exits, err) }()
	p := m.Process
	tuning := r.tuning
	tuning.Hinder = m.Hinder
	alone := slices.ContainsFunc(r.groups, func(g *group) bool { return slices.Equal(g.layout.Replicas, []cluster.NodeID{m.ID}) })
	mayBeAlone := map[cluster.GroupID][]cluster.NodeID{}
	for _, g := range r.groups {
		if slices.Equal(g.founders, []cluster.NodeID{m.ID}) && slices.Contains(g.layout.Members(), m.ID) {
			mayBeAlone[g.id] = g.layout.Members()
		}
	}
	host, err := consensus.Open(consensus.Config{
		Runtime: p, Net: m.Net, FS: m.FS, Dir: "/data/log", Log: m.Log, Tuning: tuning, OnlyCopy: alone, MayBeAlone: mayBeAlone,
		ReusesLog: func() bool { return r.reusesLogs },
	})
	if err != nil {
		return err
	}
	if m.Starts == 1 {
		for _, g := range r.groups {
			if slices.Contains(g.founders, m.ID) {
				if err := host.Create(g.id, g.founders, nil); err != nil {
					return err
				}
			}
		}
		m.Backup()
	}
	n := &node{Host: host, machines: map[cluster.GroupID]*machine{}, moves: map[cluster.GroupID]int{}}
	ctx, stop := context.WithCancel(ctx)
	return sched.Each(p, 2, 2, func(part int) error {
		defer stop()
		if part == 0 {
			return host.Run(ctx)
		}
		for ctx.Err() == nil {
			if err := r.follow(m, n); err != nil {
				return err
			}
			r.nodes[p] = n
			_ = sched.Sleep(ctx, p, r.World.Between(0, 400*time.Millisecond))
		}
		return nil
	})
}

func (r *rig) follow(m *sim.Machine, n *node) error {
	for _, g := range r.groups {
		layout, moves := g.layout, g.moves
		if !slices.Contains(layout.Members(), m.ID) {
			delete(n.machines, g.id)
			if n.Status(g.id).Running || slices.Contains(n.Stored(), g.id) {
				if err := n.Remove(g.id); err != nil {
					return err
				}
			}
			continue
		}
		if n.machines[g.id] == nil {
			n.machines[g.id] = &machine{rig: r, group: g, node: m.ID}
			if err := n.Start(g.id, n.machines[g.id], layout.Members()); err != nil {
				return err
			}
		}
		n.SetMembers(g.id, layout.Replicas, layout.Leaving)
		n.moves[g.id] = moves
	}
	return nil
}

// Repaired implements sim.Program.
func (r *rig) Repaired(m *sim.Machine) bool {
	return !slices.ContainsFunc(r.groups, func(g *group) bool {
		return slices.Contains(g.layout.Members(), m.ID) && !r.status(m.ID, g).CaughtUp
	})
}

func (r *rig) machine(id cluster.NodeID) *sim.Machine { return r.Machines[id-1] }

func (r *rig) status(id cluster.NodeID, g *group) consensus.Status {
	if n := r.nodes[r.machine(id).Process]; n != nil {
		return n.Status(g.id)
	}
	return consensus.Status{}
}

// leader returns the node that leads in the highest term, or zero.
func (r *rig) leader(g *group) (leader cluster.NodeID) {
	term := uint64(0)
	for _, m := range r.Machines {
		if s := r.status(m.ID, g); s.Leading && s.Term > term {
			leader, term = m.ID, s.Term
		}
	}
	return leader
}

// on runs f in a node's process, with a deadline.
func (r *rig) on(id cluster.NodeID, limit time.Duration, f func(context.Context, *node) error) error {
	err := errors.New("the node did not answer")
	if id == 0 {
		return errors.New("there is no leader")
	}
	if p := r.machine(id).Process; r.nodes[p] != nil {
		p.Do(limit+time.Millisecond, func() {
			ctx, cancel := p.WithTimeout(context.Background(), limit)
			defer cancel()
			err = f(ctx, r.nodes[p])
		})
	}
	return err
}

func (r *rig) propose(id cluster.NodeID, g *group, size int, limit time.Duration) error {
	data := binary.LittleEndian.AppendUint64(make([]byte, size), r.World.Rand.Uint64())
	return r.on(id, limit, func(ctx context.Context, n *node) error {
		index, result, err := n.Propose(ctx, g.id, data)
		if want := (outcome{index, xxhash.Sum64(data)}); err == nil && result != want {
			r.World.Failf("a proposal to group %d got result %v, want %v", g.id, result, want)
		}
		return err
	})
}

// read checks that a barrier brings all that any replica had applied.
func (r *rig) read(id cluster.NodeID, g *group) error {
	want := g.newest
	return r.on(id, time.Second, func(ctx context.Context, n *node) error {
		err := n.ReadBarrier(ctx, g.id)
		if sm := n.machines[g.id]; err == nil && sm != nil && sm.index < want {
			r.World.Failf("stale read: node %d has group %d at %d, but %d was applied before", id, g.id, sm.index, want)
		}
		return err
	})
}

// move changes where a group should run.
func (r *rig) move(g *group, want ...cluster.NodeID) {
	r.Logf("group %d should run on %v", g.id, want)
	leaving := slices.DeleteFunc(slices.Clone(g.layout.Members()), func(n cluster.NodeID) bool { return slices.Contains(want, n) })
	g.moves++
	g.layout = cluster.Group{Replicas: want, Leaving: leaving}
}

func hasMembers(s consensus.Status, want []cluster.NodeID) bool {
	return len(s.Learners) == 0 && slices.Equal(slices.Sorted(slices.Values(s.Voters)), slices.Sorted(slices.Values(want)))
}

// release lets former members delete their data, once a leader confirms that they are out. Like the
// control group, it first waits until no live member would undo the move.
func (r *rig) release(g *group) {
	leader, want, moves := r.leader(g), g.layout.Replicas, g.moves
	for _, id := range want {
		if !r.heard(id, g) && !r.silentTo(leader, id) {
			return
		}
	}
	if !r.heard(leader, g) {
		return
	}
	if len(g.layout.Leaving) > 0 && r.read(leader, g) == nil && hasMembers(r.status(leader, g), want) && moves == g.moves {
		r.Logf("group %d releases %v", g.id, g.layout.Leaving)
		g.layout.Leaving = nil
	}
}

func (r *rig) heard(id cluster.NodeID, g *group) bool {
	return r.node(id) != nil && r.node(id).moves[g.id] == g.moves
}

func (r *rig) silentTo(observer, id cluster.NodeID) bool {
	return r.node(observer) != nil && r.node(observer).Silent(id)
}

// node returns nil for node zero, and for one that is down.
func (r *rig) node(id cluster.NodeID) *node {
	if id == 0 {
		return nil
	}
	return r.nodes[r.machine(id).Process]
}

// settled returns nil if every group runs as wanted, and all its replicas have applied everything.
func (r *rig) settled() error {
	for _, g := range r.groups {
		r.release(g)
		for _, id := range g.layout.Replicas {
			s := r.status(id, g)
			if !r.heard(id, g) || !s.CaughtUp || s.Applied < g.newest || s.Leader != g.layout.Replicas[0] || s.Leading != (id == s.Leader) || !hasMembers(s, g.layout.Replicas) {
				err := fmt.Errorf("group %d should be at %d on %+v", g.id, g.newest, g.layout)
				for _, m := range r.Machines {
					err = fmt.Errorf("%w\nnode %d: %+v", err, m.ID, r.status(m.ID, g))
				}
				return err
			}
		}
	}
	return nil
}

// machine is a state machine that fails the run if it ever differs from another replica's.
type machine struct {
	rig         *rig
	group       *group
	node        cluster.NodeID
	index, hash uint64
}

type outcome struct{ index, sum uint64 }

func (m *machine) Apply(index, term uint64, data []byte) any {
	if index != m.index+1 {
		m.rig.World.Failf("node %d applied %d after %d in group %d", m.node, index, m.index, m.group.id)
	}
	m.index, m.hash = index, (m.hash^term)*31+xxhash.Sum64(data)
	m.check()
	return outcome{index, xxhash.Sum64(data)}
}

func (m *machine) check() {
	g := m.group
	if hash, known := g.history[m.index]; known && hash != m.hash {
		m.rig.World.Failf("node %d has another entry %d of group %d than was committed", m.node, m.index, g.id)
	}
	g.history[m.index], g.newest = m.hash, max(g.newest, m.index)
}

func (m *machine) Snapshot() []byte {
	return binary.LittleEndian.AppendUint64(make([]byte, m.hash%1000), m.hash)
}

func (m *machine) Restore(index uint64, data []byte) error {
	m.index, m.hash = index, 0
	if len(data) > 0 {
		m.hash = binary.LittleEndian.Uint64(data[len(data)-8:])
		m.rig.Counts["checkpoints restored"]++
	}
	m.check()
	return nil
}
