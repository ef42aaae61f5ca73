package promises

import (
	"context"
	"errors"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/knownbug"
	door "github.com/shardline/shardline/internal/gateway/write"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/replication/route"
	"github.com/shardline/shardline/internal/storage/leaders"
	"github.com/shardline/shardline/internal/storage/state"
)

func TestAfterAMoveTheRepeatOfADeleteKeepsOutNoPostOfADeviceThatWasDone(t *testing.T) {
	var dropped atomic.Bool
	placed(t, 2, shape{nodes: 3, groups: 2}, func(r *rig) {
		gateway, homes := r.Machines[0], r.topology().Homes()
		deleteIn := func(group cluster.GroupID) {
			r.surely(func(ctx context.Context, n *node.Node) error {
				req := &leaders.DeleteRequest{Group: group, ID: state.WriteID{Low: 1}, Selectors: []string{"yaw"}, First: math.MinInt64, Last: math.MaxInt64}
				_, err := route.Call(ctx, n.Control.Router(), group, leaders.DeleteMethod, req)
				return err
			})
		}
		deleteIn(0)
		r.moveAllTo(1)
		r.Sleep(5 * time.Second)
		arrived := gateway.Process.Now()
		r.Sleep(time.Second)
		deleteIn(1)
		for i := firstLeftDevice; i < firstLeftDevice+leftDevices; i++ {
			if homes.Of(device(i)) != 0 {
				continue
			}
			if err := r.tryLeft(gateway, arrived, i, "yaw", 0); door.IsOvertaken(err) {
				dropped.Store(true)
			} else {
				r.Must(err)
			}
		}
	})
	var broken error
	if dropped.Load() {
		broken = errors.New("a post was dropped")
	}
	knownbug.Expect(t, "moved_delete_drops_later_post", broken, "a post was dropped")
}
