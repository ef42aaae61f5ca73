package promises

import (
	"context"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/replication/consensus"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/storage/home"
)

// postLimit is the time that a post has.
const postLimit = 4 * time.Second

// writeEvery writes points of one series, 1 ms apart.
func (r *rig) writeEvery(through *sim.Machine, first int64, points int) error {
	var b batch.Builder
	times := make([]int64, points)
	for i := range times {
		times[i] = sim.Epoch.UnixNano() + first + int64(i)*1e6
	}
	b.AddColumn(device(0), "modest", times, make([]float64, points), 0)
	return r.on(through, postLimit, func(ctx context.Context, n *node.Node) error {
		_, err := n.Writer.Write(ctx, b.SplitBy(n.Control.WriteHomes()))
		return err
	})
}

// bulkJobs counts the parts that were stored as files.
func (r *rig) bulkJobs() (jobs uint64) {
	for _, registry := range r.registries {
		families, _ := registry.Gather()
		for _, family := range families {
			for _, m := range family.GetMetric() {
				if family.GetName() == "shardline_job_seconds" && m.GetLabel()[0].GetValue() == "bulk" {
					jobs += m.GetHistogram().GetSampleCount()
				}
			}
		}
	}
	return jobs
}

// Each step takes as long as on a cluster that is short of cores. A second try at files would leave a post too little time.
func TestAModestBulkWriteIsInTimeThoughItsFilesAreBuiltInVain(t *testing.T) {
	t.Parallel()
	const syncTime, points = 200 * time.Millisecond, 60_000
	for name, spoil := range map[string]func(r *rig, gateway *sim.Machine){
		"by writes between its points": func(r *rig, gateway *sim.Machine) {
			for at := range int64(30) {
				r.aside(func() { _ = r.writeEvery(gateway, 1+at, 1) })
				r.Sleep(postLimit / 30)
			}
		},
		"by a change of leader": func(r *rig, _ *sim.Machine) {
			r.Sleep(3 * syncTime)
			r.leaderOf(0).Kill()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Seeds(t, 2, func(seed uint64) sim.Result {
				return simulateShape(seed&^growing, func(*sim.World) shape { return shape{nodes: 4, groups: 1, windows: 1} }, func(r *rig) {
					r.logTuning, r.homeTuning = consensus.Tuning{}, home.Tuning{}
					r.restartCold(r.Machines...)
					r.Sleep(20 * time.Second)
					gateway := r.other(r.leaderOf(0))
					r.Must(r.writeEvery(gateway, -1, 1))
					for _, m := range r.Machines {
						m.Disk.MinSync, m.Disk.MaxSync = syncTime, syncTime
					}
					wait := r.aside(func() { spoil(r, gateway) })
					r.Must(r.writeEvery(gateway, 0, points))
					if wait(); r.bulkJobs() > 0 {
						r.World.Failf("the part went into files at a later try")
					}
				})
			})
		})
	}
}
