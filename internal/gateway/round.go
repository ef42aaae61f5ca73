package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/query/wire"
)

const (
	leastTick  = 10 * time.Millisecond // how often a young round looks for late calls
	mostTick   = 100 * time.Millisecond
	leastStuck = 300 * time.Millisecond
	firstRetry = 20 * time.Millisecond
	lastRetry  = 250 * time.Millisecond
	retryCrowd = 32 // queries
)

// task is a part of a round that any of several nodes can do.
type task struct {
	*sites
	work     int64
	tried    uint64 // a bit for each of nodes
	running  uint64
	hopes    int8 // running calls that have not been given up
	done     bool
	stranded bool
}

// exchange is what the tasks of a round mean. Only the query's goroutine calls it.
type exchange interface {
	// request encodes a request for some tasks.
	request(tasks []int32) (method string, body []byte)
	// accept takes a task's result.
	accept(task int32, data []byte) error
	// withdraw is called when a task has nowhere left to go. It reports whether the task will be planned anew.
	withdraw(task int32) bool
}

type call struct {
	node     cluster.NodeID
	tasks    []int32
	work     int64
	hedgeFor *call
	sent     time.Duration
	late     time.Duration // after sent

	hedged, givenUp, over bool

	// The call's goroutine sets these, before it hands the call back.
	reply  *wire.Reply
	moved  int
	queued time.Duration
	err    error
}

// timeoutError says that a round ended with tasks left.
type timeoutError struct{ lastFailure error }

func (e *timeoutError) Error() string {
	if e.lastFailure == nil {
		return "some data could not be reached in time"
	}
	return "some data could not be reached in time: " + e.lastFailure.Error()
}

// round sends each task to one node, in one request a node, and then to others as the need arises.
type round struct {
	q        *query
	ctx      context.Context
	exchange exchange
	tasks    []task
	left     int
	open     []*call
	queued   []time.Duration // of each useful call

	stranded    []int32 // tasks that have tried every node
	retryAt     time.Duration
	retryAfter  time.Duration
	lastFailure error
	refused     bool // some node has said that it cannot do a task

	wake     sched.Signal
	mu       sync.Mutex
	returned []*call
}

// runRound returns once every task is done. After a *timeoutError, those that are not were out of reach.
func (q *query) runRound(ctx context.Context, e exchange, tasks []task) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := &round{q: q, ctx: ctx, exchange: e, tasks: tasks, left: len(tasks), wake: sched.NewSignal(), retryAfter: firstRetry}
	q.cost.Rounds++
	all := make([]int32, len(tasks))
	for i := range all {
		all[i] = int32(i)
	}
	r.send(all, down, nil)
	began := q.gw.rt.Now()
	for looked := began; r.left > 0; {
		slept := q.gw.rt.Now()
		tick := min(max(leastTick, (slept-began)/8), mostTick)
		if _ = q.gw.rt.Wait(ctx, r.wake, tick); ctx.Err() != nil {
			if r.lastFailure == nil { // so the nodes must have been busy
				q.noteQueueing(q.gw.rt.Now() - began)
			}
			return &timeoutError{r.lastFailure}
		}
		r.mu.Lock()
		returned := r.returned
		r.returned = nil
		r.mu.Unlock()
		for _, c := range returned {
			if err := r.receive(c); err != nil {
				return err
			}
		}
		// After oversleeping, this node was the slow one, and answers may be waiting to be read.
		if now := q.gw.rt.Now(); r.left > 0 && now-looked >= tick && (now-slept < 3*tick || now-looked > mostSilence) {
			looked = now
			r.chase(now)
			r.stepAside(now - began)
		}
	}
	q.noteQueueing(congestion(r.queued))
	return nil
}

// congestion returns the queueing that tells whether a round met a busy cluster. With few calls that is the
// longest. Among many, some always land behind another query's, however idle the other nodes are.
func congestion(queued []time.Duration) time.Duration {
	const few = 7
	if len(queued) == 0 {
		return 0
	}
	slices.Sort(queued)
	return queued[len(queued)-1-max(0, len(queued)-few)/3]
}

// send starts calls for the tasks, on nodes no worse than worst. Unless it is a hedge, the tasks that
// have no such node are withdrawn or left for later.
func (r *round) send(tasks []int32, worst health, hedgeFor *call) (sent int) {
	r.q.forget()
	var uncovered []*sites
	for _, i := range tasks {
		if t := &r.tasks[i]; t.last == 0 && !slices.Contains(t.nodes[:t.near], r.q.gw.cfg.Net.Self()) {
			uncovered = append(uncovered, t.sites)
			r.q.offer(t.sites, 1)
		}
	}
	var calls []*call
	for _, i := range tasks {
		t := &r.tasks[i]
		k := r.q.choose(t, worst, hedgeFor == nil)
		if k < 0 {
			if hedgeFor == nil {
				r.strand(i)
			}
			continue
		}
		load := t.work
		if t.last == 0 {
			load = max(load, t.weight)
		}
		t.last, t.tried, t.running, t.hopes = t.nodes[k], t.tried|1<<k, t.running|1<<k, t.hopes+1
		n := r.q.node(t.last)
		if n.call == nil {
			n.call = &call{node: t.last, hedgeFor: hedgeFor}
			calls, uncovered = append(calls, n.call), r.q.cover(uncovered, t.last)
		}
		n.call.tasks, n.call.work, n.load = append(n.call.tasks, i), n.call.work+t.work, n.load+load
	}
	for _, c := range calls {
		r.start(c)
	}
	return len(calls)
}

func (r *round) start(c *call) {
	method, body := r.exchange.request(c.tasks)
	if n := r.q.node(c.node); !n.used {
		n.used = true
		r.q.cost.Nodes++
	}
	r.q.cost.Requests++
	if c.node != r.q.gw.cfg.Net.Self() {
		r.q.cost.MovedBytes += int64(len(body))
	}
	c.sent, c.late = r.q.gw.rt.Now(), r.q.gw.peers.called(c.node, c.work)
	r.open = append(r.open, c)
	r.q.gw.rt.Go(func() {
		c.reply, c.moved, c.err = r.q.gw.cfg.Endpoint.Call(r.ctx, c.node, method, body)
		if c.err == nil && len(c.reply.Results) != len(c.tasks) {
			c.err = fmt.Errorf("got %d results, want %d", len(c.reply.Results), len(c.tasks))
		}
		r.q.gw.peers.returned(c, r.ctx.Err() != nil)
		r.mu.Lock()
		r.returned = append(r.returned, c)
		r.mu.Unlock()
		r.wake.Notify()
	})
}

// receive takes the results of a call, and sends the tasks that failed elsewhere.
func (r *round) receive(c *call) error {
	c.over = true
	r.q.cost.MovedBytes += int64(c.moved)
	if c.err == nil {
		r.q.replies = append(r.q.replies, c.reply.Buffers...)
	}
	failure, left := c.err, r.left
	for k, i := range c.tasks {
		t := &r.tasks[i]
		t.running &^= 1 << slices.Index(t.nodes, c.node)
		if t.done || c.err != nil {
			continue
		}
		if err := c.reply.Results[k].Err; err != nil {
			if err.Code != cluster.Unavailable && err.Code != cluster.Overloaded {
				return err
			}
			failure = err
			continue
		}
		if err := r.exchange.accept(i, c.reply.Results[k].Data); err != nil {
			return fmt.Errorf("the answer of node %d: %w", c.node, err)
		}
		t.done = true
		r.left--
	}
	if r.left < left {
		r.queued = append(r.queued, c.queued)
	}
	if failure != nil {
		r.lastFailure = fmt.Errorf("node %d: %w", c.node, failure)
		if c.err == nil {
			r.refused = true
			r.q.gw.peers.shun(c.node)
		}
		r.giveUp(c, down, "failed")
	} else if first := c.hedgeFor; first != nil && !first.over && 2*(r.q.gw.rt.Now()-c.sent) < c.sent-first.sent {
		r.q.gw.peers.shun(first.node)
	}
	return nil
}

// giveUp stops counting on a call. Its answer is still welcome.
func (r *round) giveUp(c *call, worst health, cause string) {
	if c.givenUp {
		return
	}
	c.givenUp, r.q.node(c.node).failed = true, true
	var orphans []int32
	for _, i := range c.tasks {
		t := &r.tasks[i]
		if t.hopes--; t.hopes == 0 && !t.done {
			orphans = append(orphans, i)
		}
	}
	if len(orphans) > 0 {
		r.countHedge(cause)
		r.send(orphans, worst, nil)
	}
}

func (r *round) countHedge(cause string) {
	r.q.cost.Hedges++
	r.q.gw.metrics.hedges.WithLabelValues(cause).Inc()
}

func (r *round) strand(i int32) {
	switch t := &r.tasks[i]; {
	case r.exchange.withdraw(i):
		t.done = true
		r.left--
	case !t.stranded:
		if len(r.stranded) == 0 {
			r.retryAt = r.q.gw.rt.Now() + r.retryAfter
		}
		t.stranded, r.stranded = true, append(r.stranded, i)
	}
}

// chase acts on the calls that are overdue, and retries stranded tasks.
func (r *round) chase(now time.Duration) {
	r.open = slices.DeleteFunc(r.open, func(c *call) bool { return c.over || c.givenUp })
	// While queries wait for their turn, a second copy of some work takes a turn from them.
	stuck, saturated := leastStuck, r.q.gw.windows[r.q.class].saturated()
	if saturated {
		stuck = time.Second
	}
	for _, c := range r.open { // hedges are appended, and wait for the next look
		switch age := now - c.sent; {
		case r.q.gw.peers.silent(c.node, c.sent):
			if !r.q.gw.peers.mayDesert() {
				continue
			}
			r.lastFailure = fmt.Errorf("node %d: %w", c.node, errSilent)
			r.giveUp(c, shunned, "silent")
		case age > max(stuck, 4*c.late) && r.q.gw.peers.mayHedge(c.node, age):
			r.q.gw.peers.shun(c.node)
			r.giveUp(c, healthy, "stuck")
		case age > c.late && !c.hedged && c.hedgeFor == nil && !saturated && r.q.gw.peers.mayHedge(c.node, age):
			c.hedged = true
			if r.send(slices.DeleteFunc(slices.Clone(c.tasks), r.isDone), healthy, c) > 0 {
				r.countHedge("late")
			}
		}
	}
	if len(r.stranded) == 0 || now < r.retryAt {
		return
	}
	again := slices.DeleteFunc(r.stranded, r.isDone)
	// The longer data is out of reach, the more queries wait for it, and their retries must not fill the cores.
	patience := lastRetry * time.Duration(min(1+r.q.gw.queries.Load()/retryCrowd, 4))
	r.stranded, r.retryAfter = nil, min(2*r.retryAfter, patience)
	for _, i := range again {
		t := &r.tasks[i]
		t.tried, t.stranded = t.running, false
	}
	// A node that seems down may be back, but it is not worth a second copy of work that is still running.
	running := slices.DeleteFunc(slices.Clone(again), func(i int32) bool { return r.tasks[i].running == 0 })
	r.send(slices.DeleteFunc(again, func(i int32) bool { return r.tasks[i].running != 0 }), down, nil)
	r.send(running, shunned, nil)
	if r.retryAfter > 2*firstRetry { // the query may fail, and must then know all that is out of reach
		r.q.pingSources(now)
	}
}

// stepAside gives up the query's place if the round waits for something other than cores, such as a lost node,
// a missing file or a slow disk. That costs the cluster nothing, and says nothing of its queues.
func (r *round) stepAside(age time.Duration) {
	fault := len(r.stranded) > 0 && r.refused ||
		slices.ContainsFunc(r.open, func(c *call) bool { return !c.over && !c.givenUp && r.q.gw.peers.gone(c.node) }) ||
		slices.ContainsFunc(r.stranded, func(i int32) bool { return slices.ContainsFunc(r.tasks[i].nodes, r.q.gw.peers.gone) })
	if fault {
		r.q.gw.noteOutage()
	}
	if r.q.place != nil && (fault || r.refused || age > goneAfter && !r.q.gw.peers.jammed()) {
		r.q.place.gate.Release(r.q.place.flow, 1)
		r.q.place = nil
	}
}

// pingSources pings the nodes that have some of the query's data, and no others: in a large cluster,
// each ping may need a new connection.
func (q *query) pingSources(now time.Duration) {
	var nodes []cluster.NodeID
	for _, g := range q.resolved {
		nodes = append(nodes, q.topo.Groups[g.at.Group].Members()...)
		for _, file := range g.Files {
			nodes = append(nodes, file.Holders...)
		}
	}
	slices.Sort(nodes)
	for _, id := range slices.Compact(nodes) {
		q.gw.peers.silent(id, now-time.Second)
	}
}

var errSilent = errors.New("no answer")

func (r *round) isDone(i int32) bool { return r.tasks[i].done }
