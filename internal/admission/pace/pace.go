// Package pace is a node's one budget for work that no request waits for.
//
// Work pays after each step, in seconds of the budget, and goes on when it has paid. The node earns one such second a
// second, which the kinds that owe something share equally. So all of them together take no more than any one may alone:
// 96 MiB a second, or a third of the time of a disk or a link, or half a core. Repairs pay for their time as a core's, and
// so get half of any hardware: see package burst.
package pace

import (
	"cmp"
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
)

const (
	bytesPerSecond = 96 << 20
	deviceRest     = 2 // times as long as a disk or a link was used
	// busyMemory is how long a node counts as busy after a query was seen at work.
	busyMemory = time.Second
)

// Kind is a sort of work, with one share however many goroutines do it.
type Kind int

// The kinds.
const (
	Backup  Kind = iota // restores too; it is free while the node serves no queries
	Check               // of slices that have changed, or before a copy is given up; like Backup, it is free while the node serves no queries
	Copying             // of popular runs to a gateway
	Repair
	Rewrite          // of files that no chart or write needs rewritten soon
	RewriteOffloaded // apart, as its turns last for as long as a store hangs
	Scrub
	Summary  // building side files; like Backup, it is free while the node serves no queries
	Transfer // of devices' history to another group; like Backup, it is free while the node serves no queries
	kinds
)

var names = [kinds]string{"backup", "check", "copying", "repair", "rewrite", "rewrite_offloaded", "scrub", "summary", "transfer"}

// Step is what a step of work has used. The dearest of its parts is its price.
type Step struct {
	Bytes  int64
	Device time.Duration // of a disk or a link
	Core   time.Duration
	// Rate, if not zero, is the bytes a second that its kind may move. It may be above the budget's own.
	Rate int64
}

func (s Step) price() time.Duration {
	return max(timeFor(s.Bytes, max(bytesPerSecond, s.Rate)), deviceRest*s.Device, s.Core)
}

func timeFor(bytes, rate int64) time.Duration {
	return time.Duration(float64(bytes) / float64(rate) * float64(time.Second))
}

// Budget is safe for concurrent use.
type Budget struct {
	// Served, if set before the first step, reports whether a query was answered so lately. The steps of a backup or a transfer are too
	// few to meet short queries at work.
	Served func(within time.Duration) bool
	// Yield, if set before the first step, pauses a Stepper while queries queue: see gate.Cores.Yield.
	Yield func(context.Context) error

	rt    sched.Runtime
	busy  func() bool
	spent [kinds]prometheus.Counter

	mu       locks.Mutex[Budget]
	accounts [kinds]account
	settled  time.Duration // the accounts are as of then
	busyTill time.Duration
}

type account struct {
	charged, paid time.Duration // since the start
	notBefore     time.Duration // by its Rate
	inTurn        bool
}

// New returns a node's budget. busy reports whether queries are at work on the node. It and metrics may be nil.
func New(rt sched.Runtime, busy func() bool, metrics prometheus.Registerer) *Budget {
	b := &Budget{rt: rt, busy: busy}
	spent := promauto.With(metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "shardline_background_seconds_total", Help: "What each kind of background work has cost, of a budget of one second a second.",
	}, []string{"kind"})
	for kind, name := range names {
		b.spent[kind] = spent.WithLabelValues(name)
	}
	return b
}

// Spend waits until a step has been paid for, with the earlier ones of its kind. It fails only when ctx ends.
func (b *Budget) Spend(ctx context.Context, kind Kind, step Step) error {
	if (kind == Backup || kind == Transfer) && b.Idle() || (kind == Check || kind == Summary) && !b.servesQueries() {
		return nil
	}
	owed, notBefore := b.charge(kind, step)
	for wait := b.waitFor(kind, owed, notBefore); wait > 0; wait = b.waitFor(kind, owed, notBefore) {
		if err := sched.Sleep(ctx, b.rt, wait); err != nil {
			return err
		}
	}
	return nil
}

// Stepper returns the function that a goroutine calls between its short steps, to Spend their time as a core's.
func (b *Budget) Stepper(ctx context.Context, kind Kind) func() error {
	began := b.rt.Now()
	return func() error {
		err := b.Spend(ctx, kind, Step{Core: b.rt.Now() - began})
		if err == nil && b.Yield != nil {
			err = b.Yield(ctx)
		}
		began = b.rt.Now()
		return cmp.Or(err, ctx.Err())
	}
}

// waitFor returns how long a step must wait if no other kind is charged meanwhile.
func (b *Budget) waitFor(kind Kind, owed, notBefore time.Duration) (wait time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.settle()
	left := max(0, owed-b.accounts[kind].paid)
	for _, a := range &b.accounts {
		wait += min(a.charged-a.paid, left)
	}
	return max(wait, notBefore-b.settled)
}

// Ready reports whether Turn would succeed now.
func (b *Budget) Ready(kind Kind) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.ready(kind)
}

func (b *Budget) ready(kind Kind) bool {
	b.settle()
	a := &b.accounts[kind]
	return !a.inTurn && a.paid == a.charged
}

// Turn is for a scheduler whose jobs cannot wait between their steps. It returns the function that ends a job and
// charges its time as a core's, or nil while the kind's last job runs or is being paid for.
func (b *Budget) Turn(kind Kind) (end func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.ready(kind) {
		return nil
	}
	b.accounts[kind].inTurn = true
	began := b.settled
	return func() {
		b.charge(kind, Step{Core: b.rt.Now() - began})
		b.mu.Lock()
		defer b.mu.Unlock()
		b.accounts[kind].inTurn = false
	}
}

// Idle reports whether the node has lately served no query.
func (b *Budget) Idle() bool {
	return !b.servesQueries() && (b.Served == nil || !b.Served(busyMemory))
}

func (b *Budget) servesQueries() bool {
	busy, now := b.busy != nil && b.busy(), b.rt.Now()
	b.mu.Lock()
	defer b.mu.Unlock()
	if busy {
		b.busyTill = now + busyMemory
	}
	return now < b.busyTill
}

// charge returns what the kind must have paid, and what time it must be, for the step to be done with.
func (b *Budget) charge(kind Kind, step Step) (owed, notBefore time.Duration) {
	price := step.price()
	b.spent[kind].Add(price.Seconds())
	b.mu.Lock()
	defer b.mu.Unlock()
	b.settle()
	a := &b.accounts[kind]
	a.charged += price
	if step.Rate > 0 {
		a.notBefore = max(a.notBefore, b.settled) + timeFor(step.Bytes, step.Rate)
	}
	return a.charged, a.notBefore
}

// settle shares out the time since it last ran. Time that none needs is lost.
func (b *Budget) settle() {
	now := b.rt.Now()
	earned := now - b.settled
	for b.settled = now; ; {
		least, sharers := earned, int64(0)
		for _, a := range &b.accounts {
			if debt := a.charged - a.paid; debt > 0 {
				least, sharers = min(least, debt), sharers+1
			}
		}
		if sharers == 0 || earned == 0 {
			return
		}
		each := min(least, time.Duration((int64(earned)+sharers-1)/sharers)) // rounding up lets the last nanosecond be paid
		for i := range b.accounts {
			a := &b.accounts[i]
			a.paid = min(a.paid+each, a.charged)
		}
		earned = max(0, earned-each*time.Duration(sharers))
	}
}
