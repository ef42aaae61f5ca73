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
	"github.com/shardline/shardline/internal/storage/regroup"
)

// unwatchful is a runtime in which no sleep ends. With it, a node's backup service ends neither a lockout nor a
// promotion, as in release 0.6.0 beside a field that it does not know.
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
	r.Await(recoveryLimit, func() error { return regroup.CheckReleases(r.topology()) })
}

func TestNoClusterBeginsToFollowWhileANodeWouldEndNoLockout(t *testing.T) {
	besideAStore(t, 2, cluster.Release6, (*storeHistory).addOne, func(s *secondSite) {
		s.upgradeUnderHold(s.Machines[:2])
		before := s.topology()
		s.every(100*time.Microsecond, func() {
			if s.topology().Lockout != nil {
				s.World.Failf("there is a lockout")
			}
		})
		if err := s.followVia(s.Machines[0]); !cluster.Is(err, cluster.BadRequest) {
			s.World.Failf("the order got %v", err)
		}
		s.stopClients()
		s.mustBeAsItWas(before)
		s.upgradeAllUnderHold()
		s.Must(s.followVia(s.Any()))
	})
}

func TestAnyUpgradedNodeEndsAPromotionThatItsLeaderCannot(t *testing.T) {
	besideAStore(t, 2, cluster.Release6, (*storeHistory).addOne, func(s *secondSite) {
		s.upgradeAllUnderHold()
		s.Must(s.followVia(s.Any()))
		s.awaitNewest()
		service := s.nodes[s.leaderOf(registry.Group).Process].Backups
		service.Runtime = unwatchful{service.Runtime}
		s.Sleep(time.Second)
		for _, stage := range []cluster.StandbyStage{cluster.Following, cluster.Releasing} {
			s.surely(func(ctx context.Context, n *node.Node) error {
				return n.Control.Edit(ctx, func(t *cluster.Topology) error {
					t.Standby.Stage, t.Standby.Reached = stage, cluster.BackupMark{Source: "former", Backup: "earlier"}
					return nil
				})
			})
			s.Sleep(time.Second)
			s.Await(recoveryLimit, func() error {
				if sb := s.topology().Standby; sb != nil && (stage == cluster.Releasing || !sb.Reached.IsZero()) {
					return errors.New("the mark or the promotion is still there")
				}
				return nil
			})
		}
		s.Must(s.writeOwn())
	})
}

func TestAStandbysLateCopyOfATokenIsRefusedAfterItsPromotion(t *testing.T) {
	for _, release := range []cluster.Version{cluster.Release6, 0} {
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
