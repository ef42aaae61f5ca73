package home_test

import (
	"context"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/gateway/write"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/storage/home"
)

func TestADeleteThatFailsPartWayKeepsOutNoPostOfAnotherDevice(t *testing.T) {
	onTunedNode(t, home.Tuning{DeleteSeries: 16}, func(r *rig) {
		for range 100 { // until the tombstones fill their memory
			var lines []line
			for device := range 500 {
				lines = append(lines, line{fmt.Sprint(device), 2, r.now()})
			}
			r.store(lines...)
			from := write.Sender{Arrived: r.process.Now(), Left: func() bool { return true }}
			r.process.Sleep(10 * time.Millisecond)
			if _, err := r.Leaders.Delete(context.Background(), &chart.Deletion{Selectors: []string{"f0", "f1"}, End: math.MaxInt64}, nil); err != nil {
				r.require(r.pointsLeft() > 0, "the delete erased all, and got %v", err)
				knownbug.Expect(t, "failed_erasure_drops_post", r.post(from, r.partOf(1)), `.*a delete overtook the write on its way to group 0, .*`)
				return
			}
		}
		r.require(false, "no delete failed")
	})
}
