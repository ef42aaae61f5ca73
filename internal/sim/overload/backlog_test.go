package overload

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// Each device has one post under way, and sends those that it owes in turn. Together they use under half of the cluster.
func TestAFleetThatAPausePutBehindIsNotRefused(t *testing.T) {
	const fleet, fields, every, calm, pause, after = 200, 1000, 4 * time.Second, 12 * time.Second, 10 * time.Second, 20 * time.Second
	var row strings.Builder
	for f := range fields {
		fmt.Fprintf(&row, ",f%d=1", f)
	}
	onSeeds(t, 3, 3, func(r *rig) error {
		w, began := r.World, r.World.Now()
		var got outcomes
		var behindAt time.Duration
		r.gateways = r.gateways[:1]
		for _, c := range r.cores {
			c.Slowness = 50
		}
		for d := range fleet {
			w.Main().Go(func() {
				for due := began + w.Between(0, every); ; due += every {
					r.Sleep(max(0, due-w.Now()))
					for stored := false; !stored; {
						o := r.do(request{"agent", "/write", fmt.Sprintf("m,id=%d %s %d", d%devices, row.String()[1:], due)})
						got, stored = append(got, o), !o.failed()
					}
					if w.Now()-due > time.Second {
						behindAt = w.Now() - began - calm - pause
					}
				}
			})
		}
		r.Sleep(calm)
		for _, m := range r.Machines {
			m.Process.Pause()
		}
		r.Sleep(pause)
		for _, m := range r.Machines {
			m.Process.Resume()
		}
		r.Sleep(after + every)
		if t.Logf("the last late post came %v after the pause", behindAt); behindAt > after {
			return fmt.Errorf("posts were still late after %v", behindAt)
		}
		return got.wantNone("were refused as overloaded", outcome.overloaded)
	})
}
