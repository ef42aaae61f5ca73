package promises

import (
	"fmt"
	"slices"
	"testing"
	"time"

	door "github.com/shardline/shardline/internal/gateway/write"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
)

// The gateway is away during the erasures, and all machines then reboot. The post waits for longer than the erasures' logged age.
func TestAPostIsStoredIfNobodyKnowsWhetherAnErasureCameFirst(t *testing.T) {
	t.Parallel()
	placed(t, 3, shape{nodes: 5, groups: 5}, func(r *rig) {
		r.boot = "first"
		gateway := r.Machines[0]
		gateway.Kill()
		r.eraseFields(r.Machines[1])
		r.Sleep(3 * time.Second)
		for _, m := range r.Machines[1:] {
			m.Kill()
		}
		r.boot = "second"
		gateway.Start()
		arrived := gateway.Process.Now()
		r.Sleep(time.Minute)
		for _, m := range r.Machines[1:] {
			m.Start()
		}
		r.Await(recoveryLimit, r.ready)
		r.postLeft(gateway, arrived, "wind", 5, true)
	})
}

// The gateway is cut off during the erasures, and its answers then take longer than has passed since them.
func TestACorrectionIsStoredOverSlowLinks(t *testing.T) {
	t.Parallel()
	placed(t, 3, shape{nodes: 5, groups: 1}, func(r *rig) {
		gateway := r.Machines[4]
		gateway.Isolate()
		before := gateway.Process.Now()
		r.Sleep(time.Second)
		r.eraseFields(r.Machines[1])
		after := gateway.Process.Now()
		r.Network.Heal()
		r.Network.MinDelay, r.Network.MaxDelay = 90*time.Millisecond, 100*time.Millisecond
		r.Await(recoveryLimit, r.ready)
		r.postLeft(gateway, after, "power", 6, true)
		r.postLeft(gateway, before, "power", 5, false)
	})
}

// plainDelete is what a model remembers of a delete of one device's wind.
type plainDelete struct {
	device, first, end int // in seconds of history
	began              time.Duration
	boot               string
}

// Posts arrive between deletes, moves, restarts and reboots, at a gateway that may have restarted. They go on at the end.
func TestAPostIsDroppedOnlyForALaterDeleteThatNamesIt(t *testing.T) {
	t.Parallel()
	const devices, seconds, steps = 3, 12, 16
	placed(t, 6, shape{nodes: 3, groups: 2}, func(r *rig) {
		rng, gateway := r.World.Rand, r.Machines[0]
		var (
			deletes  []plainDelete
			arrivals []time.Duration
		)
		r.boot = "first"
		for step := range steps {
			arrivals = append(arrivals, r.World.Now())
			switch event := rng.IntN(10); {
			case event < 6:
				d := plainDelete{device: firstLeftDevice + rng.IntN(devices), first: rng.IntN(seconds), began: r.World.Now(), boot: r.boot}
				d.end = d.first + 1 + rng.IntN(seconds)
				wind := []series.Series{{Name: "wind", Device: device(d.device)}}
				_, err := r.deleteVia(r.Any(), chart.Deletion{Exact: wind, Start: secondOfHistory(d.first), End: secondOfHistory(d.end)})
				r.Must(err)
				deletes = append(deletes, d)
			case event < 7:
				r.moveAllTo(cluster.GroupID(rng.IntN(2)))
			default:
				if r.writeFor(2 * time.Second); event == 9 {
					r.boot = fmt.Sprint(step)
				}
				for _, m := range r.Machines {
					putBack(m, m.Disk)
				}
				r.Await(recoveryLimit, r.ready)
			}
		}
		for post := range devices * seconds {
			of, second, arrived := firstLeftDevice+post/seconds, post%seconds, arrivals[rng.IntN(steps)]
			names := func(d plainDelete) bool {
				return d.device == of && d.first <= second && second < d.end && d.began >= arrived
			}
			known := slices.ContainsFunc(deletes, func(d plainDelete) bool { return names(d) && d.boot == r.boot })
			err := r.tryLeft(gateway, gateway.Process.Now()-(r.World.Now()-arrived), of, "wind", second)
			if known && !door.IsOvertaken(err) || !known && err != nil {
				r.World.Failf("second %d of device %d, from %v, got %v after %+v", second, of, arrived, err, deletes)
			}
		}
	})
}
