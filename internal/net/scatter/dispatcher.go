// Package scatter has tasks done by any of the nodes that can do them: it chooses nodes, sends one call to each,
// and moves the tasks of a call that fails, falls silent or is late.
//
// Moving work away from a node that refused it or is down is free. Any other second copy comes out of one budget for
// the whole node, and goes only to a node that is much idler. So a pause costs one short delay, and a full cluster
// is not made fuller.
package scatter

import (
	"time"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/base/tuning"
	"github.com/shardline/shardline/internal/net/liveness"
)

// Dispatcher is what all of a node's rounds share.
type Dispatcher struct {
	Peers *liveness.Table

	rt sched.Runtime

	mu       locks.Mutex[Dispatcher]
	pace     float64 // the 95th percentile of a call's time over its work
	hedges   float64 // the budget, as of earnedAt
	earnedAt time.Duration
}

// New returns a Dispatcher with a full budget.
func New(rt sched.Runtime, peers *liveness.Table) *Dispatcher {
	return &Dispatcher{Peers: peers, rt: rt, pace: 5, hedges: tuning.HedgeBurst}
}

// lateAfter returns how long a call with so much work may take.
func (d *Dispatcher) lateAfter(work time.Duration) time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	return max(tuning.HedgeAfter, time.Duration(2*d.pace*float64(work+tuning.CallCost/2)))
}

// answered learns from a call's time, and earns its share of a hedge.
func (d *Dispatcher) answered(work, took time.Duration) {
	const step = 0.2
	d.mu.Lock()
	defer d.mu.Unlock()
	d.hedges = min(d.hedges+tuning.HedgeShare, tuning.HedgeBurst)
	// The steps balance when the calls that are slower than the pace are as rare as hedges may be.
	if float64(took) > d.pace*float64(work+tuning.CallCost/2) {
		d.pace *= 1 + step
	} else {
		d.pace /= 1 + step*tuning.HedgeShare
	}
}

// forSilence is the part of the budget that late calls must leave. Stuck ones must leave half of that.
const forSilence = tuning.HedgeBurst * 7 / 8

// takeHedge reports whether the budget had one, beyond a reserve. A node with few calls still earns one for each LongestRetry.
func (d *Dispatcher) takeHedge(reserve float64) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := d.rt.Now()
	d.hedges, d.earnedAt = min(d.hedges+float64(now-d.earnedAt)/float64(tuning.LongestRetry), tuning.HedgeBurst), now
	if d.hedges < reserve+1 {
		return false
	}
	d.hedges--
	return true
}
