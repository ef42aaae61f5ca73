package home_test

import (
	"context"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/base/tuning"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/storage/home"
)

const mergeTime = 20 * time.Second

// trio is three simulated nodes with one group, whose merges are slow.
type trio struct {
	rigs    [3]rig
	runners []*sim.Machine // of the merges so far
}

type slowMerges struct {
	rpc.Network
	trio    *trio
	machine *sim.Machine
}

func (s slowMerges) Call(ctx context.Context, to cluster.NodeID, method string, request []byte) ([]byte, error) {
	reply, err := s.Network.Call(ctx, to, method, request)
	if method == "holder.Merge" && err == nil {
		s.trio.runners = append(s.trio.runners, s.machine)
		err = sched.Sleep(ctx, s.machine.Process, mergeTime)
	}
	return reply, err
}

// Run implements sim.Program.
func (c *trio) Run(ctx context.Context, m *sim.Machine) error {
	var members []cluster.Node
	for _, name := range []string{"a", "b", "c"} {
		members = append(members, cluster.Node{Name: name, Addr: name, Domain: name})
	}
	r := &c.rigs[m.ID-1]
	r.metrics = prometheus.NewRegistry()
	n, err := node.Open(node.Config{
		Runtime: m.Process, Net: slowMerges{m.Net, c, m}, FS: m.FS, Dir: "/data", Log: m.Log, Metrics: r.metrics, Create: true,
		Topology: placement.NewTopology(1, members, 1, week), HomeTuning: home.Tuning{FilePoints: 2000},
		Memory: tuning.Shares{Heads: 64 << 20, Queries: 256 << 20}, Cores: 2, DiskReserve: diskReserve,
	})
	if err != nil {
		return err
	}
	r.Node, r.process = n, m.Process
	return n.Run(ctx)
}

// Repaired implements sim.Program.
func (c *trio) Repaired(*sim.Machine) bool { return true }

// duringALongMerge has a fault strike the leader when the merge's files have been written. It returns how many merges began.
func duringALongMerge(t *testing.T, seed uint64, fault func(*sim.Fleet, *sim.Machine)) int {
	c := new(trio)
	result := sim.Simulate(seed, c, func(f *sim.Fleet) {
		for i := range c.rigs {
			c.rigs[i].world = f.World
			f.Add()
		}
		f.Sleep(10 * time.Second)
		var times []int64
		var values []float64
		first := &c.rigs[0]
		first.process.Do(time.Minute, func() { times, values = first.storeBulk(40_000, time.Second) })
		for began := f.World.Now(); len(c.runners) == 0; f.Sleep(100 * time.Millisecond) {
			first.require(f.World.Now()-began < time.Minute, "no merge began")
		}
		fault(f, c.runners[0])
		f.Sleep(5 * time.Minute)
		merged := 0.0
		for i := range c.rigs {
			merged += c.rigs[i].metric("compact")
		}
		other := &c.rigs[c.runners[0].ID%3]
		other.require(merged == 1, "%v merges were logged", merged)
		other.require(other.process.Do(time.Minute, func() { other.wantChart(times, values) }), "the chart did not end")
	})
	if result.Err != nil {
		t.Fatalf("seed %d: %v", seed, result.Err)
	}
	return len(c.runners)
}

func TestALongMergeOutlastsAnElection(t *testing.T) {
	for seed, before := range []time.Duration{0, mergeTime - 2*time.Second} {
		merges := duringALongMerge(t, uint64(seed), func(f *sim.Fleet, leader *sim.Machine) {
			f.Sleep(before)
			leader.Process.Pause()
			f.Sleep(15 * time.Second)
			leader.Process.Resume()
		})
		if merges != 1 {
			t.Errorf("with a pause after %v, the merge began %d times", before, merges)
		}
	}
}

func TestAnotherLeaderTakesOverALongMerge(t *testing.T) {
	if merges := duringALongMerge(t, 1, func(_ *sim.Fleet, leader *sim.Machine) { leader.Kill() }); merges != 2 {
		t.Errorf("the merge began %d times", merges)
	}
}
