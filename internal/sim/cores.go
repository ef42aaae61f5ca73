package sim

import (
	"slices"
	"time"
)

// quantum is how long a goroutine keeps a core while others wait for one.
const quantum = 2 * time.Millisecond

// Cores is the processors of a machine, which several processes may share. Goroutines take turns on them, in the order
// in which they ask. A process that has none computes in no time.
type Cores struct {
	// Slowness multiplies what sched.Spend is told, so that little data makes much work.
	Slowness float64
	// Message is what it takes to receive a call or its reply.
	Message time.Duration
	// Busy is the time that has been spent on all of them.
	Busy time.Duration

	freeAt []time.Duration
}

// NewCores returns so many idle ones.
func NewCores(n int) *Cores {
	return &Cores{Slowness: 1, Message: 10 * time.Microsecond, freeAt: make([]time.Duration, n)}
}

// Spend implements sched.Spender.
func (p *Process) Spend(d time.Duration) {
	if p.Cores != nil {
		p.compute(time.Duration(float64(d) * p.Cores.Slowness))
	}
}

// CPUTime is for sched.CPUTime.
func (p *Process) CPUTime() time.Duration {
	if p.Cores == nil {
		return 0
	}
	return p.Cores.Busy
}

// ThreadClock is for sched.BeginStretch. It cannot tell without Cores, nor while a killed process unwinds.
func (p *Process) ThreadClock() (thread int, ran time.Duration) {
	if p.Cores == nil || p.world.current == nil {
		return 0, 0
	}
	return 1, p.world.current.ran
}

// receive takes the time of a message. A ping too waits its turn, as it does on a starved machine.
func (p *Process) receive() {
	if p.Cores != nil {
		p.compute(p.Cores.Message)
	}
}

func (p *Process) compute(d time.Duration) {
	for c, w := p.Cores, p.world; d > 0; d -= quantum {
		first := slices.Index(c.freeAt, slices.Min(c.freeAt))
		c.freeAt[first] = max(c.freeAt[first], w.now) + min(d, quantum)
		c.Busy += min(d, quantum)
		w.current.ran += min(d, quantum)
		p.Sleep(c.freeAt[first] - w.now)
	}
}
