package home_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
)

// The Go client repeats a write for half a minute.
func TestHistoryThatFitsIsTakenWithinAMinute(t *testing.T) {
	const weeks = 520
	var broken error
	onOneNode(t, func(r *rig) {
		r.store(r.wideNewcomers(0, 50)...)
		for device := 0; device < 20 && broken == nil; device++ {
			lines, began := r.ownHistory(device, weeks, 15), r.process.Now()
			noRoom, err := r.write(lines...)
			for ; cluster.Is(err, cluster.Overloaded); noRoom, err = r.write(lines...) {
				r.process.Sleep(time.Second)
			}
			r.must(err)
			if took := r.process.Now() - began; noRoom == 0 && took > time.Minute {
				broken = fmt.Errorf("device %d got 503 for %v", device, took)
			}
		}
	})
	knownbug.Expect(t, "history_waits_at_full_index", broken)
}

// Each field gets a late point at a time of its own, in each window that it has.
func TestLatePointsOfOneDeviceLeaveRoomForOthers(t *testing.T) {
	const weeks, fields = 400, 500
	var broken error
	onOneNode(t, func(r *rig) {
		lines := r.history(weeks, fields)
		r.storeAndSeal(lines...)
		var b batch.Builder
		for field := range fields {
			times := make([]int64, weeks)
			for i, l := range lines {
				times[i] = l.t/int64(week)*int64(week) + r.world.Rand.Int64N(int64(week))
			}
			b.AddColumn(series.NewDevice(map[string]string{"id": "T1"}), fmt.Sprint("f", field), times, make([]float64, weeks), 1)
		}
		_, err := r.Writer.Write(context.Background(), b.Split(1))
		r.must(err)
		r.must(r.Leaders.Seal(context.Background()))
		r.process.Sleep(time.Hour)
		if fullness := r.metric("shardline_index_fullness"); fullness > 1 {
			broken = fmt.Errorf("an hour later the index is %.2f full", fullness)
		}
	})
	knownbug.Expect(t, "late_points_widen_rows", broken)
}
