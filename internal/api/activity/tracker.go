package activity

import (
	"sync"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
)

const (
	periods, period = 5, time.Minute
	// Window is how far back a report looks, less what is left of the present minute.
	Window = periods * period
)

// Tracker follows one node's requests. It is safe for concurrent use.
type Tracker struct {
	rt sched.Runtime

	mu      sync.Mutex
	running map[*Running]struct{}
	recent  [periods]struct {
		ledger
		number time.Duration // of its period
	}
}

// NewTracker returns one that has seen nothing.
func NewTracker(rt sched.Runtime) *Tracker {
	return &Tracker{rt: rt, running: map[*Running]struct{}{}}
}

// Running is a query that a Tracker lists until End.
type Running struct {
	tracker *Tracker
	query   Query
	began   time.Duration
}

// Begin lists a query that began some time ago.
func (t *Tracker) Begin(q Query) *Running {
	r := &Running{t, q, t.rt.Now() - q.Age}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.running[r] = struct{}{}
	return r
}

// End may be called on nil.
func (r *Running) End() {
	if r == nil {
		return
	}
	r.tracker.mu.Lock()
	defer r.tracker.mu.Unlock()
	delete(r.tracker.running, r)
}

// Count adds to what a client has used.
func (t *Tracker) Count(client string, used Usage) {
	t.mu.Lock()
	defer t.mu.Unlock()
	number := t.rt.Now() / period
	p := &t.recent[number%periods]
	if p.number != number {
		p.ledger, p.number = ledger{}, number
	}
	p.add(client, used)
}

// Report names the node in its queries.
func (t *Tracker) Report(node string) Report {
	var sum Sum
	for _, part := range t.parts(node) {
		sum.Add(&part)
	}
	return sum.Report()
}

// parts only copies, since requests wait for the lock.
func (t *Tracker) parts(node string) []Report {
	t.mu.Lock()
	defer t.mu.Unlock()
	now, parts := t.rt.Now(), []Report{{RunningCount: int64(len(t.running))}}
	for r := range t.running {
		q := r.query
		q.Node, q.Age = node, now-r.began
		parts[0].Running = append(parts[0].Running, q)
	}
	for i := range t.recent {
		if p := &t.recent[i]; now/period-p.number < periods {
			parts = append(parts, Report{Clients: p.clients(), Others: p.others})
		}
	}
	return parts
}
