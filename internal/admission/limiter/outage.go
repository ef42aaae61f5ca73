package limiter

import (
	"time"

	"github.com/shardline/shardline/internal/base/tuning"
)

// Stall gives back the place of a request that waits for a lost node or file. That costs the cluster nothing and says
// nothing of its queues.
func (p *Permit) Stall() { p.update(p.stall) }

func (p *Permit) stall() {
	if p.running() {
		p.setRunning(false)
		p.stalled, p.hindered = true, true
		p.l.stalls++
	}
}

func (p *Permit) unstall() {
	if !p.stalled {
		return
	}
	l, now := p.l, p.l.rt.Now()
	if l.stalls > l.running {
		l.prolongOutage(now-p.movedAt, now)
	}
	p.stalled = false
	l.stalls--
}

// prolongOutage lets an outage count for as long again as it has held a request, since its senders have been held too.
func (l *Limiter) prolongOutage(held, now time.Duration) {
	l.outageEnds = max(l.outageEnds, now+min(held-tuning.StuckAfter, tuning.Calm))
}

// Held is for a request that has waited so long for the cluster before it came here. If it hung, that was an outage.
func (l *Limiter) Held(held time.Duration) {
	if held <= tuning.StuckAfter {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.prolongOutage(held, l.rt.Now())
}

// Moves says that the cluster has just worked for the request, or is doing so.
func (p *Permit) Moves() { p.Queued(0) }

// Hindered reports whether the request has lost time to a fault, and not only to the work of others.
func (p *Permit) Hindered() (hindered bool) {
	p.update(func() {
		p.l.stallHung(p.l.rt.Now())
		hindered = p.hindered
	})
	return hindered
}

// stallHung stalls the requests that hang, whatever the cause. Nodes serve a class in order, so one that stands in a queue
// either moves, or sees older ones move.
func (l *Limiter) stallHung(now time.Duration) {
	if l.Patience == nil || l.starved() > 0 || now-l.sweptAt < look/2 {
		return
	}
	l.sweptAt = now
	for i := range l.classes {
		movedAt := longAgo
		for e := l.classes[i].running.Front(); e != nil; {
			p := e.Value.(*Permit)
			e, movedAt = e.Next(), max(movedAt, p.movedAt)
			if still := now - movedAt; still > tuning.StuckAfter && still > tuning.StuckAfter+l.Patience(p.req.Cost) {
				p.stall()
			}
		}
	}
}

// outage reports whether a fault keeps the cluster from working, or has just done so. That ends all debts but an overload's.
func (l *Limiter) outage(now time.Duration) bool {
	l.stallHung(now)
	if l.starved() > 0 || l.stalls <= l.running && now >= l.outageEnds && (l.Outage == nil || !l.Outage()) {
		return false
	}
	for i := range l.classes {
		if c := &l.classes[i]; !c.overloaded(now) {
			c.debt = 0
		}
	}
	return true
}

// starved returns what Limiter.Starved does. While it is not zero, silence is a queue and no outage.
func (l *Limiter) starved() time.Duration {
	if l.Starved == nil || l.Outage != nil && l.Outage() { // a node that wakes, starts or seeks a leader has much to do at once
		return 0
	}
	return l.Starved()
}

// isFutile reports whether this node's full cores alone would make a request miss its timeout.
func (p *Permit) isFutile(now time.Duration) bool {
	wait := p.l.starved()
	return wait > 0 && !p.req.Patient && now+wait > p.req.Began+p.req.Timeout
}
