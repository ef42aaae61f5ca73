package limiter

import (
	"time"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/base/tuning"
)

// account tells an overload from a wait. Its debt is the work that found no room, less the work that has been done since:
// how far behind a class would be if it refused nothing.
//
// A burst, a slow node or a collection makes requests wait, but leaves a debt that a moment's work repays. Only more work
// than the cluster can do makes it large. What comes in an outage is no debt, as the cluster could have done that.
type account struct {
	debt, owedAt time.Duration
	refusing     bool
	paid         meter
}

func (a *account) owe(work, now time.Duration) {
	a.settle(now)
	a.debt, a.owedAt = a.debt+work, now
}

func (a *account) pay(work, now time.Duration) {
	a.paid.add(float64(work), now)
	a.debt -= work
	a.settle(now)
}

func (a *account) settle(now time.Duration) {
	if a.debt <= 0 || now-a.owedAt > tuning.Calm {
		a.debt, a.refusing = 0, false
	}
}

// refuse writes off all but so much of the debt, so that an overload ends soon after its flood.
func (a *account) refuse(kept, now time.Duration) {
	a.debt, a.refusing = min(a.debt, kept), true
}

// overloaded holds from a refusal until the debt is repaid.
func (a *account) overloaded(now time.Duration) bool {
	a.settle(now)
	return a.refusing
}

// unit returns the work that a request owes and repays, which is the same for all of its class. Its own cost may be
// a hundred times greater when it ends than when it came.
func (p *Permit) unit() time.Duration { return admission.Smallest << p.Class() }

// strained reports whether a request's class is overloaded, or on its way there. The nodes' queues must then shrink
// before the first refusal, or those who have waited longest at the gateway would also meet the longest queues.
func (p *Permit) strained(now time.Duration) bool {
	c := p.class()
	return c.overloaded(now) || c.debt > few*p.unit()+p.repayable(tuning.BurstTarget/2, now) ||
		float64(c.running.Len()-few) > p.l.answers.perSecond(now) // requests whose cost is underrated find room, and make no debt
}

// isExcess reports whether the debt of a request's class would take over a third of its timeout to repay.
func (p *Permit) isExcess(now time.Duration) bool {
	c := p.class()
	return c.overloaded(now) || p.isFutile(now) || !c.isOpening(p) && p.behind() > p.repayable(p.req.Timeout/tuning.DebtShare, now)
}

// behind returns the debt by which a request is judged. That is at least the work that waits, since requests which never
// waited repay it too. What a fault has held up neither counts, nor is judged so.
func (p *Permit) behind() time.Duration {
	c, waiting := p.class(), time.Duration(0)
	for _, f := range c.lines {
		for _, other := range f.waiters {
			if !p.hindered && !other.hindered {
				waiting += other.unit()
			}
		}
	}
	return max(c.debt, waiting)
}
