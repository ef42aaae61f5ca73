package promises

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

func TestAFirstOrderThatAPromotionHasOvertakenIsRefused(t *testing.T) {
	t.Parallel()
	atASecondSite(t, func(s *secondSite) {
		s.putStore(s.past[0].files)
		order, repeated := admin.StandbyChange{From: backupPlace.URL, Overwrite: true}, false
		release := s.holdReads(func(string) bool { return !repeated })
		s.World.Main().Go(func() {
			s.Sleep(time.Second)
			repeated = true
			s.order(order)
			s.Await(recoveryLimit, s.read)
			s.promote()
			s.Must(s.writeOwn())
			release()
		})
		err := s.on(s.Any(), time.Minute, func(ctx context.Context, n *node.Node) error {
			_, err := n.ChangeStandby(ctx, order)
			return err
		})
		if !cluster.Is(err, cluster.BadRequest) || s.topology().Standby != nil {
			s.World.Failf("the order got %v", err)
		}
	})
}

// followingOneOfTwo follows the first of two clusters that have each made a backup in the store.
func followingOneOfTwo(t *testing.T, main func(*secondSite)) {
	sim.Seeds(t, 1, func(seed uint64) sim.Result {
		var past storeHistory
		for i, source := range []func(*rig){past.addOne, func(r *rig) { r.putStore(past[0].files); r.Sleep(time.Minute); past.addOne(r) }} {
			if made := simulateShape(seed+uint64(i)<<60, oneNodeOfTwoGroups, source); made.Err != nil {
				return made
			}
		}
		return simulateShape(seed+1<<20, oneNodeOfTwoGroups, func(r *rig) {
			s := &secondSite{rig: r, past: past}
			s.putStore(past[0].files)
			s.order(admin.StandbyChange{From: backupPlace.URL})
			s.Await(recoveryLimit, s.read)
			s.putStore(past[1].files)
			main(s)
		})
	})
}

func TestAPromotionNamesTheBackupsOfASourcesSuccessor(t *testing.T) {
	t.Parallel()
	followingOneOfTwo(t, func(s *secondSite) {
		if last := s.promote(); !strings.Contains(last.LeftBehind, "taken its place") {
			s.World.Failf("the promotion ends with %+v", last)
		}
	})
}

func TestARoundTowardsAnotherClusterCanBeCalledOff(t *testing.T) {
	t.Parallel()
	for _, held := range []time.Duration{0, 2 * time.Second} {
		followingOneOfTwo(t, func(s *secondSite) {
			release := s.holdReads(func(key string) bool { return strings.HasSuffix(key, ".slice") })
			s.order(admin.StandbyChange{From: backupPlace.URL, Cluster: s.past[1].made.Cluster})
			for s.topology().StandbyRound() == nil {
				s.Sleep(100 * time.Millisecond)
			}
			s.order(admin.StandbyChange{From: backupPlace.URL, Cluster: s.past[0].made.Cluster})
			s.Sleep(held)
			release()
			for range 300 {
				if s.Sleep(100 * time.Millisecond); s.topology().Standby.Shown.Backup != s.past[0].made.ID {
					s.World.Failf("it shows the other cluster")
				}
			}
			s.promote()
			s.mustShow(0)
		})
	}
}

func TestAPromotionThatAnOverrideMeetsKeepsAWholeBackupOrSaysSo(t *testing.T) {
	t.Parallel()
	for _, stage := range []cluster.StandbyStage{cluster.CatchingUp, cluster.Retreating, cluster.Releasing} {
		following(t, 3, (*storeHistory).addTwice, func(s *secondSite) {
			s.leaveAnHeirThatMissed(func() {
				s.playBack()
				s.awaitNewest()
				s.holdPromotionAt(stage, s.InService()...)
			})
			s.join()
			s.Await(recoveryLimit, func() error {
				if sb := s.topology().Standby; sb != nil && (sb.Stage != cluster.Following || sb.Shown.Backup == "") {
					return errors.New("the promotion has neither ended nor been called off")
				}
				return nil
			})
			if stage != cluster.Releasing {
				s.mustShow(s.stored)
			} else if left := s.topology().LeftBehind; !strings.Contains(left, "override") {
				s.World.Failf("the promotion has left behind %q", left)
			}
		})
	}
}

// holdPromotionAt begins a promotion that some nodes do not take further until they restart.
func (s *secondSite) holdPromotionAt(stage cluster.StandbyStage, idle ...*sim.Machine) {
	for _, m := range idle {
		service := s.nodes[m.Process].Backups
		service.Runtime = unwatchful{service.Runtime}
	}
	s.Sleep(time.Second)
	s.surely(func(ctx context.Context, n *node.Node) error {
		return n.Control.Edit(ctx, func(t *cluster.Topology) error {
			t.Standby.Stage = stage
			return nil
		})
	})
	s.Sleep(time.Second)
}
