package overload

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestAFleetThatAPausePutBehindIsNotRefused(t *testing.T) { catchUpAfterPause(t, 0) }

// The dashboards have a backlog too, and make every message late. Fewer writes would not be any quicker.
func TestAFleetCatchesUpOnNodesThatOthersKeepBusy(t *testing.T) {
	catchUpAfterPause(t, 45*time.Millisecond)
}

// Every write takes longer than a standing line wants, and a short flood has made the line stand.
func TestAFloodLeavesTheUsualWritesTheirRate(t *testing.T) {
	onSeeds(t, 3, 3, func(r *rig) error {
		next := agentWrites(1000)
		r.gateways = r.gateways[:1]
		r.Must(r.send(20*time.Second, 12, next).failures())
		r.Network.MinDelay, r.Network.MaxDelay = 70*time.Millisecond, 71*time.Millisecond
		r.World.Main().Go(func() { r.send(2*time.Second, 200, next) })
		settled := r.World.Now() + 10*time.Second
		return r.send(15*time.Second, 12, next).wantNone("failed long after the flood", func(o outcome) bool { return o.failed() && o.over > settled })
	})
}

// catchUpAfterPause has each device keep one post under way, and send those that it owes in turn. They use about half of
// the cluster. After the pause, messages take so much longer.
func catchUpAfterPause(t *testing.T, delay time.Duration) {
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
		r.Network.MinDelay, r.Network.MaxDelay = r.Network.MinDelay+delay, r.Network.MaxDelay+delay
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
