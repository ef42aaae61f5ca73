package scatter

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/base/tuning"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/liveness"
)

// Task is a part of a round that any of several nodes can do. It may be done more than once.
type Task struct {
	*Sites
	Work time.Duration // of one core, about

	tried    uint64 // a bit for each of Nodes
	running  uint64
	hopes    int8 // running calls that have not been given up
	done     bool
	stranded bool // it has no node left to try
}

// Done reports whether the task was answered or withdrawn.
func (t *Task) Done() bool { return t.done }

// Running reports whether some call with the task may still be answered.
func (t *Task) Running() bool { return t.running != 0 }

// Exchange is what the tasks of a round mean. Only the goroutine of Run calls it.
type Exchange interface {
	// Request encodes a call with some tasks. The function that it returns makes the call, in a goroutine of its
	// own, and may outlive the round.
	Request(node cluster.NodeID, tasks []int32) func(context.Context) (*Reply, error)
	// Withdraw is called when a task has nowhere left to go. It reports whether the round may end without the task.
	Withdraw(task int32) bool
}

// Reply is a node's answer to a call.
type Reply struct {
	// The goroutine of Run calls Arrived, if it is set, and then Accept for each task k of the call that is not done
	// yet. A *Refusal sends the task to another node, and any other error ends the round.
	Arrived func()
	Accept  func(k int) error
	// Report is nil if the node made none.
	Report *Report
	// Relayed says that it may have come through another node, and so proves nothing of the link to this one.
	Relayed bool
}

// Report is what a node says of a call, and of itself.
type Report struct {
	Took   time.Duration // from the call's arrival
	Waited time.Duration // the part of that spent behind other work
	Waits  chart.Waits   // all of Took, for the log
	Load   liveness.Load
}

// Refusal says that one node could not do a task, which another may.
type Refusal struct{ error }

// Refuse returns err as a *Refusal.
func Refuse(err error) error { return &Refusal{err} }

func (r *Refusal) Unwrap() error { return r.error }

// TimeoutError says that a round ended with tasks left.
type TimeoutError struct {
	LastFailure error
	Needed      []cluster.NodeID // those that could have done them, with repeats
	Queued      time.Duration    // how long the Session has spent behind others' work
}

func (e *TimeoutError) Error() string {
	if e.LastFailure == nil {
		return "some data could not be reached in time"
	}
	return "some data could not be reached in time: " + e.LastFailure.Error()
}

var errSilent = errors.New("no answer")

type call struct {
	node     cluster.NodeID
	tasks    []int32
	work     time.Duration
	hedgeFor *call
	sent     time.Duration
	late     time.Duration // after sent
	overdue  time.Duration // likewise

	reads                 bool // files
	second                bool // it is none of the round's first calls
	hedged, givenUp, over bool

	// The call's goroutine sets these, before it hands the call back.
	reply *Reply
	back  time.Duration // when it ended
	delay time.Duration // on its way
	err   error
}

type round struct {
	s        *Session
	ctx      context.Context
	exchange Exchange
	tasks    []Task
	left     int
	began    time.Duration
	open     []*call

	queued   []time.Duration // of each useful call
	last     *call           // the latest of those
	stranded []int32
	retryAt  time.Duration
	metQueue bool
	begun    bool // its first calls have left

	wake     sched.Signal
	mu       locks.Mutex[round]
	returned []*call
}

// Run sends each task to one node, in one call a node, and then to others as the need arises. It returns once every
// task is done. After a *TimeoutError, those that are not were out of reach until ctx ended.
func (s *Session) Run(ctx context.Context, e Exchange, tasks []Task) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	rt := s.d.rt
	r := &round{s: s, ctx: ctx, exchange: e, tasks: tasks, left: len(tasks), began: rt.Now(), wake: sched.NewSignal()}
	s.Rounds, s.LastFailure = s.Rounds+1, nil
	all := make([]int32, len(tasks))
	for i := range all {
		all[i] = int32(i)
	}
	r.move(all, liveness.Down)
	r.begun = true
	for looked := r.began; r.left > 0; {
		slept := rt.Now()
		tick := min(max(tuning.PingAfter/2, (slept-r.began)/8), tuning.DownAfter/2)
		_ = rt.Wait(ctx, r.wake, tick)
		if ctx.Err() != nil {
			return r.timeOut()
		}
		if err := r.collect(); err != nil {
			return err
		}
		// After oversleeping, this node was the slow one, and answers may be waiting to be read.
		now := rt.Now()
		if r.left > 0 && now-looked >= tick && (now-slept < 3*tick || now-looked > tuning.DownAfter) {
			looked = now
			r.chase(now)
			r.retry(now)
		}
	}
	s.observer.Queued(s.waits.add(r.queued))
	r.account()
	return nil
}

// account adds the time of a round that has ended to the Session's.
func (r *round) account() {
	c := r.last
	if c == nil {
		return
	}
	w := c.reply.Report.Waits
	w.Transit = max(0, c.back-c.sent-c.reply.Report.Took)
	if c.second {
		w.Retries = c.sent - r.began
	}
	r.s.Waits.Add(w)
}

func (r *round) timeOut() error {
	s := r.s
	met := r.met()
	s.observer.Meets(s.waits.add(met))
	err := &TimeoutError{LastFailure: s.LastFailure, Queued: s.waits.longest}
	if r.noteQueue(met); r.metQueue { // nodes serve the oldest first, so the newest may wait far longer than is reported
		err.Queued += s.d.rt.Now() - r.began
	}
	for i := range r.tasks {
		if !r.tasks[i].done {
			err.Needed = append(err.Needed, r.tasks[i].Nodes...)
		}
	}
	return err
}

// move sends tasks to nodes no worse than worst. Those that have no such node are withdrawn or left for later.
func (r *round) move(tasks []int32, worst liveness.Health) {
	for _, i := range r.send(tasks, upTo(worst), nil) {
		r.strand(i)
	}
}

// send starts calls for the tasks, and returns those that it found no node for.
func (r *round) send(tasks []int32, within reach, hedgeFor *call) (unsent []int32) {
	s := r.s
	s.Refresh()
	r.planCalls(tasks, within)
	var calls []*call
	for _, i := range tasks {
		t := &r.tasks[i]
		k := s.choose(t, within)
		if k < 0 {
			unsent = append(unsent, i)
			continue
		}
		if t.Last == 0 {
			s.Assign(t.Nodes[k], max(t.Work, t.Weight))
		} else {
			s.Assign(t.Nodes[k], t.Work)
		}
		t.Last, t.tried, t.running, t.hopes = t.Nodes[k], t.tried|1<<k, t.running|1<<k, t.hopes+1
		v := s.view(t.Last)
		if v.call == nil {
			v.call, v.planned = &call{node: t.Last, hedgeFor: hedgeFor, second: r.begun}, true
			calls = append(calls, v.call)
		}
		c := v.call
		c.tasks, c.work, c.reads = append(c.tasks, i), c.work+s.expected(t.Work), c.reads || t.Key != 0
	}
	for _, c := range calls {
		slices.Sort(c.tasks)
		r.start(c)
	}
	return unsent
}

func (r *round) start(c *call) {
	s, d := r.s, r.s.d
	do := r.exchange.Request(c.node, c.tasks)
	if v := s.view(c.node); !v.used {
		v.used = true
		s.Nodes++
	}
	s.Calls++
	c.sent = d.rt.Now()
	c.late, c.overdue = d.limits(c.work)
	if slices.ContainsFunc(c.tasks, func(i int32) bool { return r.tasks[i].Copies }) {
		c.late = max(c.late, c.overdue)
	}
	r.open = append(r.open, c)
	d.Peers.Sent(c.node, c.work)
	d.rt.Go(func() {
		c.reply, c.err = do(r.ctx)
		c.back = d.rt.Now()
		d.Peers.Sent(c.node, -c.work)
		switch {
		case c.err != nil && r.ctx.Err() != nil:
		case c.err != nil:
			d.Peers.Failed(c.node)
		case c.reply.Relayed:
		case c.reply.Report == nil:
			d.Peers.Heard(c.node)
		default:
			report := c.reply.Report
			c.delay = d.Peers.Answered(c.node, c.sent, report.Took, report.Load)
			d.answered(c.work, d.rt.Now()-c.sent)
		}
		r.mu.Lock()
		r.returned = append(r.returned, c)
		r.mu.Unlock()
		r.wake.Notify()
	})
}

func (r *round) collect() error {
	r.mu.Lock()
	returned := r.returned
	r.returned = nil
	r.mu.Unlock()
	for _, c := range returned {
		if err := r.receive(c); err != nil {
			return err
		}
	}
	return nil
}

// receive takes the results of a call, and sends the tasks that failed elsewhere.
func (r *round) receive(c *call) error {
	c.over = true
	if c.err == nil && c.reply.Arrived != nil {
		c.reply.Arrived()
	}
	failure, left := c.err, r.left
	for k, i := range c.tasks {
		t := &r.tasks[i]
		t.running &^= 1 << slices.Index(t.Nodes, c.node)
		if t.done || c.err != nil {
			continue
		}
		err := c.reply.Accept(k)
		if _, refused := errors.AsType[*Refusal](err); refused {
			failure = err
			continue
		}
		if err != nil {
			return err
		}
		t.done = true
		r.left--
	}
	if r.left < left && c.reply.Report != nil {
		r.queued = append(r.queued, c.reply.Report.Waited+tuning.TransitWeight*c.delay)
		r.last = c
	}
	if failure != nil {
		r.s.LastFailure = fmt.Errorf("%s: %w", r.s.d.Peers.Name(c.node), failure)
		if c.err == nil {
			r.s.shun(c.node)
			r.refusedBy(c.node)
		}
		r.giveUp(c, liveness.Down, "failed")
	} else if first := c.hedgeFor; first != nil && !first.over && r.s.standsOut(c.sent-first.sent) && 2*(r.s.d.rt.Now()-c.sent) < c.sent-first.sent {
		r.s.shun(first.node)
	}
	return nil
}

func (s *Session) shun(node cluster.NodeID) {
	if !s.Far {
		s.d.Peers.Shun(node)
	}
}
