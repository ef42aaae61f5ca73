package home_test

import (
	"context"
	"fmt"
	"testing"
	"time"
)

// ownHistory returns weekly lines of a device that reads at times of its own.
func (r *rig) ownHistory(device, weeks, fields int) []line {
	lines := r.weeks(fmt.Sprint("own", device), 0, weeks)
	for i := range lines {
		lines[i].fields, lines[i].t = fields, lines[i].t+r.world.Rand.Int64N(int64(time.Hour))
	}
	return lines
}

func TestMergedHistoryOfDevicesWithTheirOwnTimesStaysInTheIndex(t *testing.T) {
	const devices, weeks, fields = 8, 120, 200
	for _, together := range []int{1, devices} {
		onOneNode(t, func(r *rig) {
			for d := 0; d < devices; {
				var lines []line
				for range together {
					lines, d = append(lines, r.ownHistory(d, weeks, fields)...), d+1
				}
				r.storeAtLast(lines...)
			}
			r.must(r.Leaders.Seal(context.Background()))
			r.process.Sleep(time.Hour)
			fullness := r.metric("shardline_index_fullness")
			r.require(fullness < 1, "the index is %.2f full", fullness)
			r.require(r.pointsLeft() == devices*weeks*fields, "%d points are stored", r.pointsLeft())
			r.store(r.newcomers(0, 200)...)
		})
	}
}
