package home_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
)

const year = 365 * 24 * time.Hour

func TestALoneClockThatJumpsAheadExpiresNothing(t *testing.T) {
	onOneNode(t, func(r *rig) {
		ago := func(d time.Duration) line { return line{"a", 1, r.now() - int64(d)} }
		r.keepOnly(time.Hour)
		r.store(ago(0), ago(30*time.Minute), ago(55*time.Minute))
		r.process.Sleep(time.Second)
		r.process.Skew = year
		r.process.Sleep(10 * time.Minute)
		r.require(r.pointsLeft() == 2, "%d points are left after 10 minutes, want all but the one whose hour is over", r.pointsLeft())

		longer := admin.RetentionChange{RetentionRule: admin.RetentionRule{Keep: 2 * time.Hour}}
		_, err := r.ChangeRetention(context.Background(), longer)
		r.require(err == nil && r.pointsLeft() == 2, "a longer rule left %d points: %v", r.pointsLeft(), err)

		r.process.Skew = 0
		r.process.Sleep(100 * time.Minute)
		r.require(r.pointsLeft() == 1, "%d points are left, want only the one that is under two hours old", r.pointsLeft())
	})
}

// Nothing tells this from a clock that was right, far behind, and right again, so that one is not followed either.
func TestALoneClockThatWasAheadBeforeIsNotFollowedAgain(t *testing.T) {
	for _, ahead := range []time.Duration{year, 30 * time.Minute} {
		onOneNode(t, func(r *rig) {
			r.process.Skew = ahead
			r.keepOnly(time.Hour)
			r.process.Sleep(2 * time.Minute)
			r.process.Skew = 0
			if ahead > time.Hour { // or the present has not expired
				r.resetCutoffs()
			}
			r.process.Sleep(3 * time.Minute)
			r.store(line{"a", 1, r.now()})
			r.process.Skew = ahead
			r.process.Sleep(50 * time.Minute)
			r.require(r.pointsLeft() == 1, "%v ahead: the point has gone before its hour", ahead)
			r.process.Sleep(12 * time.Minute)
			r.require(r.pointsLeft() == 0, "%v ahead: the point has outlived its hour", ahead)
		})
	}
}

func TestALongRuleDoesNotKeepALoneClockAhead(t *testing.T) {
	onOneNode(t, func(r *rig) {
		r.process.Skew = year
		r.must(r.Control.Edit(context.Background(), func(t *cluster.Topology) error {
			t.Retention = []cluster.RetentionRule{{KeepNanos: int64(time.Hour)}, {Selector: "energy", KeepNanos: int64(5 * year)}}
			return nil
		}))
		r.process.Sleep(2 * time.Minute)
		r.process.Skew = 0
		r.resetCutoffs()
		r.process.Sleep(3 * time.Minute)
		r.store(line{"a", 1, r.now()})
		r.process.Skew = year
		r.process.Sleep(10 * time.Minute)
		r.require(r.pointsLeft() == 1, "the point has gone before its hour")
	})
}

func TestALoneClockThatWasALittleAheadIsNotFollowedAgain(t *testing.T) {
	onOneNode(t, func(r *rig) {
		r.process.Skew = 25 * time.Minute
		r.keepOnly(time.Hour)
		r.process.Sleep(2 * time.Minute)
		r.process.Skew = 0
		r.process.Sleep(3 * time.Minute)
		r.store(line{"a", 1, r.now()})
		r.process.Skew = year
		r.process.Sleep(58 * time.Minute)
		r.require(r.pointsLeft() == 1, "the point has gone before its hour")
	})
}

// The node may yet come to follow the jump.
func TestAPreviewCountsByALoneClockThatHasJumped(t *testing.T) {
	onOneNode(t, func(r *rig) {
		r.keepOnly(10 * year)
		r.store(line{"a", 1, r.now()})
		r.process.Sleep(2 * time.Minute)
		r.process.Skew = year
		loss, err := r.PreviewRetention(context.Background(), admin.RetentionChange{RetentionRule: admin.RetentionRule{Keep: time.Hour}})
		r.require(err == nil && loss.Points == 1, "the preview counts %d points: %v", loss.Points, err)
	})
}

func (r *rig) resetCutoffs() {
	_, err := r.ChangeRetention(context.Background(), admin.RetentionChange{Reset: true})
	r.must(err)
}

func (r *rig) requireHeldBack(l line, when string) {
	_, err := r.write(l)
	r.require(cluster.Is(err, cluster.Overloaded) && strings.Contains(err.Error(), "--reset"), "%s, the write got %v", when, err)
	r.require(r.pointsLeft() == 0, "%s, an expired time was written again", when)
}

func TestAnExpiredTimeStaysRefusedWhenClocksStepBack(t *testing.T) {
	for _, back := range []time.Duration{20 * time.Minute, 40 * time.Minute, 24 * time.Hour, 50 * year} {
		onOneNode(t, func(r *rig) {
			r.keepOnly(time.Hour)
			old := line{"a", 1, r.now() - int64(58*time.Minute)}
			r.store(old, line{"b", 1, r.now() - int64(2*time.Hour)}) // too old by the clock too, which is no error
			r.process.Sleep(4 * time.Minute)
			r.require(r.pointsLeft() == 0, "the point has not expired")
			r.process.Skew = -back
			r.requireHeldBack(old, "just after the step")
			r.process.Sleep(5 * time.Minute)
			r.requireHeldBack(old, "after some rounds of expiry")
			r.requireHeldBack(line{"c", 1, old.t}, "in a series that may have left the index")
			_, err := r.ChangeRetention(context.Background(), admin.RetentionChange{RetentionRule: admin.RetentionRule{Selector: "f0", Keep: time.Hour}})
			r.must(err)
			r.requireHeldBack(old, "under a new rule")
		})
	}
}

// The node sees what it does above, a day later, but here its clock is right after the step.
func TestAForecastThatAFastClockExpiredCanBeSentAgainAfterAReset(t *testing.T) {
	onOneNode(t, func(r *rig) {
		forecast := line{"a", 1, r.now() + int64(23*time.Hour+2*time.Minute)}
		r.process.Skew = 24 * time.Hour
		r.keepOnly(time.Hour)
		r.store(forecast)
		r.process.Sleep(4 * time.Minute)
		r.require(r.pointsLeft() == 0, "the point has not expired")
		r.process.Skew = 0
		r.process.Sleep(2 * time.Minute)
		r.requireHeldBack(forecast, "before the reset")
		r.resetCutoffs()
		r.store(forecast)
		r.require(r.pointsLeft() == 1, "a point within retention was refused")
	})
}

func TestALivePointIsNotDroppedAfterAFastClock(t *testing.T) {
	onOneNode(t, func(r *rig) {
		r.process.Skew = year
		r.keepOnly(time.Hour)
		r.process.Sleep(2 * time.Minute)
		r.process.Skew = 0
		r.requireHeldBack(line{"a", 1, r.now()}, "just after the step")
		r.resetCutoffs()
		r.store(line{"a", 1, r.now()})
		r.require(r.pointsLeft() == 1, "the point is not stored")
	})
}

func TestPostsThatShareACallAreNotDroppedAfterAFastClock(t *testing.T) {
	onOneNode(t, func(r *rig) {
		r.process.Skew = year
		r.keepOnly(time.Hour)
		r.process.Sleep(2 * time.Minute)
		r.process.Skew = 0
		r.must(sched.Each(r.process, 20, 20, func(i int) error {
			r.requireHeldBack(line{fmt.Sprint(i), 1, r.now() - int64(time.Second)}, "beside other posts")
			return nil
		}))
	})
}

func TestAResetCountsAndEndsALoneNodesLag(t *testing.T) {
	onOneNode(t, func(r *rig) {
		r.keepOnly(time.Hour)
		r.store(line{"a", 1, r.now()}, line{"a", 1, r.now() + int64(year)})
		r.process.Sleep(2 * time.Minute)
		r.process.Skew = year
		r.process.Sleep(2 * time.Minute)
		loss, err := r.PreviewRetention(context.Background(), admin.RetentionChange{Reset: true})
		r.require(err == nil && loss.Points == 1 && r.pointsLeft() == 2, "it counts %d of %d points: %v", loss.Points, r.pointsLeft(), err)
		r.resetCutoffs()
		r.require(r.pointsLeft() == 1, "%d points are left", r.pointsLeft())
	})
}

func TestALoneNodeDoesNotCreepTowardsAClockThatJumped(t *testing.T) {
	onOneNode(t, func(r *rig) {
		r.keepOnly(10 * time.Minute)
		r.process.Sleep(time.Minute)
		r.process.Skew = year
		r.process.Sleep(3 * time.Hour)
		r.store(line{"a", 1, r.now() - int64(year)})
		r.process.Sleep(9*time.Minute + 30*time.Second)
		r.require(r.pointsLeft() == 1, "the point has gone before its time")
	})
}

func TestALoneNodeExpiresOnTimeAfterItsClockDipped(t *testing.T) {
	var broken error
	onOneNode(t, func(r *rig) {
		r.keepOnly(time.Hour)
		r.process.Sleep(2 * time.Minute)
		r.process.Skew = -20 * time.Minute
		r.process.Sleep(2 * time.Minute)
		r.process.Skew = 0
		r.store(line{"a", 1, r.now()})
		r.process.Sleep(63 * time.Minute)
		if r.pointsLeft() > 0 {
			broken = errors.New("the point has outlived its hour")
		}
		r.process.Sleep(20 * time.Minute)
		r.require(r.pointsLeft() == 0, "the point has outlived its hour by more than the dip")
	})
	knownbug.Expect(t, "lone_expiry_late_after_outage", broken, `the point has outlived its hour`)
}

func TestALargeWriteIsNotDroppedAfterAFastClock(t *testing.T) {
	onOneNode(t, func(r *rig) {
		r.process.Skew = year
		r.keepOnly(time.Hour)
		r.process.Sleep(2 * time.Minute)
		r.process.Skew = 0
		err := r.noise(r.now(), 40_000) // which would go straight into a file
		r.require(cluster.Is(err, cluster.Overloaded), "the write got %v", err)
		_, err = r.write(line{"a", 1, r.now()}, line{"a", 1, r.now() - int64(year)}, line{"b", 1, r.now() - int64(year)})
		r.require(cluster.Is(err, cluster.Overloaded), "beside points that are too old, a live one got %v", err)
		r.resetCutoffs()
		r.must(r.noise(r.now(), 40_000))
		r.require(r.pointsLeft() == 40_000, "%d points are stored", r.pointsLeft())
	})
}
