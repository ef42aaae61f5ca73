package promises

import (
	"context"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node"
)

func TestAFirstOrderThatAPromotionHasOvertakenIsRefused(t *testing.T) {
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
