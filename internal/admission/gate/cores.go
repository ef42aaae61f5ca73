package gate

import (
	"context"
	"time"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/base/tuning"
)

// Cores shares out a node's cores in turns. It runs no more steps than there are cores, so that the process's spare
// threads are free for messages and for small writes.
type Cores struct {
	// Brake, if set, is called as each turn begins: see tuning.Shares. Set it before the first.
	Brake func()

	rt       sched.Runtime
	turns    *Gate
	yielding yielding
	speed    speed
}

// NewCores returns so many free ones.
func NewCores(rt sched.Runtime, cores int) *Cores {
	return &Cores{rt: rt, turns: New(rt, int64(max(2, cores)))}
}

// Turn is a hold on a core.
type Turn struct {
	Began time.Duration

	cores *Cores
	flow  admission.Flow
}

// Take waits for a turn, for a request that began at born. It fails only when ctx ends.
func (c *Cores) Take(ctx context.Context, flow admission.Flow, born time.Duration) (Turn, error) {
	err := c.turns.Acquire(ctx, flow, born, 1)
	if err == nil {
		c.AwaitBrake()
	}
	return Turn{c.rt.Now(), c, flow}, err
}

// AwaitBrake is for a step that allocates much and takes no turn. c may be nil.
func (c *Cores) AwaitBrake() {
	if c != nil && c.Brake != nil {
		c.Brake()
	}
}

// Leave ends a turn that Take has given, and returns how long it was.
func (t Turn) Leave() time.Duration {
	c, held := t.cores, t.cores.rt.Now()-t.Began
	c.turns.Release(t.flow, 1)
	return held
}

// Parse runs a step that prepares a client's write. A large one takes a turn, as the steps of queries do.
// With nil Cores all run at once.
func (c *Cores) Parse(client string, large bool, step func()) {
	c.run(admission.Flow{Client: client, Class: admission.Parses}, large, step)
}

// Apply is Parse for a write that is in the log. Others wait behind it there, so it does not wait behind those being parsed.
func (c *Cores) Apply(large bool, step func()) {
	c.run(admission.Flow{Class: admission.Applies}, large, step)
}

// Chore runs a short step of work that no request waits for, in a turn that others leave.
func (c *Cores) Chore(step func()) { c.run(admission.Flow{Class: admission.Streams}, true, step) }

// GiveWay is called often by a chore that cannot hold a turn, as it may wait for the disk at any time. Now and then it
// lets the steps that wait go first. since is the chore's own, and begins at zero. c may be nil.
func (c *Cores) GiveWay(since *time.Duration) {
	if c.AwaitBrake(); c != nil && c.rt.Now()-*since > tuning.LongTurn/2 {
		c.Chore(func() {})
		*since = c.rt.Now()
	}
}

func (c *Cores) run(flow admission.Flow, large bool, step func()) {
	if c != nil && large {
		turn, _ := c.Take(context.Background(), flow, c.rt.Now()) // that context never ends
		defer turn.Leave()
	}
	step()
}

// ParseQueue returns for how long the first of the writes that wait to be parsed has done so. c may be nil.
func (c *Cores) ParseQueue() time.Duration {
	if c == nil {
		return 0
	}
	return c.turns.longestWait(admission.Parses)
}

// Wait returns how long the latest waiters have waited, or zero if a core is free. It takes no lock.
func (c *Cores) Wait() time.Duration { return c.turns.Wait() }

// Common is Gate.Common, of the steps that run or wait.
func (c *Cores) Common() uint16 { return c.turns.Common() }

// Waiters returns how many steps wait for a turn.
func (c *Cores) Waiters() int {
	_, waiters := c.turns.State()
	return waiters
}

// Idle reports whether no step runs or waits.
func (c *Cores) Idle() bool { return c.turns.Idle() }
