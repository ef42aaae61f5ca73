package promises

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardline/shardline/internal/base/tuning"
	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/replication/consensus"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/sampling/levels"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/storage/home"
	"github.com/shardline/shardline/internal/storage/store"
)

// rig is a simulated cluster and its clients.
type rig struct {
	*sim.Fleet
	ledger     *ledger
	topologies []*cluster.Topology // what each machine is started with
	nodes      map[*sim.Process]*node.Node
	created    map[cluster.NodeID]bool
	logTuning  consensus.Tuning
	homeTuning home.Tuning
	deadAfter  time.Duration
	backups    *sim.Disk              // all machines share it
	stores     sim.Stores             // that points are offloaded to, on that disk
	registries []*prometheus.Registry // of every process so far
	stopping   bool
	clients    int
	releases   map[cluster.NodeID]cluster.Version // that each machine runs; zero is this one
	boot       string                             // of all machines; while it is empty they know no uptime
	lag        time.Duration                      // see watchClock
	ruled      bool                               // a retention rule is known to hold
	disturbed  disturbances
	stored     map[point]bool // if not nil, it has all that store has sent
	lines      writeLines
	launches   map[cluster.NodeID]*launch     // nil unless the shape has addresses
	wrapNet    func(*sim.Machine) rpc.Network // of the processes that start from now on
	pager      pager

	shortWindows bool // so that some slice is merged or expires every few seconds
}

// shape is a cluster's size. The history takes so many windows. Files are tiny, unless it gives their points.
type shape struct {
	nodes, groups, windows, filePoints, hubParts int
	domains                                      int             // zero gives each node its own
	release                                      cluster.Version // that all machines run; zero is this one
	addresses                                    bool            // see launch
	window                                       time.Duration   // if not zero, it overrides windows
	placeBy                                      string
	floorDelay, deadAfter                        time.Duration // the least
}

// simulate creates a cluster of one of the sizes, with a few groups and windows.
func simulate(seed uint64, sizes []int, main func(*rig)) sim.Result {
	return simulateShape(seed, func(w *sim.World) shape { return drawShape(w, sizes) }, main)
}

func drawShape(w *sim.World, sizes []int) shape {
	return shape{nodes: sizes[w.Rand.IntN(len(sizes))], groups: 1 + w.Rand.IntN(3), windows: 1 + w.Rand.IntN(6)}
}

// simulateShape creates a cluster with thresholds so small that every path runs all the time.
func simulateShape(seed uint64, draw func(*sim.World) shape, main func(*rig)) sim.Result {
	r := &rig{nodes: map[*sim.Process]*node.Node{}, created: map[cluster.NodeID]bool{}, releases: map[cluster.NodeID]cluster.Version{}}
	return sim.Simulate(seed, r, func(f *sim.Fleet) {
		w, rand := f.World, f.World.Rand
		r.Fleet, r.ledger, r.deadAfter = f, newLedger(f), w.Between(3*time.Second, 15*time.Second)
		r.logTuning = consensus.Tuning{SegmentBytes: 2 << 10 << rand.IntN(7), CheckpointEntries: 8 << rand.IntN(6), ChunkBytes: 2 << 10}
		r.homeTuning = home.Tuning{
			SealPoints: 32 << rand.IntN(5), SealAge: w.Between(time.Second, 20*time.Second), BulkPoints: bulkPoints,
			FilePoints: 128 << rand.IntN(6), QuietAfter: w.Between(time.Second, 5*time.Second),
			FloorDelay: w.Between(requestLimit+time.Second, 20*time.Second), BulkJobs: 2, DeleteSeries: 1 + int(seed%4),
		}
		if seed%2 == 1 {
			r.homeTuning.RecentSpan, r.homeTuning.ManifestBytes = 1, 256<<(seed/2%4)
		}
		size := draw(w)
		if seed&shuffling != 0 {
			size.groups, size.placeBy, f.Moments = max(size.groups, 2+int(seed%5)), []string{"", "turbine"}[rand.IntN(2)], roundMoments
		}
		if seed&spanning != 0 {
			size = r.withSpans(size, seed)
		}
		if seed&striping != 0 {
			size = withCells(size, seed)
		}
		r.homeTuning.FilePoints = max(r.homeTuning.FilePoints, size.filePoints)
		r.homeTuning.FloorDelay = max(r.homeTuning.FloorDelay, size.floorDelay)
		r.homeTuning.HubParts, r.deadAfter = size.hubParts, max(r.deadAfter, size.deadAfter)
		r.backups = w.NewDisk()
		members := make([]cluster.Node, size.nodes)
		r.ledger.oneClock = len(members) == 1
		for i := range members {
			members[i] = member(cluster.NodeID(i + 1))
			members[i].Newest = size.release
			if size.domains > 0 {
				members[i].Domain = fmt.Sprint("zone-", (i+1)%size.domains)
			}
			r.releases[cluster.NodeID(i+1)] = size.release
		}
		topology := placement.NewPlacedTopology(seed, members, size.groups, cmp.Or(size.window, history/time.Duration(size.windows)), size.placeBy)
		if free := *topology; seed&growing != 0 {
			if free.FixedGroups = false; placement.WantedGroups(&free) > size.groups {
				r.Counts["clusters that can grow"]++
			}
			topology.FixedGroups = true
		}
		if size.addresses {
			r.createAtAddresses(topology)
		}
		for range members[len(f.Machines):] {
			r.topologies = append(r.topologies, topology)
			f.Add()
		}
		r.Await(5*time.Second, r.ready)
		if seed&growing != 0 {
			w.Main().Go(r.growInSpurts)
		}
		if seed&spanning != 0 {
			w.Main().Go(func() { r.watchSpans(size.release) })
		}
		if seed&striping != 0 {
			w.Main().Go(r.watchStripes)
		}
		if seed&shuffling != 0 {
			w.Main().Go(r.shuffleDevices)
		}
		if seed&thorough != 0 {
			f.Prolong = func() bool { return r.Counts["generations"] < leastGenerations }
		}
		if seed&wavering != 0 {
			w.Main().Go(r.waver)
		}
		if seed&offloading != 0 {
			w.Main().Go(r.offloadInSpurts)
		}
		main(r)
		r.Counts["splits"] = len(r.topology().Groups) - size.groups
	})
}

func member(id cluster.NodeID) cluster.Node {
	name := fmt.Sprint("node-", id)
	return cluster.Node{Name: name, Addr: name, Domain: name}
}

// Run implements sim.Program.
func (r *rig) Run(ctx context.Context, m *sim.Machine) error {
	topology, registry := r.topologies[min(int(m.ID), len(r.topologies))-1], prometheus.NewRegistry()
	r.registries = append(r.registries, registry)
	r.watchClock(m)
	logTuning := r.logTuning
	logTuning.Hinder = m.Hinder
	cfg := node.Config{
		Runtime: m.Process, Net: m.Net, FS: m.FS, Dir: "/data", BackupFS: r.backups.Mount(m.Process), Log: m.Log, Metrics: registry,
		Topology: topology, Create: topology == r.topologies[0] && !r.created[m.ID], Self: cluster.Node{Newest: r.releases[m.ID]},
		Memory: tuning.Shares{Heads: 64 << 20, Queries: 160 << 20, Copies: 96 << 20}, Cores: 2, DeadAfter: r.deadAfter,
		LogTuning: logTuning, HomeTuning: r.homeTuning, Levels: levels.Rule{RunPoints: 48, CellPoints: 1, DensePoints: 400}, SurplusDelay: requestLimit,
		PostAlerts:       r.pager.post,
		Getenv:           func(name string) string { return r.pager.environment[name] },
		Uptime:           func() (string, time.Duration) { return r.boot, r.World.Now() },
		WrapOffloadStore: func(s store.Store) store.Store { return r.stores.Wrap(m, s) },
	}
	if r.wrapNet != nil {
		cfg.Net = r.wrapNet(m)
	}
	if r.launches != nil {
		return r.runProcess(ctx, m, cfg)
	}
	n, err := node.Open(cfg)
	if err != nil {
		return err
	}
	r.nodes[m.Process] = n
	if !r.created[m.ID] {
		r.created[m.ID] = true
		m.Backup()
	}
	m.Process.Go(func() { r.watchAudits(ctx, m, n) })
	err = n.Run(ctx)
	if errors.Is(err, node.ErrRemoved) {
		r.World.Main().Go(m.Retire)
	}
	return err
}

// watchAudits fails the run if replicas ever differ.
func (r *rig) watchAudits(ctx context.Context, m *sim.Machine, n *node.Node) {
	for p := m.Process; ctx.Err() == nil; p.Sleep(time.Second) {
		for _, group := range n.Control.Topology().GroupIDs() {
			if index := n.DiffersAt(group); index > 0 {
				r.World.Failf("the replica of group %d on node %d differs from its leader at entry %d", group, m.ID, index)
			}
		}
	}
}

// Repaired implements sim.Program. A node is ready before its scrub has found a damaged slice.
func (r *rig) Repaired(m *sim.Machine) bool {
	n := r.nodes[m.Process]
	return n != nil && n.Ready() == nil && n.CaughtUp() == nil && damagedSlice(m) == ""
}

// damagedSlice returns a slice file that lacks the checksum in its name.
func damagedSlice(m *sim.Machine) string {
	for _, path := range m.Disk.Files() {
		if strings.HasSuffix(path, ".slice") {
			file, _ := m.FS.Open(path)
			data, _ := io.ReadAll(file)
			if !strings.HasSuffix(path, fmt.Sprintf("-%x.slice", xxhash.Sum64(data))) {
				return path
			}
		}
	}
	return ""
}

var errNoAnswer = cluster.Errorf(cluster.Unavailable, "the node did not answer")

// on runs a request in a node's process. What f stores counts only if the result is nil.
func (r *rig) on(m *sim.Machine, limit time.Duration, f func(context.Context, *node.Node) error) error {
	p, n := m.Process, r.nodes[m.Process]
	if n == nil {
		r.Sleep(time.Millisecond)
		return errNoAnswer
	}
	var err error
	answered := p.Do(limit+time.Second, func() {
		ctx, cancel := p.WithTimeout(access.With(context.Background(), access.Unlimited), limit)
		defer cancel()
		err = f(ctx, n)
	})
	if !answered {
		return errNoAnswer
	}
	return err
}

// every starts a client that calls f with random pauses of up to gap.
func (r *rig) every(gap time.Duration, f func()) {
	w := r.World
	r.clients++
	w.Main().Go(func() {
		for !r.stopping {
			f()
			for until := w.Now() + w.Between(0, gap); w.Now() < until && !r.stopping; {
				r.Sleep(min(until-w.Now(), time.Second))
			}
		}
		r.clients--
	})
}

func (r *rig) stopClients() {
	for r.stopping = true; r.clients > 0; {
		r.Sleep(100 * time.Millisecond)
	}
}

func (r *rig) ready() error {
	for _, m := range r.InService() {
		n := r.nodes[m.Process]
		if n == nil {
			return fmt.Errorf("node %d is down", m.ID)
		}
		if err := errors.Join(n.Ready(), n.CaughtUp()); err != nil {
			return fmt.Errorf("node %d: %w", m.ID, err)
		}
	}
	return nil
}

// settled returns nil once every node is ready and every replica and file is where it belongs, undamaged.
func (r *rig) settled() error {
	if err := r.ready(); err != nil {
		return err
	}
	r.Sleep(time.Second)
	for _, m := range r.InService() {
		if path := damagedSlice(m); path != "" {
			return fmt.Errorf("node %d still has the damaged %s", m.ID, path)
		}
	}
	return r.on(r.Any(), requestLimit, func(ctx context.Context, n *node.Node) error {
		status := n.Status(ctx)
		for _, m := range r.Machines {
			if !slices.Contains(r.InService(), m) {
				status.Problems = slices.DeleteFunc(status.Problems, func(p string) bool { return p == member(m.ID).Name+" is dead" })
			}
		}
		if len(r.InService()) == placement.ControlVoters-1 { // no node can take a dead voter's place
			status.Problems = slices.DeleteFunc(status.Problems, func(p string) bool { return p == "the control group has 4 of 5 replicas" })
		}
		if len(status.Problems) > 0 || status.Moving > 0 {
			return fmt.Errorf("%d moves are under way; problems: %q; groups: %+v", status.Moving, status.Problems, status.Replicas)
		}
		return nil
	})
}
