package promises

import (
	"bytes"
	"context"
	"log/slog"
	"math"
	"testing"
	"time"

	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/storage/space"
)

// heldPulls refuses the copies of moves, or has them wait as behind those of other groups.
type heldPulls struct {
	rpc.Network
	process       *sim.Process
	refused, held *bool
}

func (h heldPulls) Call(ctx context.Context, to cluster.NodeID, method string, request []byte) ([]byte, error) {
	if method == "holder.Pull" && isForMove(request) {
		if *h.refused {
			return nil, context.Canceled
		}
		for *h.held && sched.Sleep(ctx, h.process, time.Second) == nil {
		}
	}
	return h.Network.Call(ctx, to, method, request)
}

// isForMove reads the second field of a request.
func isForMove(pull []byte) bool {
	_, fields, _ := msgp.ReadArrayHeaderBytes(pull)
	fields, _ = msgp.Skip(fields)
	use, _, err := msgp.ReadUint8Bytes(fields)
	return err == nil && space.Use(use) == space.Copy
}

// Such a line in the log would tell an operator of a loss.
func TestASliceThatGoesBeforeItsTurnToMoveIsNotReportedMissing(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateSealed(seed, func(r *rig) {
			var log bytes.Buffer
			refused, held := false, false
			r.wrapNet = func(m *sim.Machine) rpc.Network { return heldPulls{m.Net, m.Process, &refused, &held} }
			for _, m := range r.Machines {
				m.Log = slog.New(slog.NewTextHandler(&log, nil))
			}
			r.roll(r.Machines, cluster.NewestVersion)
			r.Await(recoveryLimit, r.settled)
			leaver := r.Machines[0]
			for _, m := range r.Machines {
				if m != r.leaderOf(0) && len(m.Disk.Files()) > len(leaver.Disk.Files()) || leaver == r.leaderOf(0) {
					leaver = m
				}
			}
			refused, held = true, true // until the topology rests, as a pass that it outdates reports nothing
			r.Must(r.on(r.Any(), requestLimit, func(ctx context.Context, n *node.Node) error {
				return n.Control.Edit(ctx, func(t *cluster.Topology) error { drainAll(t, []cluster.NodeID{leaver.ID}); return nil })
			}))
			r.Sleep(30 * time.Second)
			refused = false
			r.Sleep(10 * time.Second)
			_, err := r.deleteVia(r.Any(), chart.Deletion{Selectors: []string{`{__name__!=""}`}, Start: math.MinInt64, End: math.MaxInt64})
			r.Must(err)
			r.Sleep(5 * time.Minute)
			held = false
			r.Sleep(time.Minute)
			for line := range bytes.Lines(log.Bytes()) {
				if bytes.Contains(line, []byte("no sound copy")) {
					r.World.Failf("%s", line)
				}
			}
		})
	})
}
