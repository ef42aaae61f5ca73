package home_test

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/base/tuning"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/replication/route"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/storage/home"
	"github.com/shardline/shardline/internal/storage/repair"
)

const mergeTime = 20 * time.Second

// crew is simulated nodes with one group, whose merges are slow.
type crew struct {
	rigs    []rig
	runners []*sim.Machine // of the merges so far
	last    manifest.Merge
}

type slowMerges struct {
	rpc.Network
	crew    *crew
	machine *sim.Machine
}

func (s slowMerges) Call(ctx context.Context, to cluster.NodeID, method string, request []byte) ([]byte, error) {
	reply, err := s.Network.Call(ctx, to, method, request)
	if method == "holder.Merge" && err == nil {
		s.crew.runners = append(s.crew.runners, s.machine)
		_, err = s.crew.last.UnmarshalMsg(request)
		err = cmp.Or(err, sched.Sleep(ctx, s.machine.Process, mergeTime))
	}
	return reply, err
}

// Run implements sim.Program.
func (c *crew) Run(ctx context.Context, m *sim.Machine) error {
	var members []cluster.Node
	for i := range c.rigs {
		name := fmt.Sprint("n", i+1)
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
func (c *crew) Repaired(*sim.Machine) bool { return true }

// besides returns another node that is in service.
func (c *crew) besides(f *sim.Fleet, not *sim.Machine) *rig {
	others := slices.DeleteFunc(f.InService(), func(m *sim.Machine) bool { return m == not })
	return &c.rigs[others[0].ID-1]
}

// duringALongMerge has a fault strike the leader when the merge's files have been written. It returns how many merges began.
func duringALongMerge(t *testing.T, seed uint64, nodes int, fault func(*crew, *sim.Fleet, *sim.Machine)) int {
	c := &crew{rigs: make([]rig, nodes)}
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
		fault(c, f, c.runners[0])
		f.Sleep(5 * time.Minute)
		merged := 0.0
		for i := range c.rigs {
			merged += c.rigs[i].metric("compact")
		}
		other := c.besides(f, c.runners[0])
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
		merges := duringALongMerge(t, uint64(seed), 3, func(_ *crew, f *sim.Fleet, leader *sim.Machine) {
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
	if merges := duringALongMerge(t, 1, 3, func(_ *crew, _ *sim.Fleet, leader *sim.Machine) { leader.Kill() }); merges != 2 {
		t.Errorf("the merge began %d times", merges)
	}
}

// A node whose disk was emptied asks this, and says that it is ready if no job counts on it. The operator then goes on to the next copy.
func TestAnotherLeaderKnowsThatALongMergeCountsOnDisks(t *testing.T) {
	duringALongMerge(t, 1, 3, func(c *crew, f *sim.Fleet, leader *sim.Machine) {
		leader.Process.Pause()
		f.Sleep(15 * time.Second)
		r := c.besides(f, leader)
		r.require(r.process.Do(time.Minute, func() {
			holders, err := route.Call(t.Context(), r.Control.Router(), 0, repair.HoldersMethod, &repair.Group{})
			r.require(err == nil && holders.Working, "holders: %+v, %v", holders, err)
			inventory, err := route.Call(t.Context(), r.Control.Router(), 0, repair.InventoryMethod, &repair.InventoryRequest{Node: leader.ID})
			r.must(err)
			r.require(inventory.OldestJob == c.last.Job, "the oldest job is %d, want %d", inventory.OldestJob, c.last.Job)
		}), "no leader answered")
		leader.Process.Resume()
	})
}

func TestALongMergeIsNotLoggedOnceItsHoldersAreRemoved(t *testing.T) {
	merges := duringALongMerge(t, 1, 5, func(c *crew, f *sim.Fleet, leader *sim.Machine) {
		r, began := &c.rigs[leader.ID-1], f.World.Now()
		leaving := slices.DeleteFunc(slices.Clone(c.last.Holders), func(id cluster.NodeID) bool { return id == leader.ID })[:2]
		for _, action := range []admin.NodeAction{admin.Drain, admin.Remove} {
			for _, id := range leaving {
				f.Await(mergeTime, func() (err error) {
					r.process.Do(time.Minute, func() {
						err = r.ChangeNode(t.Context(), admin.NodeChange{Name: fmt.Sprint("n", id), Action: action})
					})
					return err
				})
			}
		}
		r.require(f.World.Now()-began < mergeTime-time.Second, "the merge ended first")
		for _, id := range leaving {
			f.Machines[id-1].Retire()
		}
	})
	if merges != 2 {
		t.Errorf("the merge began %d times", merges)
	}
}
