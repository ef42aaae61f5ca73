package gate

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/base/tuning"
)

// Cores shares out a node's cores in turns. It runs no more steps than there are cores, so that the process's spare
// threads are free for messages and for small writes.
//
// Steps of excess requests first take turns among themselves. So however many there are, no more than one for each core
// stands before another client's. On a starved node they also give way to the machine's other threads.
type Cores struct {
	// Brake, if set, is called as each turn begins: see tuning.Shares. Set it before the first.
	Brake func()

	rt               sched.Runtime
	turns, excess    *Gate
	starvation       starvation
	places           int64
	unpaced, restTil atomic.Int64 // time.Durations: of excess turns since the last rest, and when that ends
}

// NewCores returns so many free ones.
func NewCores(rt sched.Runtime, cores int) *Cores {
	places := int64(max(2, cores))
	return &Cores{rt: rt, places: places, turns: New(rt, places), excess: New(rt, places), starvation: starvation{rt: rt, cores: max(1, cores)}}
}

// Turn is a hold on a core.
type Turn struct {
	Began time.Duration

	cores  *Cores
	flow   admission.Flow
	excess bool
}

// Take waits for a turn, for a request that began at born and may be excess: see Permit.Excess. It fails only when ctx ends.
func (c *Cores) Take(ctx context.Context, flow admission.Flow, born time.Duration, excess bool) (Turn, error) {
	if excess {
		if err := c.excess.Acquire(ctx, flow, born, 1); err != nil {
			return Turn{Began: c.rt.Now()}, err
		}
		c.pace(ctx)
	}
	err := c.turns.Acquire(ctx, flow, born, 1)
	if err != nil && excess {
		c.excess.Release(flow, 1)
	}
	if err == nil {
		c.AwaitBrake()
	}
	return Turn{c.rt.Now(), c, flow, excess}, err
}

// AwaitBrake is for a step that allocates much and takes no turn. c may be nil.
func (c *Cores) AwaitBrake() {
	if c != nil && c.Brake != nil {
		c.Brake()
	}
}

// pace makes all excess requests rest together on a starved node, after a long turn's worth on each core. A rest for
// each step would spend the cores on switching threads.
func (c *Cores) pace(ctx context.Context) {
	if work := c.unpaced.Load(); work >= c.places*int64(tuning.LongTurn) && c.unpaced.CompareAndSwap(work, 0) {
		rest := c.starvation.restFor(tuning.ExcessGiveWay, time.Duration(work/c.places))
		c.restTil.Store(int64(c.rt.Now() + rest))
	}
	c.rest(ctx, time.Duration(c.restTil.Load())-c.rt.Now())
}

// Leave ends a turn that Take has given, and returns how long it was.
func (t Turn) Leave() time.Duration {
	c, held := t.cores, t.cores.rt.Now()-t.Began
	c.turns.Release(t.flow, 1)
	if t.excess {
		c.unpaced.Add(int64(held))
		c.excess.Release(t.flow, 1)
	}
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

func (c *Cores) run(flow admission.Flow, large bool, step func()) {
	if c != nil && large {
		turn, _ := c.Take(context.Background(), flow, c.rt.Now(), false) // that context never ends
		defer turn.Leave()
	}
	step()
}

// WritesJam reports whether many large writes are waiting to be parsed, the first for as long as a Limiter
// lets a stall last. No Limiter sees that queue.
func (c *Cores) WritesJam() bool {
	if c == nil {
		return false
	}
	waiters, longest := c.turns.queue(admission.Parses)
	return waiters >= 64 && longest > tuning.LongestRetry*3/4
}

// Wait returns how long the latest waiters have waited, or zero if a core is free. It takes no lock.
func (c *Cores) Wait() time.Duration { return max(c.turns.Wait(), c.excess.Wait()) }

// Waiters returns how many steps wait for a turn.
func (c *Cores) Waiters() int {
	_, first := c.excess.State()
	_, second := c.turns.State()
	return first + second
}

// Idle reports whether no step runs or waits.
func (c *Cores) Idle() bool { return c.turns.Idle() && c.excess.Idle() }
