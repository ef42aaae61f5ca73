package overload

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/sim"
)

// Every message comes late, as when nodes are busy with a crowd that joins. Fewer writes would not be any quicker.
func TestASlowClusterRefusesNoneOfItsUsualWrites(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulate(seed, func(r *rig) {
			sent := 0
			next := func() request {
				var body strings.Builder
				sent++
				for i := range 400 {
					fmt.Fprintf(&body, "m,id=%d a=1,b=2,c=3,d=4,e=5 %d\n", i%40, sent*1000+i)
				}
				return request{"agent", "/write", body.String()}
			}
			r.gateways = r.gateways[:1]
			r.offer(15*time.Second, &stream{rate: 20, next: next})
			r.Network.MinDelay, r.Network.MaxDelay = 100*time.Millisecond, 110*time.Millisecond
			during := &stream{rate: 20, next: next}
			r.offer(10*time.Second, during)
			if len(during.refused) > 0 || slowest(during.answered) < 800*time.Millisecond {
				r.World.Failf("%d were refused, and the slowest of %d took %v", len(during.refused), len(during.answered), slowest(during.answered))
			}
		})
	})
}
