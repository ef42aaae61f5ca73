package limiter

import (
	"math"
	"time"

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

	ended, finished meter // any request, and those that did all their work
}

// meter has the work of the last second, and the most that this has lately been.
type meter struct {
	rate, best float64
	at         time.Duration
}

func (m *meter) add(work, now time.Duration) {
	m.rate = fade(m.rate, now-m.at, time.Second) + float64(work)
	m.best, m.at = max(m.rate, m.capacity(now)), now
}

func (m *meter) capacity(now time.Duration) float64 { return fade(m.best, now-m.at, 2*tuning.Calm) }

// fade returns what is left of an amount that is remembered for about so long.
func fade(amount float64, passed, life time.Duration) float64 {
	x := float64(passed) / float64(life)
	return amount / (1 + x + x*x/2)
}

func (a *account) owe(work, now time.Duration) {
	a.settle(now)
	a.debt, a.owedAt = a.debt+work, now
}

func (a *account) pay(work, now time.Duration) {
	a.ended.add(work, now)
	a.debt -= work
	a.settle(now)
}

func (a *account) settle(now time.Duration) {
	if a.debt <= 0 || now-a.owedAt > tuning.Calm {
		a.debt, a.refusing = 0, false
	}
}

// refuse writes off all but a second of the debt, or a few requests, so that an overload ends soon after its flood.
func (a *account) refuse(work, now time.Duration) {
	a.debt, a.refusing = min(a.debt, time.Duration(a.ended.capacity(now))+few*work), true
}

// overloaded holds from a refusal until the debt is repaid.
func (a *account) overloaded(now time.Duration) bool {
	a.settle(now)
	return a.refusing
}

func ended(c *class) *meter    { return &c.ended }
func finished(c *class) *meter { return &c.finished }

// doable returns how much work of a request's class can be done in some time. The class can count on what the smaller ones
// have done, since those went first. One of many gateways sees few requests end, so that counts less its standard deviation.
func (p *Permit) doable(by func(*class) *meter, within, now time.Duration) time.Duration {
	var capacity float64
	for c := range p.Class() + 1 {
		capacity += by(&p.l.classes[c]).capacity(now)
	}
	capacity -= math.Sqrt(capacity * float64(p.req.Cost.Work()))
	return time.Duration(max(0, capacity) * within.Seconds())
}

// isExcess reports whether the debt of a request's class would take over a third of its timeout to repay.
func (p *Permit) isExcess(now time.Duration) bool {
	c := p.class()
	return c.overloaded(now) || c.debt > p.doable(ended, p.req.Timeout/tuning.DebtShare, now)
}
