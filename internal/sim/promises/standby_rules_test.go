package promises

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
)

func TestAnHeirThatMissedThePromotionRevivesNoRule(t *testing.T) {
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
