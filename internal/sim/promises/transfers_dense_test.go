package promises

import (
	"context"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

// largestReply notes the size of the replies that bring the points of runs.
type largestReply struct {
	rpc.Network
	bytes *int
}

func (l largestReply) Call(ctx context.Context, to cluster.NodeID, method string, request []byte) ([]byte, error) {
	reply, err := l.Network.Call(ctx, to, method, request)
	if method == "holder.Points" {
		*l.bytes = max(*l.bytes, len(reply))
	}
	return reply, err
}

// A part of the run is deleted first, so that pieces meet its holes too.
func TestATransferFetchesALongRunInPieces(t *testing.T) {
	t.Parallel()
	const points, pointBytes = 30_000, 18
	size := threeGroups
	size.filePoints, size.window = points, 24*time.Hour
	placed(t, 2, size, func(r *rig) {
		largest, start := 0, sim.Epoch.UnixNano()
		r.wrapNet = func(m *sim.Machine) rpc.Network { return largestReply{m.Net, &largest} }
		r.roll(r.Machines, cluster.NewestVersion)
		r.moveAllTo(0)
		times, values := make([]int64, points), make([]float64, points)
		for i := range times {
			times[i], values[i] = start+int64(i), r.World.Rand.Float64()
		}
		var b batch.Builder
		b.AddColumn(device(0), "dense", times, values, 0)
		r.surely(func(ctx context.Context, n *node.Node) error {
			_, err := n.Writer.Write(ctx, b.SplitBy(n.Control.WriteHomes()))
			return err
		})
		_, err := r.deleteVia(r.Any(), chart.Deletion{Selectors: []string{"dense"}, Start: start + 1000, End: start + 9000})
		r.Must(err)
		times, values, largest = slices.Delete(times, 1000, 9000), slices.Delete(values, 1000, 9000), 0
		r.moveAllTo(1)
		if most := 2 * 16 * r.homeTuning.BulkPoints * pointBytes; largest == 0 || largest > most || most > points*pointBytes/4 {
			r.World.Failf("a reply had %d bytes, and the most is %d", largest, most)
		}
		var lines []chart.Line
		r.Must(r.on(r.Any(), requestLimit, func(ctx context.Context, n *node.Node) error {
			scope := &chart.Scope{Selectors: []string{"dense"}, Start: math.MinInt64, End: math.MaxInt64}
			return n.Query.Export(ctx, scope, func(string) error { return nil }, collect(&lines))
		}))
		if len(lines) != 1 || !slices.Equal(lines[0].T, times) || !slices.Equal(lines[0].V, values) {
			r.World.Failf("the series has other points after the move")
		}
	})
}
