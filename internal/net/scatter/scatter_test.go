package scatter

import (
	"context"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/tuning"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/liveness"
	"github.com/shardline/shardline/internal/sim"
)

// disks is nodes whose calls take as long as their disk's backlog. It counts the tasks that each is sent.
type disks struct {
	p       *sim.Process
	backlog [6]time.Duration
	cores   [6]time.Duration // their backlog
	heldUp  [6]time.Duration // on the way, which the node does not notice
	sent    [6]int
}

func (d *disks) Withdraw(int32) bool { return false }

func (d *disks) load(id cluster.NodeID) liveness.Load {
	return liveness.Load{Work: d.cores[id], Disk: d.backlog[id], Cold: true}
}

func (d *disks) Request(id cluster.NodeID, tasks []int32) func(context.Context) (*Reply, error) {
	d.sent[id] += len(tasks)
	return func(context.Context) (*Reply, error) {
		d.p.Sleep(d.backlog[id] + d.heldUp[id])
		return &Reply{Accept: func(int) error { return nil }, Report: &Report{Took: d.backlog[id], Load: d.load(id)}}, nil
	}
}

func TestColdSeriesKeepToTheirOwners(t *testing.T) {
	w := sim.NewWorld(1)
	net, d := w.NewNetwork(), &disks{p: w.Main()}
	var peers *liveness.Table
	for id := cluster.NodeID(4); id >= 1; id-- {
		peers = liveness.New(liveness.Config{Runtime: d.p, Net: net.Attach(id, d.p), Load: func() liveness.Load { return d.load(id) }})
	}
	dispatcher, holders := New(d.p, peers), []cluster.NodeID{2, 3, 4}
	read := func(backlogs ...time.Duration) (sent [6]int, hedges int) {
		copy(d.backlog[2:], backlogs)
		for _, id := range holders {
			_ = peers.Ping(context.Background(), id)
		}
		tasks := make([]Task, 60)
		for i := range tasks {
			tasks[i] = Task{Sites: &Sites{Nodes: holders, Near: 3, Key: uint64(i + 1)}}
		}
		d.sent = [6]int{}
		s := dispatcher.NewSession(nil)
		if err := s.Run(context.Background(), d, tasks); err != nil {
			w.Failf("%v", err)
		}
		return d.sent, s.Hedges
	}
	err := w.Run(func() {
		const ms = time.Millisecond
		idle, _ := read(0, 0, 0)
		if min(idle[2], idle[3], idle[4]) < 10 {
			w.Failf("the series are not spread: %v", idle)
		}
		d.cores[2], d.cores[3] = 60*ms, 60*ms
		if sent, _ := read(0, 0, 0); sent[4] < 60 {
			w.Failf("with idle disks, and two nodes short of cores: %v", sent)
		}
		d.cores = [6]time.Duration{}
		if sent, _ := read(150*ms, 0, 0); sent[2] > 0 {
			w.Failf("with one busy beside idle ones: %v", sent)
		}
		for range 5 { // the cluster's backlog is a moving mean, so the busiest owner sheds a few at first
			if sent, hedges := read(150*ms, 100*ms, 80*ms); 2*sent[2] < idle[2] || hedges > 0 {
				w.Failf("as the disks get busy: %v with %d hedges, and before %v", sent, hedges, idle)
			}
		}
		if busy, hedges := read(150*ms, 100*ms, 80*ms); busy != idle || hedges > 0 || peers.CountDown() > 0 {
			w.Failf("on busy disks: %v with %d hedges, want %v", busy, hedges, idle)
		}
		if sent, _ := read(900*ms, 0, 0); sent[2] > 0 {
			w.Failf("with one far busier: %v", sent)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestWorkKeepsToOpenConnections(t *testing.T) {
	w := sim.NewWorld(1)
	net, d := w.NewNetwork(), &disks{p: w.Main()}
	var peers *liveness.Table
	for id := cluster.NodeID(4); id >= 1; id-- {
		peers = liveness.New(liveness.Config{Runtime: d.p, Net: net.Attach(id, d.p)})
	}
	dispatcher := New(d.p, peers)
	// run has talked only to node 3 lately, and returns how many of 6 tasks that is sent.
	run := func(work time.Duration) int {
		d.p.Sleep(2 * tuning.ConnectionLife)
		_ = peers.Ping(context.Background(), 3)
		tasks := make([]Task, 6)
		for i := range tasks {
			tasks[i] = Task{Sites: AnyOf([]cluster.NodeID{2, 3, 4}), Work: work}
		}
		d.sent = [6]int{}
		if err := dispatcher.NewSession(nil).Run(context.Background(), d, tasks); err != nil {
			w.Failf("%v", err)
		}
		return d.sent[3]
	}
	err := w.Run(func() {
		if small, large := run(time.Millisecond), run(50*time.Millisecond); small != 6 || large != 2 {
			w.Failf("the connected node got %d small tasks and %d large ones, want 6 and 2", small, large)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestWorkLeavesANodeThatIsKeptFromItsCores(t *testing.T) {
	const ms = time.Millisecond
	for name, tc := range map[string]struct {
		heldUp    [6]time.Duration
		least     int // of the 1,000 tasks, about a quarter of which node 2 owns
		most      int
		shunsNone bool
	}{
		"one is starved":  {heldUp: [6]time.Duration{2: 15 * ms}, most: 80},
		"all are starved": {heldUp: [6]time.Duration{2: 15 * ms, 3: 15 * ms, 4: 15 * ms, 5: 15 * ms}, least: 200, most: 1000, shunsNone: true},
		"one is a little": {heldUp: [6]time.Duration{2: 3 * ms}, least: 200, most: 1000, shunsNone: true},
	} {
		w := sim.NewWorld(1)
		net, d := w.NewNetwork(), &disks{p: w.Main()}
		var peers *liveness.Table
		for id := cluster.NodeID(5); id >= 1; id-- {
			peers = liveness.New(liveness.Config{Runtime: d.p, Net: net.Attach(id, d.p), Load: func() liveness.Load { return d.load(id) }})
		}
		dispatcher, holders := New(d.p, peers), []cluster.NodeID{2, 3, 4, 5}
		// read runs 50 rounds, and returns how many tasks node 2 got, and whether any node was shunned.
		read := func() (sent int, shunned bool) {
			d.sent = [6]int{}
			for range 50 {
				tasks := make([]Task, 20)
				for i := range tasks {
					tasks[i] = Task{Sites: &Sites{Nodes: holders, Near: 4, Key: uint64(i + 1)}}
				}
				if err := dispatcher.NewSession(nil).Run(context.Background(), d, tasks); err != nil {
					w.Failf("%v", err)
				}
				for _, id := range holders {
					shunned = shunned || peers.Status(id).Health != liveness.Healthy
				}
				d.p.Sleep(50 * ms)
			}
			return d.sent[2], shunned
		}
		err := w.Run(func() {
			usual, _ := read()
			d.heldUp = tc.heldUp
			read()
			if sent, shunned := read(); sent < tc.least || sent > tc.most || shunned == tc.shunsNone {
				w.Failf("node 2 got %d tasks in place of %d; a node was shunned: %v", sent, usual, shunned)
			}
			d.heldUp = [6]time.Duration{}
			d.p.Sleep(tuning.LongestShun)
			if sent, _ := read(); sent != usual {
				w.Failf("once it had its cores again it got %d tasks in place of %d", sent, usual)
			}
		})
		if err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestLatePingsTeachPatience(t *testing.T) {
	w := sim.NewWorld(1)
	net, p := w.NewNetwork(), w.Main()
	net.MinDelay, net.MaxDelay = 300*time.Millisecond, 310*time.Millisecond
	var peers *liveness.Table
	for id := cluster.NodeID(5); id >= 1; id-- {
		peers = liveness.New(liveness.Config{Runtime: p, Net: net.Attach(id, p)})
	}
	err := w.Run(func() {
		for began := w.Now(); w.Now() < began+10*time.Second; p.Sleep(10 * time.Millisecond) {
			peers.Doubt(2, 3, 4, 5)
			if down := peers.CountDown(); down > 0 && w.Now() > began+5*time.Second {
				w.Failf("%d nodes that answer every ping are still taken for down", down)
			}
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}

// wedging is nodes of which the first to be called never answers, but for pings.
type wedging struct {
	unobserved

	p       *sim.Process
	wedged  cluster.NodeID
	stalled bool
}

func (*wedging) Withdraw(int32) bool { return false }
func (w *wedging) Stalled()          { w.stalled = true }

func (w *wedging) Request(id cluster.NodeID, _ []int32) func(context.Context) (*Reply, error) {
	if w.wedged == 0 {
		w.wedged = id
	}
	return func(ctx context.Context) (*Reply, error) {
		if id == w.wedged {
			return nil, w.p.Wait(ctx, nil, time.Hour)
		}
		return &Reply{Accept: func(int) error { return nil }}, nil
	}
}

// The work is expected to take so long that it is never late.
func TestWorkLeavesANodeThatStandsStill(t *testing.T) {
	const self = 1
	for _, first := range []cluster.NodeID{self, 2} {
		w := sim.NewWorld(1)
		net, nodes := w.NewNetwork(), &wedging{p: w.Main()}
		var peers *liveness.Table
		for id := cluster.NodeID(3); id >= self; id-- {
			peers = liveness.New(liveness.Config{
				Runtime: nodes.p, Net: net.Attach(id, nodes.p),
				Halted: func(id cluster.NodeID) bool { return id == nodes.wedged },
			})
		}
		err := w.Run(func() {
			ctx, cancel := nodes.p.WithTimeout(context.Background(), 5*time.Second)
			defer cancel()
			tasks := []Task{{Sites: &Sites{Nodes: []cluster.NodeID{first, 3}, Near: 1}, Work: time.Second}}
			err := New(nodes.p, peers).NewSession(nodes).Run(ctx, nodes, tasks)
			if err != nil || nodes.wedged != first || !nodes.stalled {
				w.Failf("with node %d wedged, the round ended with %v, and its giving up its place is %t", nodes.wedged, err, nodes.stalled)
			}
		})
		if err != nil {
			t.Error(err)
		}
	}
}
