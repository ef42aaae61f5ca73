package home_test

import (
	"context"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/home"
)

func (r *rig) keep(d time.Duration) {
	r.must(r.Control.Edit(context.Background(), func(t *cluster.Topology) error {
		t.Retention = []cluster.RetentionRule{{KeepNanos: int64(d)}}
		return nil
	}))
}

// newcomers returns a line each of so many devices that are numbered from first on.
func (r *rig) newcomers(first, count int) (lines []line) {
	for i := range count {
		lines = append(lines, line{fmt.Sprint("pod-", first+i), 1, r.now()})
	}
	return lines
}

// fill adds devices until some are refused.
func (r *rig) fill() {
	for first := 0; ; first += 100 {
		noRoom, err := r.write(r.newcomers(first, 100)...)
		r.must(err)
		if noRoom == 100 {
			return
		}
	}
}

func TestEndlessChurnIsNeverRefused(t *testing.T) {
	onOneNode(t, func(r *rig) {
		r.keep(5 * time.Second)
		for minute := range 120 { // four times what the index holds
			r.store(r.newcomers(100*minute, 100)...)
			r.process.Sleep(time.Minute)
		}
		r.process.Sleep(15 * time.Minute)
		r.require(r.metric("shardline_series")+r.metric("shardline_index_fullness") == 0, "%v series are left", r.metric("shardline_series"))
	})
}

func TestTheLostSpansOfChurnHoldUpNoBackfill(t *testing.T) {
	onTunedNode(t, home.Tuning{SealPoints: 1000}, func(r *rig) {
		r.keep(5 * time.Second)
		for minute := range 160 {
			r.store(r.newcomers(100*minute, 100)...)
			r.process.Sleep(time.Minute)
		}
		r.process.Sleep(15 * time.Minute)
		r.keep(time.Hour)
		for range 30 {
			r.process.Sleep(100 * time.Millisecond)
			r.store(r.newcomers(-1000, 1000)...)
		}
		r.require(r.metric("shardline_head_points") <= 3000, "%v points wait for a seal", r.metric("shardline_head_points"))
	})
}

func TestAFullIndexGoesOnWithKnownSeries(t *testing.T) {
	onOneNode(t, func(r *rig) {
		r.fill()
		r.process.Sleep(time.Second)
		noRoom, err := r.write(line{"pod-0", 1, r.now()}, line{"new", 3, r.now()}, line{"pod-1", 1, r.now() - int64(time.Hour)})
		r.require(noRoom == 3 && err == nil, "%d points found no room, want 3: %v", noRoom, err)
	})
}

func TestAnIndexFullOfExpiredSeriesAsksToTryAgain(t *testing.T) {
	onOneNode(t, func(r *rig) {
		r.fill()
		r.keep(5 * time.Second)
		r.process.Sleep(10 * time.Second)
		_, err := r.write(line{"new", 1, r.now()})
		r.require(cluster.Is(err, cluster.Overloaded), "got %v, want to be told to try again", err)
		r.process.Sleep(90 * time.Second)
		r.store(line{"new", 1, r.now()})
	})
}

func TestEndlessFieldsLeaveRoomForOtherDevices(t *testing.T) {
	onOneNode(t, func(r *rig) {
		for round, refusals := 0, 0; refusals < 50; round++ {
			noRoom, err := r.write(line{"broken", 20 * (round + 1), r.now()}, line{"healthy", 1, r.now()})
			r.must(err)
			refusals += min(noRoom, 1)
		}
		r.must(r.Leaders.Seal(context.Background()))
		fullness := r.metric("shardline_index_fullness")
		r.require(fullness > 0.25 && fullness < 0.65, "the index is %.2f full, want about half", fullness)
		r.store(r.newcomers(0, 300)...)
		r.store(line{"broken", 1, r.now()}, line{"healthy", 1, r.now() - 52*int64(week)})
	})
}

func TestAWildClockLeavesRoomForOtherDevices(t *testing.T) {
	onOneNode(t, func(r *rig) {
		for range 3000 {
			r.store(line{"broken", 60, r.now() + 4*int64(week) + r.world.Rand.Int64N(math.MaxInt64/2)}, line{"healthy", 1, r.now()})
		}
		r.must(r.Leaders.Seal(context.Background()))
		fullness := r.metric("shardline_index_fullness")
		r.require(fullness < 0.05, "the index is %.2f full", fullness)
		r.store(r.newcomers(0, 2000)...)
		r.store(line{"broken", 1, r.now()}, line{"healthy", 1, r.now() - 52*int64(week)})
	})
}

func TestAPointAheadMakesNoLivePointLate(t *testing.T) {
	for _, ahead := range []time.Duration{3 * time.Hour, 3650 * week} {
		onOneNode(t, func(r *rig) {
			for range 12 { // enough layers for a merge
				r.store(line{"T1", 60, r.now()}, line{"T1", 60, r.now() + int64(ahead)})
				r.must(r.Leaders.Seal(context.Background()))
				r.process.Sleep(time.Second)
			}
			r.process.Sleep(10 * time.Second)
			seals, merges := r.metric("seal"), r.metric("compact")
			r.require(merges > 0, "nothing was merged")
			for range 600 {
				r.store(line{"T1", 60, r.now()})
				r.process.Sleep(100 * time.Millisecond)
			}
			r.require(r.metric("seal") == seals && r.metric("compact") == merges, "a point %v ahead led to %v more seals and %v more merges",
				ahead, r.metric("seal")-seals, r.metric("compact")-merges)
		})
	}
}
