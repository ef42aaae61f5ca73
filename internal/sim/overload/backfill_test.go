package overload

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/sim"
)

// secondsOf has a line of ten fields for each of some seconds.
func secondsOf(device int, from time.Time, seconds int) request {
	var body strings.Builder
	for k := range seconds {
		fmt.Fprintf(&body, "m,id=%d a=1,b=2,c=3,d=4,e=5,f=6,g=7,h=8,i=9,j=%d %d\n", device, k, from.Add(time.Duration(k)*time.Second).UnixNano())
	}
	return request{"fleet", "/api/v2/write", body.String()}
}

func TestOnlyABackfillGivesWayToQueriesThatQueue(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateOn(seed, 3, 6, func(r *rig) {
			r.gateways = r.gateways[:1]
			p := r.gateways[0].Process
			write := func(device int, age time.Duration, lines int) time.Duration {
				o := r.do(secondsOf(device, p.Wall().Add(-age), lines))
				if o.status >= 300 {
					r.World.Failf("%d %s", o.status, o.text)
				}
				return o.took
			}
			idle := write(1, time.Hour, 200)
			for range 3 {
				p.Go(func() {
					for {
						turn, err := r.running[p].Turns.Take(context.Background(), admission.Flow{Client: "dashboard"}, p.Now())
						r.Must(err)
						p.Sleep(30 * time.Millisecond)
						turn.Leave()
					}
				})
			}
			r.Sleep(100 * time.Millisecond)
			const prompt = 300 * time.Millisecond
			behind, stray, old := write(2, 5*time.Minute, 200), write(3, time.Hour, 1), write(4, time.Hour, 200)
			if max(idle, behind, stray) > prompt || old < 3*prompt || old > time.Second+prompt {
				r.World.Failf("a backfill took %v, and %v beside queries; a post that is behind took %v, and one old line %v", idle, old, behind, stray)
			}
		})
	})
}

func TestLatePointsSealOnlyTheirDevices(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateOn(seed, 3, 1, func(r *rig) {
			const devices, fields, late = 20, 10, 1000
			now := r.Machines[0].Process.Wall()
			for device := range devices {
				r.must(secondsOf(device, now.Add(-2*time.Hour), 1))
				r.must(secondsOf(device, now.Add(-time.Minute), 1))
			}
			r.must(request{"operator", "/api/v1/admin/seal", ""})
			for device := range devices {
				r.must(secondsOf(device, now, 1))
			}
			r.must(secondsOf(7, now.Add(-time.Hour), late))
			r.Await(15*time.Second, func() error {
				for _, m := range r.Machines {
					if got := r.running[m.Process].Home.LocalStats(0).HeadPoints; got != (devices-1)*fields {
						return fmt.Errorf("node %d has %d unsealed points", m.ID, got)
					}
				}
				return nil
			})
		})
	})
}
