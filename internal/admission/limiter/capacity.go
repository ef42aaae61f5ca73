package limiter

import (
	"math"
	"time"

	"github.com/shardline/shardline/internal/base/tuning"
)

// meter has an amount of the last second, and the most that this has lately been.
type meter struct {
	rate, best float64
	at         time.Duration
}

func (m *meter) add(amount float64, now time.Duration) {
	m.rate = fade(m.rate, now-m.at, time.Second) + amount
	m.best, m.at = max(m.rate, m.perSecond(now)), now
}

func (m *meter) perSecond(now time.Duration) float64 { return fade(m.best, now-m.at, 2*tuning.Calm) }

// fade returns what is left of an amount that is remembered for about so long.
func fade(amount float64, passed, life time.Duration) float64 {
	x := float64(passed) / float64(life)
	return amount / (1 + x + x*x/2)
}

// doable returns how much work can be done in some time, at a rate that requests of some size have shown.
// One of many gateways sees few requests end, so that counts less its standard deviation.
func doable(rate float64, each, within time.Duration) time.Duration {
	rate -= math.Sqrt(rate * float64(each))
	return time.Duration(max(0, rate) * within.Seconds())
}

// repayable returns how much of its debt a request's class can repay in some time.
func (p *Permit) repayable(within, now time.Duration) time.Duration {
	return doable(p.class().paid.perSecond(now), p.unit(), within)
}

// isUsual reports whether a request's class has so little in flight, beside all that the gateway has lately answered, that
// it is no flood. Holding it back would only leave cores idle, and make a debt.
//
// That is a moment's work. Or it is a few requests among many: in a burst the long ones pile up, as they go last.
func (p *Permit) isUsual(now time.Duration) bool {
	const fewAmong = 3
	each, running := p.req.Cost.Work(), p.class().running.Len()+1
	answers, work := p.l.answers.perSecond(now), time.Duration(running)*each
	rate := min(p.l.answeredWork.perSecond(now), 2*answers*float64(each)) // others' work may be overrated
	return work < doable(rate, each, tuning.BurstTarget) ||
		float64(fewAmong*running) < answers && float64(work) < rate*p.req.Timeout.Seconds()
}

// isBlameless reports whether a request's class has too little in flight to be why its messages are slow: it would take
// under half a core, be no crowd if each gateway ran as many, and is answered promptly. Running fewer would shorten no queue.
// So a class that was once overloaded would stay so while writes, repairs or other programs kept the queues above its target.
func (p *Permit) isBlameless() bool {
	c := p.class()
	running := c.running.Len() + 1
	return 2*time.Duration(running)*p.req.Cost.Work() < p.req.Cost.Transit &&
		p.l.Gateways != nil && running*p.l.Gateways() <= crowd && p.l.starved() == 0 &&
		(running == 1 || min(c.took[0], c.took[1]) < tuning.BurstTarget) // one finds out whether that time still holds
}
