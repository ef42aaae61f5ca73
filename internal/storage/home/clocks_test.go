package home_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/base/knownbug"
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
	onOneNode(t, func(r *rig) {
		r.process.Skew = year
		r.keepOnly(time.Hour)
		r.process.Sleep(2 * time.Minute)
		r.process.Skew = 0
		r.process.Sleep(3 * time.Minute)
		r.store(line{"a", 1, r.now()})
		r.process.Skew = year
		r.process.Sleep(10 * time.Minute)
		r.require(r.pointsLeft() == 1, "the point has gone before its hour")
		r.process.Sleep(52 * time.Minute)
		r.require(r.pointsLeft() == 0, "the point has outlived its hour")
	})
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

// expiredTimeIsTaken reports whether a time that has expired can be written again once the clock has gone back.
func expiredTimeIsTaken(t *testing.T, back time.Duration) (taken bool) {
	onOneNode(t, func(r *rig) {
		r.keepOnly(time.Hour)
		old := line{"a", 1, r.now() - int64(58*time.Minute)}
		r.store(old)
		r.process.Sleep(4 * time.Minute)
		r.require(r.pointsLeft() == 0, "the point has not expired")
		r.process.Skew = -back
		r.process.Sleep(2 * time.Minute)
		r.store(old)
		taken = r.pointsLeft() > 0
	})
	return taken
}

func TestAnExpiredTimeStaysRefusedWhenClocksStepBack(t *testing.T) {
	for _, back := range []time.Duration{20 * time.Minute, 50 * year} {
		if expiredTimeIsTaken(t, back) {
			t.Errorf("it was written again after a step of %v", back)
		}
	}
}

func TestAnExpiredTimeStaysRefusedWhenClocksGoFarBack(t *testing.T) {
	for _, back := range []time.Duration{40 * time.Minute, 24 * time.Hour} { // the time is then behind the clock, or ahead
		var broken error
		if expiredTimeIsTaken(t, back) {
			broken = fmt.Errorf("it was written again after a step of %v", back)
		}
		knownbug.Expect(t, "k36_expired_time_written_again", broken)
	}
}

// The node sees what it does in expiredTimeIsTaken, a day later, but here its clock is right after the step.
func TestAForecastThatAFastClockExpiredCanBeSentAgain(t *testing.T) {
	onOneNode(t, func(r *rig) {
		forecast := line{"a", 1, r.now() + int64(23*time.Hour+2*time.Minute)}
		r.process.Skew = 24 * time.Hour
		r.keepOnly(time.Hour)
		r.store(forecast)
		r.process.Sleep(4 * time.Minute)
		r.require(r.pointsLeft() == 0, "the point has not expired")
		r.process.Skew = 0
		r.process.Sleep(2 * time.Minute)
		r.store(forecast)
		r.require(r.pointsLeft() == 1, "a point within retention was refused")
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
	})
	knownbug.Expect(t, "lone_expiry_late_after_outage", broken)
}
