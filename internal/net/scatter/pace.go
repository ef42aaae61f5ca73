package scatter

import (
	"math/bits"
	"time"

	"github.com/shardline/shardline/internal/base/tuning"
)

// pace follows a percentile of calls' times over their work.
type pace float64

// of returns how long a call takes at this pace.
func (p pace) of(work time.Duration) time.Duration {
	return time.Duration(float64(p) * float64(work+tuning.CallCost/2))
}

// learn takes steps that balance when there are so many slower calls for each quicker one.
func (p *pace) learn(work, took time.Duration, step, odds pace) {
	if took > p.of(work) {
		*p *= 1 + step
	} else {
		*p = max(*p/(1+step*odds), 1e-3)
	}
}

// paces is how long calls take. A short one is mostly messages, and a long one runs on several cores. By one pace for
// all, a long call would be late only after dozens of times its usual length.
type paces struct {
	medians [12]pace // each for twice the work of the one before
	slowest pace     // the 95th percentile of all
}

func firstPaces() paces {
	p := paces{slowest: 5}
	for i := range p.medians {
		p.medians[i] = 2
	}
	return p
}

func (p *paces) median(work time.Duration) *pace {
	return &p.medians[min(bits.Len64(uint64(work/tuning.CallCost)), len(p.medians)-1)]
}

func (p *paces) learn(work, took time.Duration) {
	p.median(work).learn(work, took, 0.1, 1)
	p.slowest.learn(work, took, 0.2, 0.05)
}

// limits returns after how long a call is late, and after how long it is far beyond what calls take.
func (p *paces) limits(work time.Duration) (late, overdue time.Duration) {
	return max(tuning.HedgeAfter, 2*p.median(work).of(work)), max(tuning.HedgeAfter, 2*p.slowest.of(work))
}
