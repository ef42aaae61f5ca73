package limiter

import (
	"math"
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
	refused      time.Duration // the longest timeout of the requests that were, since the debt was last repaid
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
		a.debt, a.refused = 0, 0
	}
}

// refuse writes off all but so much of the debt, so that an overload ends soon after its flood.
func (a *account) refuse(kept, timeout time.Duration) {
	a.debt, a.refused = min(a.debt, kept), max(a.refused, timeout, 1)
}

// overloaded holds from a refusal until the debt is repaid.
func (a *account) overloaded(now time.Duration) bool {
	a.settle(now)
	return a.refused > 0
}

// inOverload reports whether requests like this one are being refused. That others had far less time says nothing of it.
func (p *Permit) inOverload(now time.Duration) bool {
	c := p.class()
	return c.overloaded(now) && p.req.Timeout < 2*c.refused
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

// isExcess reports whether the work before a request would take over a third of its timeout. Both its class's debt and
// the present queues must say so: a debt is judged by a rate, which a few requests do not show, and queues may be a moment's.
func (p *Permit) isExcess(now time.Duration) bool {
	bearable := p.req.Timeout / tuning.DebtShare
	return p.inOverload(now) || p.isFutile(now) ||
		!p.class().isOpening(p) && p.behind() > p.repayable(bearable, now) && (p.mayBeCrowd() || p.ahead(now) > bearable)
}

// crowd is how many requests of one class would swamp the nodes with their messages alone.
const crowd = 64

// mayBeCrowd reports whether the waiters of a request's class are too many to have met by chance, or would swamp the nodes
// if each gateway let in as many. If the others did, the nodes would by now have queues.
func (p *Permit) mayBeCrowd() bool {
	c := p.class()
	hasQueues := c.queue > 0 || c.met >= tuning.BurstTarget
	return c.waiters > 2*few || hasQueues && p.l.Gateways != nil && c.waiters*p.l.Gateways() > crowd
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

// ahead returns how long the queues before a request are, at the gateway or at the nodes. If none of its class has
// finished for long, and no queue explains that, they may never move.
func (p *Permit) ahead(now time.Duration) time.Duration {
	c := p.class()
	still := now - c.endedAt
	if still > p.req.Timeout/2 && c.queue == 0 {
		return math.MaxInt64
	}
	each := max(min(c.took[0], c.took[1]), min(still, now-p.req.Began))
	return max(c.queue, each*time.Duration(c.waiters)/time.Duration(max(c.running.Len(), few)))
}
