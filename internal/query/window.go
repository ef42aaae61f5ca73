package query

import (
	"math"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/cluster/sched"
)

const (
	// calm is how long a window remembers congestion.
	calm = 2 * time.Second
	// overdue is the age at which a query no longer lets other clients' queries pass.
	overdue = 700 * time.Millisecond
	// overloadMemory is how long it remembers a refusal.
	overloadMemory = 5 * time.Second
)

// window limits how many queries of one class a gateway runs at once, so that the others wait here,
// where refusing them wastes nothing, and the cores of the whole cluster stay free for writes and heartbeats.
//
// A gateway cannot know the cluster's capacity, nor what other gateways ask of it. So, as in delay-based
// congestion control, the window grows while its queries meet short queues, and shrinks while they meet
// long ones. Distant nodes and fail-overs make a query long without making it queue.
type window struct {
	rt    sched.Runtime
	gate  *gate
	class class
	least float64
	usual float64 // the size that it returns to while it is not needed
	// One client may fill the window. Light classes have as many places again, so that others need not wait for it.
	shares float64

	mu          sync.Mutex
	size        float64
	interval    time.Duration // between two turns, on average, while all places are taken
	enteredAt   time.Duration
	congestedAt time.Duration
	refusedAt   time.Duration
}

func newWindow(rt sched.Runtime, c class, cores int) *window {
	const never = math.MinInt64 / 2
	w := &window{rt: rt, gate: newGate(rt, 0, nil), class: c, least: 1, usual: float64(cores), shares: 1, congestedAt: never, refusedAt: never}
	switch c {
	case planning, panel: // too light to be the cause of congestion, unless there are many
		w.least, w.usual, w.shares = 4, 4*w.usual, 2
	case dashboard, listing:
		w.usual, w.shares = 2*w.usual, 2
	case huge, export:
		w.usual = max(1, w.usual/4)
	default:
	}
	w.gate.overdue = overdue
	w.resize(w.usual)
	return w
}

func (w *window) resize(size float64) {
	w.size = size
	w.gate.resize(int64(size*w.shares), func(class) int64 { return int64(size) })
}

// wait predicts how long it takes until so many queries have had their turn.
func (w *window) wait(ahead int) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	now, each := w.rt.Now(), w.interval
	switch {
	case w.class == huge: // it may be a second before the first has finished
		each = max(each, now-w.enteredAt)
	case now-w.congestedAt > calm: // the window is about to grow, or a node is being replaced
		return 0
	}
	return time.Duration(ahead) * each
}

// refuses reports whether a query should not join the queue behind so many. A burst may wait for a fifth of
// its timeout. Once some are refused, a long queue would delay every answer and add none, so that is halved.
func (w *window) refuses(ahead int, timeout time.Duration) bool {
	limit := timeout / 5
	if w.overloaded() {
		limit /= 2
	}
	if w.wait(ahead) <= limit {
		return false
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.refusedAt = w.rt.Now()
	return true
}

// hopeless reports whether a query should leave a queue that has turned out slower than it seemed.
func (w *window) hopeless(ahead int, waited, timeout time.Duration) bool {
	wait := w.wait(ahead + 1)
	return wait > 0 && w.overloaded() && waited+wait > timeout/6 || wait > timeout/3
}

func (w *window) overloaded() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.rt.Now()-w.refusedAt < overloadMemory
}

func (w *window) congestedWithin(d time.Duration) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.rt.Now()-w.congestedAt < d
}

// saturated reports whether queries wait here because the cluster is busy.
func (w *window) saturated() bool {
	_, waiters := w.gate.state()
	return waiters > 0 && w.congestedWithin(calm)
}

func (w *window) state() (size, waiters int) {
	_, waiters = w.gate.state()
	w.mu.Lock()
	defer w.mu.Unlock()
	return int(w.size), waiters
}

// place is a running query's share of a window.
type place struct {
	window   *window
	flow     flowKey
	since    time.Duration
	company  int64         // the places taken then, this one included
	queued   time.Duration // lost in other queries' way
	cramped  bool          // it had to wait for memory
	finished bool          // if not, it might have queued for longer
}

// newPlace is for a query that has passed the gate.
func (w *window) newPlace(flow flowKey) *place {
	held, _ := w.gate.state()
	w.mu.Lock()
	defer w.mu.Unlock()
	w.enteredAt = w.rt.Now()
	return &place{window: w, flow: flow, since: w.enteredAt, company: held}
}

func (p *place) leave() {
	p.window.adapt(p)
	p.window.gate.release(p.flow, 1)
}

// queueingTarget returns how long a running query may wait, in all, for other queries' work. Gateways meet
// the same queues, so their windows would drift apart if small ones were not more patient than large ones.
func queueingTarget(size float64) time.Duration {
	return 50*time.Millisecond + time.Duration(float64(200*time.Millisecond)/math.Sqrt(size))
}

// adapt moves the size by at most a half for each query, which is by half for each windowful. A full window
// that meets no queue at all doubles.
func (w *window) adapt(p *place) {
	held, _ := w.gate.state()
	w.mu.Lock()
	defer w.mu.Unlock()
	now, running, target := w.rt.Now(), float64(held), queueingTarget(w.size)
	step := float64(target-p.queued) / float64(2*max(target, p.queued))
	if p.cramped { // one place too many, however long it waited
		step = min(step, -0.25)
	}
	switch {
	case step < 0:
		w.resize(max(w.least, min(w.size, running+1)+step))
		w.congestedAt = now
	case !p.finished:
		return
	case w.size < 2*running && p.queued < target/8:
		w.resize(w.size + 1)
	case w.size < max(w.usual, 2*running):
		w.resize(w.size + step)
	default:
		w.resize(max(w.usual, w.size-step/8))
	}
	w.interval += ((now-p.since)*2/time.Duration(p.company+held) - w.interval) / 4
}
