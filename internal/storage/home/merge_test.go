package home_test

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/base/tuning"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/replication/route"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/storage/home"
	"github.com/shardline/shardline/internal/storage/repair"
	"github.com/shardline/shardline/internal/storage/state"
)

const (
	mergeTime = 20 * time.Second
	// These make a window that is ten times too large for one job.
	devices, layers, pointsPerRun = 120, 3, 900
)

// crew is simulated nodes with one group, whose merges are slow.
type crew struct {
	rigs    []rig
	runners []*sim.Machine // of the merges so far
	last    manifest.Merge
	points  int // that went into merges, and were not only cut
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
		before := s.crew.last.Job
		_, err = s.crew.last.UnmarshalMsg(request)
		if s.crew.last.Sift && s.crew.last.Job != before { // each holder may be asked for the same job
			s.crew.points += len(s.crew.last.Series) * layers * pointsPerRun
		}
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
		Runtime: m.Process, Net: slowMerges{m.Net, c, m}, FS: m.FS, Dir: "/data", Log: m.Log, Metrics: r.metrics, Create: m.Starts == 1,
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

// loadLayers stores an old window's points in layers, each with its own ends of files. It returns those of device a.
func (r *rig) loadLayers() (times []int64, values []float64) {
	r.store(line{"a", 1, r.now()}) // so that there is a newer window
	start := (r.now()/int64(week) - 2) * int64(week)
	for layer := range layers {
		from, b := len(times), new(batch.Builder)
		for i := range pointsPerRun + 450*(1-layer) {
			times, values = append(times, start+int64(from+i)*int64(time.Second)), append(values, float64(i*i%97))
		}
		for device := range devices {
			id := strings.TrimSuffix(fmt.Sprint("a-", device), "-60")
			b.AddColumn(series.NewDevice(map[string]string{"id": id}), "f0", times[from:], values[from:], 1)
		}
		_, err := r.Writer.Write(context.Background(), b.Split(1))
		r.must(err)
		r.must(r.Leaders.Seal(context.Background()))
	}
	return times, values
}

// duringALongMerge has a fault strike once the leader has begun it. It returns how many times over the points were merged.
func duringALongMerge(t *testing.T, nodes int, fault func(*crew, *sim.Fleet, *sim.Machine)) float64 {
	c := &crew{rigs: make([]rig, nodes)}
	result := sim.Simulate(1, c, func(f *sim.Fleet) {
		for i := range c.rigs {
			c.rigs[i].world = f.World
			f.Add()
		}
		f.Sleep(10 * time.Second)
		var times []int64
		var values []float64
		first := &c.rigs[0]
		first.process.Do(time.Minute, func() { times, values = first.loadLayers() })
		for began := f.World.Now(); c.points == 0; f.Sleep(100 * time.Millisecond) {
			first.require(f.World.Now()-began < 2*time.Minute, "no merge began")
		}
		fault(c, f, c.runners[0])
		f.Await(time.Hour, func() error {
			f.Sleep(10 * time.Second)
			var runs float64
			for _, m := range f.InService() {
				runs += c.rigs[m.ID-1].metric("shardline_slice_runs")
			}
			if runs != devices+1 {
				return fmt.Errorf("%d series have %v runs", devices, runs)
			}
			return nil
		})
		f.Sleep(5 * mergeTime)
		other := c.besides(f, c.runners[0])
		other.require(other.process.Do(time.Minute, func() { other.wantChart(times, values) }), "the chart did not end")
	})
	if result.Err != nil {
		t.Fatal(result.Err)
	}
	return float64(c.points) / (devices * layers * pointsPerRun)
}

func TestALongMergeTakesEachPointOnce(t *testing.T) {
	if merged := duringALongMerge(t, 3, func(*crew, *sim.Fleet, *sim.Machine) {}); merged != 1 {
		t.Errorf("each point was merged %v times", merged)
	}
}

func TestRestartsNeitherWaitForALongMergeNorUndoIt(t *testing.T) {
	merged := duringALongMerge(t, 3, func(c *crew, f *sim.Fleet, _ *sim.Machine) {
		for _, m := range f.Machines {
			f.Sleep(mergeTime + time.Second)
			m.Kill()
			m.Start()
			f.Sleep(time.Second)
			f.Await(mergeTime+5*time.Second, c.rigs[m.ID-1].Ready)
			c.rigs[0].require(c.points < devices*layers*pointsPerRun, "the merge has ended too soon to tell")
		}
	})
	if merged > 1.4 { // each restart may cost a piece
		t.Errorf("each point was merged %v times", merged)
	}
}

// A node that has no replica starts again with no election, so the merge goes on.
func TestARestartedNodeIsReadyBeforeAnOlderMergeEnds(t *testing.T) {
	duringALongMerge(t, 9, func(c *crew, f *sim.Fleet, leader *sim.Machine) {
		topology, job := c.rigs[leader.ID-1].Control.Topology(), c.last.Job
		at := slices.IndexFunc(f.Machines, func(m *sim.Machine) bool { return !slices.Contains(topology.Group(0).Replicas, m.ID) })
		f.Machines[at].Kill()
		f.Machines[at].Start()
		f.Sleep(time.Second)
		f.Await(mergeTime/4, c.rigs[at].Ready)
		c.rigs[0].require(c.last.Job == job, "the merge has ended too soon to tell")
	})
}

func TestAnotherLeaderGoesOnWithALongMerge(t *testing.T) {
	merged := duringALongMerge(t, 3, func(c *crew, f *sim.Fleet, leader *sim.Machine) {
		for c.points < devices*layers*pointsPerRun*3/4 {
			f.Sleep(time.Second)
		}
		leader.Retire()
	})
	if merged > 1.2 {
		t.Errorf("each point was merged %v times", merged)
	}
}

// A node whose disk was emptied asks this, and says that it is ready if no job counts on it. The operator then goes on to the next copy.
func TestALeaderKnowsThatALastingJobOfAnOlderNodeCountsOnDisks(t *testing.T) {
	onOneNode(t, func(r *rig) {
		job, _, err := r.Host.Propose(t.Context(), 0, state.Encode(&state.Begin{Runner: 2}, nil))
		r.must(err)
		holders, err := route.Call(t.Context(), r.Control.Router(), 0, repair.HoldersMethod, &repair.Group{})
		r.require(err == nil && holders.Working, "holders: %+v, %v", holders, err)
		for _, want := range []uint64{job, 0} { // until the job is closed
			inventory, err := route.Call(t.Context(), r.Control.Router(), 0, repair.InventoryMethod, &repair.InventoryRequest{Node: 1})
			r.must(err)
			r.require(inventory.OldestJob == want, "the oldest job is %d, want %d", inventory.OldestJob, want)
			r.process.Sleep(2 * time.Minute)
		}
	})
}

func TestARemovalWaitsForAMergeOntoItsNode(t *testing.T) {
	duringALongMerge(t, 9, func(c *crew, f *sim.Fleet, leader *sim.Machine) {
		r, began := &c.rigs[leader.ID-1], f.World.Now()
		replicas := r.Control.Topology().Group(0).Replicas // a change of those brings an election, which ends the job anyway
		leaving := slices.DeleteFunc(slices.Clone(c.last.Holders), func(id cluster.NodeID) bool { return slices.Contains(replicas, id) })[:2]
		for _, action := range []admin.NodeAction{admin.Drain, admin.Remove} {
			for _, id := range leaving {
				f.Await(2*mergeTime, func() (err error) {
					r.process.Do(time.Minute, func() {
						err = r.ChangeNode(t.Context(), admin.NodeChange{Name: fmt.Sprint("n", id), Action: action})
					})
					return err
				})
			}
		}
		r.require(f.World.Now()-began > mergeTime-time.Second, "they were removed during the merge")
		for _, id := range leaving {
			f.Machines[id-1].Retire()
		}
		for until := f.World.Now() + mergeTime + time.Second; f.World.Now() < until; f.Sleep(10 * time.Millisecond) {
			list, _ := r.Home.LocalFiles(0, 0)
			r.require(len(list.Files) > 0 && !slices.ContainsFunc(list.Files, func(f state.FileInfo) bool {
				return slices.Contains(f.Ref.Holders, leaving[0]) || slices.Contains(f.Ref.Holders, leaving[1])
			}), "a slice was logged on a removed node")
		}
	})
}
