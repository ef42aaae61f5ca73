package promises

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardline/shardline/internal/membership"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

// In a shape with addresses, each machine runs package membership as a real process does: it is told its flags, and not
// which member it is.

// launch is a machine's flags, and what has become of its latest process.
type launch struct {
	name, addr string
	alias      string // another address that leads to it
	seeds      []string

	process *membership.Process
	waiting string // why it last had no node
	refusal error  // with which it has stopped for good
	mayStop bool   // because another has its place
}

func simulateProcesses(seed uint64, nodes int, main func(*rig)) sim.Result {
	return simulateShape(seed, func(w *sim.World) shape {
		return shape{nodes: nodes, groups: 1 + w.Rand.IntN(3), windows: 1 + w.Rand.IntN(6), addresses: true}
	}, main)
}

const mostSeeds = 3

// createAtAddresses starts the nodes of a topology on empty disks, and has one create a cluster like it.
func (r *rig) createAtAddresses(like *cluster.Topology) {
	r.launches, r.topologies = map[cluster.NodeID]*launch{}, []*cluster.Topology{like}
	var seeds []string
	for _, n := range like.Nodes[:min(len(like.Nodes), mostSeeds)] {
		seeds = append(seeds, n.Addr)
	}
	for range like.Nodes {
		r.addProcess(seeds...)
	}
	r.Sleep(time.Millisecond)
	creator := r.Any()
	creator.Process.Do(time.Minute, func() {
		_, err := r.launches[creator.ID].process.Create(context.Background(), membership.Creation{
			Nodes: len(like.Nodes), Groups: len(like.Groups), Slice: time.Duration(like.SliceNanos),
		})
		if err != nil {
			r.World.Failf("create the cluster: %v", err)
		}
	})
	r.Await(time.Second, r.ready)
}

// addProcess starts the next machine, whose first address is its name.
func (r *rig) addProcess(seeds ...string) *sim.Machine {
	id := cluster.NodeID(len(r.Machines) + 1)
	r.launches[id] = &launch{name: member(id).Name, addr: member(id).Addr, seeds: seeds}
	return r.Add()
}

// addAside starts a machine that no client or fault chooses, with a member's name.
func (r *rig) addAside(of *sim.Machine, disk *sim.Disk, addr string, seeds ...string) *sim.Machine {
	m := r.AddAside(disk)
	r.launches[m.ID] = &launch{name: r.launches[of.ID].name, addr: addr, seeds: seeds, mayStop: true}
	return m
}

// runProcess is Run for a machine that has an address.
func (r *rig) runProcess(ctx context.Context, m *sim.Machine, cfg node.Config) (err error) {
	l, p := r.launches[m.ID], m.Process
	seeds := l.seeds // those of the launch may change while it runs
	sockets, self := m.Listen(l.addr, l.alias), cluster.Node{Name: l.name, Addr: l.addr, Domain: l.name, Newest: cmp.Or(cfg.Self.Newest, cluster.NewestVersion)}
	l.process, err = membership.Start(membership.Config{
		Runtime: p, Lobby: sockets, FS: m.FS, Log: m.Log, Dir: cfg.Dir, LogDir: node.LogDir, SliceDir: node.SliceDir,
		Self: self, Name: l.name, Seeds: l.seeds, Waiting: func(reason string) { l.waiting = reason },
	})
	if err == nil {
		err = m.FS.MkdirAll(cfg.Dir, 0o700)
	}
	if err != nil {
		l.waiting = err.Error()
		return err
	}
	err = l.process.Run(ctx, func(place membership.Place) (membership.Node, error) {
		network := sockets.Open(place.Topology.ClusterID, place.ID, place.Address, place.Roster)
		cfg.Net, cfg.Metrics, cfg.Self = network, prometheus.NewRegistry(), self
		cfg.Topology, cfg.Create, cfg.SilentSeeds = place.Topology, place.Create, place.SilentSeeds
		cfg.Site, cfg.Seeds = place.Site, seeds
		n, err := node.Open(cfg)
		if err != nil {
			network.Close()
			return membership.Node{}, err
		}
		return membership.Node{Control: n.Control, Host: n.Host, Run: func(ctx context.Context) error {
			defer network.Close()
			r.nodes[p] = n
			defer delete(r.nodes, p)
			p.Go(func() { r.watchAudits(ctx, m, n) })
			return n.Run(ctx)
		}}, nil
	})
	l.process.Close()
	switch replaced := errors.Is(err, membership.ErrReplaced); {
	case replaced && !l.mayStop && m.HasOldDisk(): // one from before a move cannot move itself
		m.Disk = r.World.NewDisk()
	case replaced && !l.mayStop:
		r.World.Failf("node %d has lost its place: %v", m.ID, err)
	case replaced || errors.Is(err, node.ErrRemoved):
		l.refusal = err
		r.World.Main().Go(m.Retire)
	}
	return err
}

// restart gives a machine's next process other seeds, if there are any, and starts it.
func (r *rig) restart(m *sim.Machine, seeds ...string) {
	if len(seeds) > 0 {
		r.launches[m.ID].seeds = seeds
	}
	putBack(m, m.Disk)
}

// grow restarts a node that is alone with two new nodes as seeds, and starts those. It calls between after the first.
func (r *rig) grow(alone *sim.Machine, between func()) {
	next := cluster.NodeID(len(r.Machines) + 1)
	seeds := []string{r.launches[alone.ID].addr, member(next).Addr, member(next + 1).Addr}
	r.restart(alone, seeds...)
	r.addProcess(seeds...)
	r.addProcess(seeds...)
	between()
}

// awaitRefusal waits until a machine has stopped for good, and given the reason.
func (r *rig) awaitRefusal(m *sim.Machine, reason string) {
	r.Await(recoveryLimit, func() error {
		if err := r.launches[m.ID].refusal; err == nil || !strings.Contains(err.Error(), reason) {
			return fmt.Errorf("the process at %s has the refusal %v, want %q", r.launches[m.ID].addr, err, reason)
		}
		return nil
	})
}

// awaitAddresses waits until the cluster is settled, and lists each machine in service where it is.
func (r *rig) awaitAddresses() {
	r.Await(recoveryLimit, func() error {
		for _, m := range r.InService() {
			if n, _ := r.topology().Named(r.launches[m.ID].name); n.Addr != r.launches[m.ID].addr {
				return fmt.Errorf("node %d is listed at %q, and last waited as %s", m.ID, n.Addr, r.launches[m.ID].waiting)
			}
		}
		return r.settled()
	})
}

// requireSilence fails the run if one of the machines is ready, or answers a client, within d.
func (r *rig) requireSilence(d time.Duration, machines ...*sim.Machine) {
	for until := r.World.Now() + d; r.World.Now() < until; r.Sleep(50 * time.Millisecond) {
		if i := slices.IndexFunc(machines, func(m *sim.Machine) bool {
			return r.readyNode(m) == nil || r.on(m, 50*time.Millisecond, func(ctx context.Context, n *node.Node) error {
				_, err := n.Control.ReadCut(ctx)
				return err
			}) == nil
		}); i >= 0 {
			r.Must(fmt.Errorf("the process at %s serves", r.launches[machines[i].ID].addr))
		}
	}
}
