// Package scatter has tasks done by any of the nodes that can do them: it chooses nodes, sends one call to each,
// and moves the tasks of a call that fails, falls silent or is late.
//
// Moving work away from a node that refused it or is down is free. Any other second copy comes out of a budget for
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
	paces    paces
	moves    float64       // the budget for giving calls up, as of earnedAt
	hedges   time.Duration // that of work for hedges, likewise
	earnedAt time.Duration
}

// New returns a Dispatcher with full budgets.
func New(rt sched.Runtime, peers *liveness.Table) *Dispatcher {
	return &Dispatcher{Peers: peers, rt: rt, paces: firstPaces(), moves: tuning.MoveBurst, hedges: tuning.HedgeBurst}
}

func (d *Dispatcher) limits(work time.Duration) (late, overdue time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.paces.limits(work)
}

// answered learns from a call's time, and earns its share of both budgets.
func (d *Dispatcher) answered(work, took time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.paces.learn(work, took)
	d.earn(tuning.MoveShare, work+tuning.CallCost)
}

// earn needs d.mu.
func (d *Dispatcher) earn(moves float64, work time.Duration) {
	d.moves = min(d.moves+moves, tuning.MoveBurst)
	d.hedges = min(d.hedges+time.Duration(tuning.HedgeShare*float64(work)), tuning.HedgeBurst)
}

// earnByTime is for a node with few calls. It needs d.mu.
func (d *Dispatcher) earnByTime() {
	now := d.rt.Now()
	d.earn(float64(now-d.earnedAt)/float64(tuning.LongestRetry), (now-d.earnedAt)/4)
	d.earnedAt = now
}

// forSilence is the part of the budget of moves that stuck calls must leave.
const forSilence = tuning.MoveBurst * 7 / 16

// takeMove reports whether the budget had one, beyond a reserve.
func (d *Dispatcher) takeMove(reserve float64) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.earnByTime(); d.moves < reserve+1 {
		return false
	}
	d.moves--
	return true
}

// takeHedge reports whether the budget allows repeating some work, which has had so many times as long as makes it late.
// The less is left, the later a call must be. So the budget goes to the worst.
func (d *Dispatcher) takeHedge(work time.Duration, lateness float64) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.earnByTime(); float64(d.hedges)*lateness*lateness < float64(tuning.HedgeBurst/2) {
		return false
	}
	d.hedges -= work + tuning.CallCost
	return true
}
