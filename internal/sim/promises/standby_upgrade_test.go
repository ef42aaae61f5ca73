package promises

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/registry"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/replication/route"
	"github.com/shardline/shardline/internal/sim"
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
	t.Parallel()
	besideAStore(t, 2, cluster.Version5, (*storeHistory).addOne, func(s *secondSite) {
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
	t.Parallel()
	standInForLeader(t, 0)
}

func TestAStandInEndsAPromotionHoweverSlowly(t *testing.T) {
	t.Parallel()
	standInForLeader(t, 80*time.Millisecond)
}

// standInForLeader has each message take some time longer.
func standInForLeader(t *testing.T, longer time.Duration) {
	besideAStore(t, 2, cluster.Version5, (*storeHistory).addOne, func(s *secondSite) {
		s.upgradeAllUnderHold()
		s.Must(s.followVia(s.Any()))
		s.awaitNewest()
		service := s.nodes[s.leaderOf(registry.Group).Process].Backups
		service.Runtime = unwatchful{service.Runtime}
		s.Sleep(time.Second)
		s.Network.MinDelay += longer
		s.Network.MaxDelay += longer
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
	t.Parallel()
	for _, release := range []cluster.Version{cluster.Version5, 0} {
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

// Release 0.6.0 ends no promotion beside a field that it does not know, and all nodes may still go back to it.
func TestANewSourceDuringAnUpgradeLeavesNoFieldThatTheLastReleaseLacks(t *testing.T) {
	t.Parallel()
	var past storeHistory
	for seed := range uint64(2) {
		if made := simulateShape(seed, oneNodeOfTwoGroups, past.addOne); made.Err != nil {
			t.Fatal(made.Err)
		}
	}
	result := simulateShape(2, func(*sim.World) shape { return shape{nodes: 3, groups: 2, windows: 1, release: cluster.Version5} }, func(r *rig) {
		s := &secondSite{rig: r, past: past}
		s.upgradeAllUnderHold()
		s.putStore(past[0].files)
		s.Must(s.followVia(s.Any()))
		s.awaitNewest()
		s.putStore(nil)
		s.putStore(past[1].files)
		order := func(ctx context.Context, n *node.Node) error {
			_, err := n.ChangeStandby(ctx, admin.StandbyChange{From: backupPlace.URL, Cluster: past[1].made.Cluster})
			return err
		}
		err := s.on(s.Any(), time.Minute, order)
		if sb := s.topology().Standby; !cluster.Is(err, cluster.BadRequest) || !sb.Reached.IsZero() || sb.Source != past[0].made.Cluster {
			s.World.Failf("the order got %v, and left %+v", err, sb)
		}
		s.surely(func(ctx context.Context, n *node.Node) error {
			_, err := n.HoldVersion(ctx, admin.VersionChange{})
			return err
		})
		s.requireVersion(cluster.NewestVersion)
		s.surely(order)
		s.Await(recoveryLimit, func() error {
			if sb := s.topology().Standby; !sb.ShowsSource() || sb.Shown.Backup != past[1].made.ID {
				return fmt.Errorf("the standby is at %+v", sb)
			}
			return nil
		})
	})
	if result.Err != nil {
		t.Fatal(result.Err)
	}
}

func TestAPromotionDuringAnUpgradeLeavesNoFieldThatTheLastReleaseLacks(t *testing.T) {
	t.Parallel()
	var (
		past   storeHistory
		broken error
	)
	made := simulateShape(0, oneNodeOfTwoGroups, past.addOne)
	result := simulateShape(1, func(*sim.World) shape { return shape{nodes: 3, groups: 2, windows: 1, release: cluster.Version5} }, func(r *rig) {
		s := &secondSite{rig: r, past: past}
		s.upgradeAllUnderHold()
		s.putStore(past[0].files)
		s.Must(s.followVia(s.Any()))
		s.awaitNewest()
		s.bendStores(bentStore{get: func(context.Context, string) error { return fs.ErrPermission }}, s.Machines...)
		s.promote()
		if note := s.topology().LeftBehind; note != "" {
			broken = fmt.Errorf("the topology has the note %q", note)
		}
	})
	if err := errors.Join(made.Err, result.Err); err != nil {
		t.Fatal(err)
	}
	knownbug.Expect(t, "left_behind_note_blocks_old_promotion", broken, `the topology has the note .*`)
}

func TestAStandbyThatAnOldNodeGaveAnotherSourceCanBeMended(t *testing.T) {
	t.Parallel()
	var (
		past   storeHistory
		broken error
	)
	for seed := range uint64(2) {
		if made := simulateShape(seed, oneNodeOfTwoGroups, past.addOne); made.Err != nil {
			t.Fatal(made.Err)
		}
	}
	older, newer := past[0], past[1]
	if older.made.ID > newer.made.ID {
		older, newer = newer, older
	}
	result := simulateShape(2, func(*sim.World) shape { return shape{nodes: 3, groups: 2, windows: 1, release: cluster.Version5} }, func(r *rig) {
		s := &secondSite{rig: r, past: past}
		awaitShown := func(id string) {
			s.Await(recoveryLimit, func() error {
				if sb := s.topology().Standby; !sb.Settled || sb.Shown.Backup != id {
					return fmt.Errorf("the standby is at %+v", sb)
				}
				return nil
			})
		}
		order := func(source string, overwrite bool) error {
			return s.on(s.Any(), time.Minute, func(ctx context.Context, n *node.Node) error {
				_, err := n.ChangeStandby(ctx, admin.StandbyChange{From: backupPlace.URL, Cluster: source, Overwrite: overwrite})
				return err
			})
		}
		s.upgradeAllUnderHold()
		s.putStore(newer.files)
		s.Must(s.followVia(s.Any()))
		awaitShown(newer.made.ID)
		s.putStore(nil)
		s.putStore(older.files)
		s.surely(func(ctx context.Context, n *node.Node) error { // as release 0.6.0 carries out the order
			return n.Control.Edit(ctx, func(t *cluster.Topology) error {
				t.Standby.Source, t.Standby.Trouble = older.made.Cluster, ""
				return nil
			})
		})
		s.Await(recoveryLimit, func() error {
			if sb := s.topology().Standby; sb.Shown.Backup != older.made.ID && !strings.Contains(sb.Trouble, "--overwrite") {
				return fmt.Errorf("the standby is at %+v", sb)
			}
			return nil
		})
		broken = order(older.made.Cluster, true)
		s.surely(func(ctx context.Context, n *node.Node) error {
			_, err := n.HoldVersion(ctx, admin.VersionChange{})
			return err
		})
		s.requireVersion(cluster.NewestVersion)
		s.Must(order(older.made.Cluster, true))
		awaitShown(older.made.ID)
	})
	if result.Err != nil {
		t.Fatal(result.Err)
	}
	knownbug.Expect(t, "old_node_gives_standby_a_source", broken, `.*a standby can take another source, or go back to an earlier backup, once its upgrade is complete.*`)
}
