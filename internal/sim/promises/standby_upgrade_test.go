package promises

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/registry"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/replication/route"
	"github.com/shardline/shardline/internal/storage/leaders"
)

// unwatchful is a runtime in which no sleep ends. With it, a node's backup service ends neither a lockout nor a
// promotion.
type unwatchful struct{ sched.Runtime }

func (u unwatchful) Wait(ctx context.Context, ch <-chan struct{}, limit time.Duration) error {
	if ch == nil {
		limit = sched.Forever
	}
	return u.Runtime.Wait(ctx, ch, limit)
}

// upgradeAllUnderHold returns once the topology shows that.
func (r *rig) upgradeAllUnderHold() {
	r.upgradeUnderHold(r.Machines)
	r.Await(recoveryLimit, func() error {
		if r.topology().Common() < cluster.NewestVersion {
			return errors.New("not every member is known to be upgraded")
		}
		return nil
	})
}

func TestAStandbysLateCopyOfATokenIsRefusedAfterItsPromotion(t *testing.T) {
	t.Parallel()
	for _, release := range []cluster.Version{cluster.OldestVersion, 0} {
		besideAStore(t, 2, release, (*storeHistory).addOne, func(s *secondSite) {
			if release != 0 {
				s.upgradeAllUnderHold()
			}
			s.Must(s.followVia(s.Any()))
			s.awaitNewest()
			turn := &registry.Turn{Epoch: s.topology().Standby.Epoch, Ended: true}
			refused := func(key string) (clash bool) {
				put := registry.NewPut(registry.Grants, registry.Change{Key: key, Value: []byte("{}")})
				put.Mirrors = turn
				s.surely(func(ctx context.Context, n *node.Node) error {
					out, err := route.Call(ctx, n.Control.Router(), registry.Group, leaders.PutMethod, put)
					clash = err == nil && out.Clash
					return err
				})
				return clash
			}
			if refused("early") {
				s.World.Failf("a copy in time is refused")
			}
			if s.promote(); !refused("late") {
				s.World.Failf("a late copy is taken")
			}
		})
	}
}
