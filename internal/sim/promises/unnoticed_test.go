package promises

import (
	"context"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

// Its flags say that it is alone, and its disk is as it would be had it been stopped when the copy was made.
func TestALoneNodeGoesOnFromAnOldDisk(t *testing.T) {
	sim.Seeds(t, 1, func(seed uint64) sim.Result {
		return simulateProcesses(seed, 1, func(r *rig) {
			m := r.Machines[0]
			old := m.Disk.Copy()
			r.writeAged()
			putBack(m, old)
			r.Await(time.Second, r.ready)
			if count := r.countVia(m); count != 0 {
				r.World.Failf("the node has %d points, and the copy had none", count)
			}
			r.writeAged()
			r.requirePoints(agedSeries*agedDays, "after they were sent again")
		})
	})
}

// All copies of a series' first two slices are ruined, on different nodes. A chart that stops at the first must not pass
// the second for sound, however long a read takes.
func TestAnErrorNamesWhatNothingHasRead(t *testing.T) {
	for _, latency := range []time.Duration{0, 3 * time.Second} {
		namesUnreadDamage(t, latency)
	}
}

// namesUnreadDamage ruins two of four windows, and has each read take so much longer.
func namesUnreadDamage(t *testing.T, latency time.Duration) {
	const points, windows = 1200, 4
	result := simulateShape(1, func(*sim.World) shape { return shape{nodes: 6, groups: 1, windows: windows, filePoints: points} }, func(r *rig) {
		start, window := sim.Epoch.Add(-history).UnixNano(), int64(history/windows)
		var builder batch.Builder
		times, values := make([]int64, points), make([]float64, points)
		for i := range times {
			times[i], values[i] = start+int64(i)*int64(history/points), r.World.Rand.Float64()
		}
		builder.AddColumn(device(0), "power", times, values, 0)
		r.Must(r.on(r.Any(), time.Minute, func(ctx context.Context, n *node.Node) error {
			if _, err := n.Writer.Write(ctx, builder.Split(1)); err != nil {
				return err
			}
			return n.Leaders.Seal(ctx)
		}))
		r.Sleep(75 * time.Second)
		list, _ := r.nodes[r.Machines[r.topology().Groups[0].Replicas[0]-1].Process].Home.LocalFiles(0, math.MaxUint64)
		for _, f := range list.Files {
			for _, id := range f.Ref.Holders {
				if f.Last < start+2*window {
					file, err := r.Machines[id-1].Disk.Mount(r.World.Main()).Open(fmt.Sprintf("/data/slices/%v-%x.slice", f.Ref.ID, f.Ref.Checksum))
					r.Must(err)
					_, err = file.WriteAt(make([]byte, f.Ref.Size), 0)
					r.Must(err)
				}
			}
		}
		for _, m := range r.Machines {
			m.Disk.Reads.Evicting = true
			m.Disk.Reads.Latency += latency
		}
		scope := chart.Scope{Selectors: []string{anySeries}, Start: start + 1, End: sim.Epoch.UnixNano()}
		_, _, err := r.chart(r.Any(), chart.Request{Scope: scope, Method: chart.LTTB, Points: 20})
		if !cluster.Is(err, cluster.Unavailable) {
			r.Must(fmt.Errorf("a chart of ruined slices gave %w", err))
		}
		gaps, second := cluster.AsError(err).Unreachable, start+window*3/2
		named := slices.Concat(gaps, scope.Unchecked(cluster.AsError(err)))
		if !slices.ContainsFunc(named, func(g cluster.Gap) bool { return g.Series != anySeries && g.Start <= second && second < g.End }) {
			r.World.Failf("the error names only %v", named)
		}
		if latency == 0 && slices.ContainsFunc(gaps, func(g cluster.Gap) bool { return g.End > start+window*5/2 }) {
			r.World.Failf("the error names sound ranges: %v", gaps)
		}
	})
	if result.Err != nil {
		t.Fatal(result.Err)
	}
}
