package promises

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/knownbug"
)

// restartAlone starts a cluster's only node again, with its clock off until it is set, and returns the points that are left.
func restartAlone(t *testing.T, skew time.Duration, then func(*rig)) (left int64) {
	result := simulate(1, []int{1}, func(r *rig) {
		m := r.Machines[0]
		r.Must(r.changeRules(m, keepFor(agedDays, "")))
		r.writeAged()
		m.Kill()
		m.Start()
		m.Process.Skew = skew
		r.Await(recoveryLimit, r.ready)
		r.Sleep(2 * time.Minute)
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
	var broken error
	if left := restartAlone(t, 365*24*time.Hour, func(*rig) {}); left < agedSeries*agedDays {
		broken = fmt.Errorf("%d live points of %d are left", left, agedSeries*agedDays)
	}
	knownbug.Expect(t, "k7_lone_clock_jumps", broken)
}
