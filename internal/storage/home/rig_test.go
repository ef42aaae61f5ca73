package home_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/base/tuning"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/storage/home"
)

const (
	week        = 7 * 24 * time.Hour
	diskReserve = 2 << 20
)

// rig is one simulated node with one group, whose index may take 1.5 MiB. Its methods run in the node's process.
type rig struct {
	*node.Node
	process *sim.Process
	world   *sim.World
	metrics *prometheus.Registry
	disk    *sim.Disk
	tuning  home.Tuning
	holds   int // calls that renew a snapshot

	fetching, mostFetching int // calls for the times of a file

	beforeWrite func(ctx context.Context, request []byte) error // if set, it may hold up a part or lose it
	failCovers  bool
	failPulls   bool
	mergeTakes  time.Duration
}

type countingNet struct {
	rpc.Network
	rig *rig
}

func (c countingNet) Call(ctx context.Context, to cluster.NodeID, method string, request []byte) ([]byte, error) {
	if method == "home.Hold" {
		c.rig.holds++
	}
	if method == "holder.Times" {
		c.rig.fetching++
		c.rig.mostFetching = max(c.rig.mostFetching, c.rig.fetching)
		defer func() { c.rig.fetching-- }()
	}
	if method == "holder.Merge" && c.rig.mergeTakes > 0 {
		if err := sched.Sleep(ctx, c.rig.process, c.rig.mergeTakes); err != nil {
			return nil, err
		}
	}
	if c.rig.failPulls && method == "holder.Pull" {
		return nil, cluster.Errorf(cluster.Unavailable, "the file is lost")
	}
	if c.rig.failCovers && method == "control.Propose" && len(request) < 64 { // too short for a topology
		return nil, cluster.Errorf(cluster.BadRequest, "the cover is lost")
	}
	if before := c.rig.beforeWrite; before != nil && method == "home.Write" {
		if err := before(ctx, request); err != nil {
			return nil, err
		}
	}
	return c.Network.Call(ctx, to, method, request)
}

// Run implements sim.Program.
func (r *rig) Run(ctx context.Context, m *sim.Machine) error {
	r.metrics = prometheus.NewRegistry()
	n, err := node.Open(node.Config{
		Runtime: m.Process, Net: countingNet{m.Net, r}, FS: m.FS, Dir: "/data", Log: m.Log, Metrics: r.metrics, Create: true,
		Topology: placement.NewTopology(1, []cluster.Node{{Name: "a", Addr: "a", Domain: "a"}}, 1, week),
		Memory:   tuning.Shares{Heads: 2 << 20, Queries: 256 << 20}, Cores: 2, DiskReserve: diskReserve, HomeTuning: r.tuning,
	})
	if err != nil {
		return err
	}
	r.Node, r.process, r.disk = n, m.Process, m.Disk
	return n.Run(ctx)
}

// Repaired implements sim.Program.
func (r *rig) Repaired(*sim.Machine) bool { return true }

func onOneNode(t *testing.T, script func(*rig)) { onTunedNode(t, home.Tuning{}, script) }

func onTunedNode(t *testing.T, tuning home.Tuning, script func(*rig)) {
	r := &rig{tuning: tuning}
	result := sim.Simulate(1, r, func(f *sim.Fleet) {
		r.world = f.World
		f.Add()
		f.Sleep(5 * time.Second)
		if !r.process.Do(24*time.Hour, func() { script(r) }) {
			f.World.Failf("the script did not end")
		}
	})
	if result.Err != nil {
		t.Fatal(result.Err)
	}
}

func (r *rig) require(ok bool, format string, args ...any) {
	if !ok {
		r.world.Failf(format, args...)
		r.process.Sleep(0) // the run ends here
	}
}

func (r *rig) must(err error) { r.require(err == nil, "%v", err) }

func (r *rig) now() int64 { return r.process.Wall().UnixNano() }

// line is a point in each of a device's first fields.
type line struct {
	device string
	fields int
	t      int64
}

// write returns how many points found no room.
func (r *rig) write(lines ...line) (noRoom int, err error) {
	var b batch.Builder
	for _, l := range lines {
		for field := range l.fields {
			b.AddColumn(series.NewDevice(map[string]string{"id": l.device}), fmt.Sprint("f", field), []int64{l.t}, []float64{1}, 1)
		}
	}
	outcomes, err := r.Writer.Write(context.Background(), b.Split(1))
	if err != nil {
		return 0, err
	}
	return len(outcomes[0].NoRoom), nil
}

func (r *rig) store(lines ...line) {
	noRoom, err := r.write(lines...)
	r.require(noRoom == 0 && err == nil, "%d points found no room: %v", noRoom, err)
}

// metric returns a gauge or a counter, or how many jobs of a kind have been done.
func (r *rig) metric(name string) float64 {
	families, err := r.metrics.Gather()
	r.must(err)
	for _, family := range families {
		for _, m := range family.GetMetric() {
			if family.GetName() == name {
				return m.GetGauge().GetValue() + m.GetCounter().GetValue()
			}
			if family.GetName() == "shardline_job_seconds" && m.GetLabel()[0].GetValue() == name {
				return float64(m.GetHistogram().GetSampleCount())
			}
		}
	}
	return 0
}
