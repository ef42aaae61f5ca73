package worker

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/admission/gate"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/storage/home"
)

const timedEvery = 8 // turns

// turn is one request's claim on this node's cores.
type turn struct {
	rt     sched.Runtime
	cores  *gate.Cores
	flow   admission.Flow
	born   time.Duration // when its query began
	ticket wire.Ticket
	spare  atomic.Int64 // what is left of the ticket's
	waited atomic.Int64 // for a core, summed over its goroutines
	used   atomic.Int64 // on a core, likewise
	disk   atomic.Int64 // see paged.Task.Bill
	parked atomic.Int64 // for the disk or a store, summed likewise

	// Telling stolen time takes four system calls, so only some turns are timed.
	turns, timed, stolen atomic.Int64
}

// turnOf also holds what is fetched under ctx to the ticket's tab.
func (w *Worker) turnOf(ctx context.Context, t wire.Ticket) *turn {
	if tab := t.Tab; tab.ID != 0 {
		rpc.Limit(ctx, tab.Credit, func(ctx context.Context, total int64) (int64, error) {
			raised, err := wire.CreditMethod.Call(ctx, w.cfg.Net, cluster.NodeID(tab.Gateway), &wire.Tab{ID: tab.ID, Credit: total})
			if err != nil {
				return 0, err
			}
			return raised.Credit, nil
		})
	}
	flow := admission.Flow{Client: t.Client, Class: admission.Class(t.Class)}
	turn := &turn{rt: w.rt, cores: w.cores, flow: flow, born: w.rt.Now() - t.Age, ticket: t}
	turn.spare.Store(t.Spare)
	return turn
}

// prepare gives a selection what all of the query's reads have in common.
func (t *turn) prepare(sel *home.Selection) {
	sel.Masks = true
	if t.ticket.Spare > 0 {
		sel.Spare = &t.spare
	}
}

// core is one goroutine's hold on a core.
type core struct {
	turn *turn
	late time.Duration // added to when its query began, to order the query's tasks
	held bool
	on   gate.Turn
	work sched.Stretch
}

func (c *core) take(ctx context.Context) error {
	t, asked := c.turn, c.turn.rt.Now()
	on, err := t.cores.Take(ctx, t.flow, t.born+c.late)
	c.held, c.on, c.work = err == nil, on, sched.Stretch{}
	if t.turns.Add(1)%timedEvery == 1 {
		c.work = sched.BeginStretch(t.rt)
	}
	t.waited.Add(int64(on.Began - asked))
	return err
}

func (c *core) leave() {
	if t := c.turn; c.held {
		c.held = false
		if c.work != (sched.Stretch{}) {
			lasted := t.rt.Now() - c.on.Began
			stolen := c.work.Stolen(lasted)
			t.timed.Add(int64(lasted))
			t.stolen.Add(int64(stolen))
			t.cores.Timed(lasted, stolen)
		}
		t.used.Add(int64(c.on.Leave()))
	}
}

// run calls f once a core is free, unless ctx ends first.
func (c *core) run(ctx context.Context, f func() error) error {
	if err := c.take(ctx); err != nil {
		return err
	}
	defer c.leave() // also after a panic
	return f()
}

// without gives the core to others while it waits.
func (c *core) without(ctx context.Context, wait func() error) error {
	if !c.held {
		return wait()
	}
	c.leave()
	if err := wait(); err != nil {
		return err
	}
	return c.take(ctx)
}

// park is without for a wait for the disk or a store.
func (c *core) park(ctx context.Context, wait func() error) error {
	return c.without(ctx, func() error {
		t, began := c.turn, c.turn.rt.Now()
		defer func() { t.parked.Add(int64(t.rt.Now() - began)) }()
		return wait()
	})
}

// reply is for a request that ran in width goroutines.
func (t *turn) reply(results []wire.Result, width int) *wire.Reply {
	used, stolen := t.used.Load(), float64(t.stolen.Load())/float64(max(1, t.timed.Load()))
	return &wire.Reply{
		Results: results, Used: time.Duration(used), DiskUsed: time.Duration(t.disk.Load()),
		Waited: time.Duration(t.waited.Load() / int64(max(1, width))),
		Queued: time.Duration(t.waited.Load()), Parked: time.Duration(t.parked.Load()), Stolen: time.Duration(stolen * float64(used)),
	}
}
