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
	backlog [5]time.Duration
	sent    [5]int
}

func (d *disks) Withdraw(int32) bool { return false }

func (d *disks) load(id cluster.NodeID) liveness.Load {
	return liveness.Load{Disk: d.backlog[id], Cold: true}
}

func (d *disks) Request(id cluster.NodeID, tasks []int32) func(context.Context) (*Reply, error) {
	d.sent[id] += len(tasks)
	return func(context.Context) (*Reply, error) {
		d.p.Sleep(d.backlog[id])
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
	read := func(backlogs ...time.Duration) (sent [5]int, hedges int) {
		copy(d.backlog[2:], backlogs)
		for _, id := range holders {
			_ = peers.Ping(context.Background(), id)
		}
		tasks := make([]Task, 60)
		for i := range tasks {
			tasks[i] = Task{Sites: &Sites{Nodes: holders, Near: 3, Key: uint64(i + 1)}}
		}
		d.sent = [5]int{}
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
		d.sent = [5]int{}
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
