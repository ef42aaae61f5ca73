package promises

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/node"
)

func TestAnHeirThatMissedThePromotionRevivesNoRule(t *testing.T) {
	t.Parallel()
	withARule := func(h *storeHistory, r *rig) {
		r.enforce([]cluster.RetentionRule{{Selector: "power", KeepNanos: int64(time.Hour)}})
		h.addTwice(r)
	}
	following(t, 3, withARule, func(s *secondSite) {
		heir, lost := s.leastInControl()
		heir.Retire()
		s.promote()
		s.enforce(nil)
		for _, m := range lost {
			m.Retire()
		}
		heir.Reinstate()
		heir.Start()
		s.Await(recoveryLimit, func() error { _, err := s.override(heir, lost...); return err })
		s.join()
		s.promote()
		if got := s.topology(); len(got.Retention) > 0 || len(got.Suspended) != 1 {
			s.World.Failf("the rules %v are in force, and %v suspended", got.Retention, got.Suspended)
		}
	})
}

func TestTheSuspendedRulesOfAPromotedStandbyGiveWayToABackups(t *testing.T) {
	t.Parallel()
	long, short := []cluster.RetentionRule{{Selector: "power", KeepNanos: int64(9 * time.Hour)}}, []cluster.RetentionRule{{Selector: "power", KeepNanos: int64(time.Hour)}}
	suspendInTurn := func(h *storeHistory, r *rig) {
		for _, rules := range [][]cluster.RetentionRule{long, short} {
			r.surely(func(ctx context.Context, n *node.Node) error {
				return n.Control.Edit(ctx, func(t *cluster.Topology) error {
					t.Suspended = rules
					return nil
				})
			})
			h.addOne(r)
		}
	}
	following(t, 3, suspendInTurn, func(s *secondSite) {
		s.playBack()
		s.awaitNewest()
		s.promote()
		s.Sleep(time.Second)
		next := s.topology().Next()
		if s.Must(retention.Restore(next, s.past[0].made.ID, long)); !slices.Equal(next.Suspended, long) {
			s.World.Failf("the restored rules are %v", next.Suspended)
		}
	})
}
