package promises

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/storage/home"
)

func TestWindowsWithSteadyLateWritesAreOffloaded(t *testing.T) {
	t.Parallel()
	const window = 24 * time.Hour
	result := simulateShape(1, func(*sim.World) shape { return shape{nodes: 1, groups: 1, windows: 1, window: window} }, func(r *rig) {
		r.homeTuning = home.Tuning{}
		r.restartCold(r.Machines...)
		r.Await(recoveryLimit, r.ready)
		r.Must(r.changeOffload(r.Any(), offloadTo(coldStore)))
		for began := r.World.Now(); r.World.Now()-began < time.Hour; r.Sleep(time.Second) {
			var times []int64
			for i := range 10 {
				times = append(times, sim.Epoch.Add(time.Duration(i-30)*window+r.World.Now()).UnixNano())
			}
			r.Must(r.postTyped(series.Series{Name: "late", Device: device(firstLeftDevice)}, series.Float, times...))
		}
		if len(r.objects()) == 0 {
			r.World.Failf("nothing was offloaded in an hour")
		}
	})
	if result.Err != nil {
		t.Fatal(result.Err)
	}
}
