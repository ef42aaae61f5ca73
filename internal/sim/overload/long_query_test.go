package overload

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/sim"
)

// One device's points lie on three nodes, so the price is within what the whole cluster could do in the time.
func TestAQueryThatIsOnlySlowIsNotUnavailable(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulate(seed, func(r *rig) {
			for part := range 20 {
				var body strings.Builder
				for i := range 20_000 {
					fmt.Fprintf(&body, "m a=%d %d\n", i%7, part*20_000+i)
				}
				r.must(request{path: "/write", body: body.String()})
			}
			r.must(request{path: "/api/v1/admin/seal"})
			ask := func(timeout time.Duration) outcome {
				r.Sleep(time.Second)
				return r.do(request{"analyst", "/api/v1/aggregate", fmt.Sprintf(`{"series":["a"],"every":1,"functions":["max"],"timeout":"%v"}`, timeout)})
			}
			whole := ask(time.Second)
			if whole.status != 200 {
				r.World.Failf("with time enough: %d %s", whole.status, whole.text)
			}
			if o := ask(whole.took / 3); o.status != 422 || !strings.Contains(o.text, "did not finish within its timeout") {
				r.World.Failf("with a third of the %v that it takes: %d %s", whole.took, o.status, o.text)
			}
		})
	})
}
