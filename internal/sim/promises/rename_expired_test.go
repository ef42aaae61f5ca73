package promises

import (
	"context"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/admission/memory"
	"github.com/shardline/shardline/internal/format/batch"
	door "github.com/shardline/shardline/internal/gateway/write"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

// The copy's gateway stops after it has checked the baton, while a rule comes and goes.
func TestALateCopyOfARenameBringsNoExpiredPointBack(t *testing.T) {
	t.Parallel()
	onThreeNodes(t, func(r *rig) {
		gateway, p := r.Machines[0], &door.Post{Builder: new(batch.Builder), Points: 1}
		p.Builder.AddColumn(device(firstLeftDevice), "power", []int64{sim.Epoch.Add(-2 * time.Hour).UnixNano()}, []float64{1}, 0)
		number, _ := r.takeBaton(gateway)
		r.Must(r.on(gateway, time.Minute, func(ctx context.Context, n *node.Node) (err error) {
			p.Since, err = n.Leaders.CheckBaton(ctx, number)
			return err
		}))
		r.enforce([]cluster.RetentionRule{{KeepNanos: int64(time.Hour)}})
		r.enforce(nil)
		err := r.on(gateway, time.Minute, func(_ context.Context, n *node.Node) error {
			line := door.NewLine(gateway.Process, 2, memory.Share{Most: 1 << 30}, gateway.Log)
			line.Use(door.Way{Cluster: n.Writer, Homes: n.Control.WriteHomes})
			p.Arrived = gateway.Process.Now()
			return line.Write(p)
		})
		if err == nil {
			r.World.Failf("a late copy is not refused")
		}
		r.requirePoints(0, "after a late copy")
	})
}
