package promises

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/sim"
)

var firstDeviceRule = admin.RetentionRule{Selector: `{turbine="T0"}`, Keep: keep}

// watchClock sets lag to how far behind a clock was when it could give a log its time: before the rule held, or when it
// was set and had gone back far enough to take the cut-off along. Two minutes are within what awaitExpiry waits.
func (r *rig) watchClock(m *sim.Machine) {
	const firstSetYear = 2025
	p, spring := m.Process, m.Net.OnCall
	m.Net.OnCall = func(method string) {
		spring(method)
		if method != "home.Clock" || !r.ledger.expiring || p.Skew > -2*time.Minute {
			return
		}
		if !r.ruled || m.MaxSkew-p.Skew > keep/2 && p.Wall().Year() >= firstSetYear {
			r.lag = max(r.lag, -p.Skew)
		}
	}
}

// awaitExpiry waits for retention to catch up. A lone node that took its time from a clock that was behind sees what it
// would if that had been right, and the points were forecasts. It must keep them until the cut-offs are reset.
func (r *rig) awaitExpiry() {
	if len(r.InService()) == 1 && r.lag > 0 {
		r.Counts["late cut-offs reset"]++
		r.Await(recoveryLimit, func() error { return r.expired(r.lag) })
		r.resetCutoffs()
	}
	r.Await(recoveryLimit, func() error { return r.expired(0) })
	if r.ledger.mostAhead() > 0 { // times that such clocks have expired stay closed
		r.resetCutoffs()
	}
}

func (r *rig) resetCutoffs() {
	r.ledger.reopened = true
	r.Must(r.changeRules(r.InService()[0], admin.RetentionChange{Reset: true}))
}

// Few seeds of TestSimulation take this path of awaitExpiry.
func TestARuleThatBeganOnASlowLoneClockHoldsAfterAReset(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 3, func(seed uint64) sim.Result {
		return simulate(seed, []int{1}, func(r *rig) {
			m := r.Machines[0]
			r.writeFor(5 * time.Second)
			r.ledger.expiring = true
			m.Process.Skew = []time.Duration{-20 * time.Minute, -7000 * time.Hour, -82000 * time.Hour}[seed%3]
			r.Must(r.changeRules(m, admin.RetentionChange{RetentionRule: firstDeviceRule}))
			m.Process.Skew, r.ruled = 0, true
			r.awaitExpiry()
			r.requireService()
		})
	})
}

// afterOutage stops a lone node for two days, and returns the points that are left once it has run with its clock off by skew.
func afterOutage(t *testing.T, skew time.Duration, meanwhile func(*rig, *sim.Machine)) (left int64) {
	result := simulate(1, []int{1}, func(r *rig) {
		m := r.Machines[0]
		r.boot = "first"
		r.Must(r.changeRules(m, keepFor(agedDays, "")))
		r.writeAged()
		meanwhile(r, m)
		m.Kill()
		r.Sleep(48 * time.Hour)
		for range 3 {
			r.restartWithSkew(skew)
		}
		left = r.countVia(m)
	})
	if result.Err != nil {
		t.Fatal(result.Err)
	}
	return left
}

func TestALoneNodeExpiresOnTimeIfItsMachineStayedUp(t *testing.T) {
	t.Parallel()
	const due = agedSeries * (agedDays - 2)
	for _, skew := range []time.Duration{0, 14 * time.Hour, 365 * 24 * time.Hour} {
		if left := afterOutage(t, skew, func(*rig, *sim.Machine) {}); left != due {
			t.Errorf("with a clock %v ahead, %d points are left, want %d", skew, left, due)
		}
	}
}

// The uptime has grown by two days here too, but says nothing of the time that has passed.
func TestALoneNodeTakesNoTimeFromAnotherBoot(t *testing.T) {
	t.Parallel()
	left := afterOutage(t, 365*24*time.Hour, func(r *rig, m *sim.Machine) {
		m.Kill()
		r.boot = "second"
	})
	if left != agedSeries*agedDays {
		t.Errorf("%d points are left, want all %d", left, agedSeries*agedDays)
	}
}

// The note is from when the clock was ahead. The log went on without it, as under a release that keeps none.
func TestALoneNodeTakesNoTimeFromAnOutdatedNote(t *testing.T) {
	t.Parallel()
	const year = 365 * 24 * time.Hour
	for _, boot := range []string{"first", ""} {
		t.Run(fmt.Sprint("notes=", boot != ""), func(t *testing.T) {
			sim.Seeds(t, 1, func(seed uint64) sim.Result {
				return simulate(seed, []int{1}, func(r *rig) {
					m := r.Machines[0]
					r.boot, m.Process.Skew = "first", year
					r.Must(r.changeRules(m, keepFor(agedDays, "")))
					r.boot, m.Process.Skew = boot, 0
					r.resetCutoffs()
					r.Sleep(2 * time.Minute)
					r.writeAged()
					m.Kill()
					r.boot = "first"
					r.restartWithSkew(year)
					r.requirePoints(agedSeries*agedDays, "after the restart")
				})
			})
		})
	}
}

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
	t.Parallel()
	left := restartAlone(t, -50*365*24*time.Hour, func(r *rig) { r.Must(r.changeRules(r.Machines[0], keepFor(1, ""))) })
	if left != agedSeries {
		t.Errorf("%d points are left, want one of each series", left)
	}
}

func TestALoneNodeThatStartsWithItsClockAheadExpiresNothing(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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
	knownbug.Expect(t, "lone_expiry_late_after_outage", broken, `160 points are left, want 128`)
}

// The heir is each group's only voter. In half of the runs it began alone, with a clock that was wrong then too.
func TestAnHeirWithAFastClockExpiresNothing(t *testing.T) {
	t.Parallel()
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
