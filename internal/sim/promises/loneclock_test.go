package promises

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/sim"
)

func (r *rig) restartWithSkew(skew time.Duration) {
	m := r.Machines[0]
	putBack(m, m.Disk)
	m.Process.Skew = skew
	r.Await(recoveryLimit, r.ready)
	r.Sleep(2 * time.Minute)
}

// restartAlone starts a cluster's only node again, with its clock off until it is set, and returns the points that are left.
func restartAlone(t *testing.T, skew time.Duration, then func(*rig)) (left int64) {
	result := simulate(1, []int{1}, func(r *rig) {
		m := r.Machines[0]
		r.Must(r.changeRules(m, keepFor(agedDays, "")))
		r.writeAged()
		r.restartWithSkew(skew)
		m.Process.Skew = 0
		then(r)
		left = r.countVia(m)
	})
	if result.Err != nil {
		t.Fatal(result.Err)
	}
	return left
}

func TestALoneNodeThatStartsBeforeItsClockIsSetGoesOnExpiring(t *testing.T) {
	left := restartAlone(t, -50*365*24*time.Hour, func(r *rig) { r.Must(r.changeRules(r.Machines[0], keepFor(1, ""))) })
	if left != agedSeries {
		t.Errorf("%d points are left, want one of each series", left)
	}
}

func TestALoneNodeThatStartsWithItsClockAheadExpiresNothing(t *testing.T) {
	for _, skew := range []time.Duration{14 * time.Hour, 365 * 24 * time.Hour} {
		left := restartAlone(t, skew, func(r *rig) {
			for range 10 {
				r.restartWithSkew(skew)
			}
		})
		if left != agedSeries*agedDays {
			t.Errorf("%v ahead, %d live points of %d are left", skew, left, agedSeries*agedDays)
		}
	}
}

// To the node, a clock that stays ahead is a time of that length in which its machine was off.
func TestALoneNodeExpiresOnTimeAfterALongOutage(t *testing.T) {
	const outage, due = 48 * time.Hour, agedSeries * (agedDays - 2)
	var broken error
	left := restartAlone(t, 0, func(r *rig) {
		m := r.Machines[0]
		r.restartWithSkew(outage)
		if left := r.countVia(m); left > due {
			broken = fmt.Errorf("%d points are left, want %d", left, due)
		}
		r.Must(r.changeRules(m, admin.RetentionChange{Delete: true}))
		r.Must(r.changeRules(m, keepFor(agedDays, "")))
	})
	if left != due {
		t.Errorf("once the rule is set again, %d points are left, want %d", left, due)
	}
	knownbug.Expect(t, "lone_expiry_late_after_outage", broken)
}

// The heir is each group's only voter. In half of the runs it began alone, with a clock that was wrong then too.
func TestAnHeirWithAFastClockExpiresNothing(t *testing.T) {
	const year = 365 * 24 * time.Hour
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return simulate(seed, []int{1 + 2*int(seed%2)}, func(r *rig) {
			heir := r.Machines[0]
			if len(r.Machines) == 1 {
				heir.Process.Skew = year
				r.Must(r.changeRules(heir, keepFor(agedDays, "")))
				r.Must(r.changeRules(heir, admin.RetentionChange{Delete: true}))
				heir.Process.Skew = 0
				r.join()
				r.join()
				r.Await(recoveryLimit, r.settled)
			}
			r.Must(r.changeRules(heir, keepFor(agedDays, "")))
			r.writeAged()
			heir.Process.Skew = year
			r.Sleep(2 * time.Minute)
			r.Machines[1].Retire()
			r.Machines[2].Retire()
			r.Sleep(3 * time.Second)
			_, err := r.override(heir, r.Machines[1:]...)
			r.Must(err)
			r.Sleep(3 * time.Minute)
			r.requirePoints(agedSeries*agedDays, "after the override")
		})
	})
}
