package overload

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/sim"
)

// lineUp has each of a fleet's devices post at once, and send again exactly a second after each refusal. The disks are slow
// at first, so that the door narrows. It returns how many have still not got through a while after they are mended.
func (r *rig) lineUp(fleet int, while time.Duration) (left int) {
	syncs := func(each time.Duration) {
		for _, m := range r.Machines {
			m.Disk.MinSync, m.Disk.MaxSync = each, each+time.Millisecond
		}
	}
	r.gateways, left = r.gateways[:1], fleet
	syncs(600 * time.Millisecond)
	for d := range fleet {
		post := request{"agent", "/write", fmt.Sprintf("m,id=%d v=1 %d", d%devices, d)}
		var again func(outcome)
		again = func(o outcome) {
			if !o.failed() {
				left--
				return
			}
			r.World.Main().Go(func() {
				r.Sleep(time.Second)
				r.start(post, again)
			})
		}
		r.start(post, again)
	}
	r.Sleep(5 * time.Second)
	syncs(10 * time.Millisecond)
	r.Sleep(while)
	return left
}

func TestLinedUpDevicesCatchUp(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateOn(seed, 3, 3, func(r *rig) {
			if left := r.lineUp(2000, 4*time.Second); left > 0 {
				r.World.Failf("%d devices have not got through", left)
			}
		})
	})
}

// keepPosting returns an error if devices that start so far behind fall further behind. Their posts take half of the
// gateway's cores, and refusing each device once a second would take more than all. retry returns how long a refused one waits.
func (r *rig) keepPosting(behind time.Duration, retry func(outcome) time.Duration) error {
	const fleet, every, lasting = 1000, 4 * time.Second, 20 * time.Second
	w, stored := r.World, 0
	r.gateways, r.serving = r.gateways[:1], 4*time.Millisecond
	for d := range fleet {
		due := w.Now() - behind + w.Between(0, every)
		var postIn func(time.Duration)
		postIn = func(wait time.Duration) {
			w.Main().Go(func() {
				r.Sleep(max(0, wait))
				r.start(request{"agent", "/write", fmt.Sprintf("m,id=%d v=1 %d", d%devices, due+time.Hour)}, func(o outcome) {
					if o.failed() {
						postIn(retry(o))
						return
					}
					stored, due = stored+1, due+every
					postIn(due - w.Now())
				})
			})
		}
		postIn(due - w.Now())
	}
	r.Sleep(lasting)
	if due := int(fleet * lasting / every); stored < due*95/100 {
		return fmt.Errorf("%d posts were stored while %d fell due", stored, due)
	}
	return nil
}

func TestACrowdThatIgnoresRetryAfterCatchesUp(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateOn(seed, 3, 3, func(r *rig) {
			r.Must(r.keepPosting(5*time.Second, func(outcome) time.Duration { return time.Second }))
		})
	})
}

func TestACrowdThatObeysRetryAfterGetsThrough(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateOn(seed, 3, 3, func(r *rig) {
			r.Must(r.keepPosting(5*time.Second, func(o outcome) time.Duration { return o.retryAfter }))
		})
	})
}
