package gateway

import (
	"math"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/base/sched"
)

const (
	// calm is how long a window remembers congestion.
	calm = 2 * time.Second
	// overloadMemory is how long it remembers a refusal.
	overloadMemory = 5 * time.Second
	// jam is the queueing at which even one query for each gateway is too many.
	jam = 750 * time.Millisecond
	// overdue is the age at which a query no longer lets other clients' queries pass.
	overdue = 700 * time.Millisecond
)

// window limits how many queries of one class a gateway runs at once, so that the others wait here,
// where refusing them wastes nothing, and the cores of the whole cluster stay free for writes and heartbeats.
//
// A gateway cannot know the cluster's capacity, nor what other gateways ask of it. So, as in delay-based
// congestion control, the window grows while its queries meet short queues, and shrinks while they meet
// long ones. Distant nodes and fail-overs make a query long without making it queue.
type window struct {
	rt    sched.Runtime
	gate  *admission.Gate
	class admission.Class
	least float64
	usual float64 // the size that it returns to while it is not needed
	// One client may fill the window. Light classes have as many places again, so that others need not wait for it.
	shares float64

	mu          sync.Mutex
	size        float64       // below one, it is the part of the time that a place is in use
	interval    time.Duration // between two turns, on average, while all places are taken
	enteredAt   time.Duration
	congestedAt time.Duration
	refusedAt   time.Duration
}

func newWindow(rt sched.Runtime, c admission.Class, cores int) *window {
	const never = math.MinInt64 / 2
	w := &window{
		rt: rt, gate: admission.NewGate(rt, 0, nil), class: c, least: 0.125, usual: float64(cores), shares: 1,
		congestedAt: never, refusedAt: never,
	}
	switch c {
	case admission.Planning, admission.Panel: // too light to be the cause of congestion, unless there are many
		w.least, w.usual, w.shares = 4, 4*w.usual, 2
	case admission.Dashboard, admission.Listing:
		w.usual, w.shares = 2*w.usual, 2
	case admission.Huge, admission.Export: // these may queue for long behind their own bytes
		w.least, w.usual = 1, max(1, w.usual/4)
	default:
	}
	w.gate.Overdue = overdue
	w.resize(w.usual)
	return w
}

func (w *window) resize(size float64) {
	w.size, size = size, max(1, size)
	w.gate.Resize(int64(size*w.shares), func(admission.Class) int64 { return int64(size) })
}

// target returns how long a running query may wait, in all, for other queries' work. Gateways meet the same
// queues, so their windows would drift apart if small ones were not more patient than large ones.
func (w *window) target() time.Duration {
	if w.size < 1 {
		return jam
	}
	return 50*time.Millisecond + time.Duration(float64(200*time.Millisecond)/math.Sqrt(w.size))
}

// wait predicts how long it takes until so many queries have had their turn.
func (w *window) wait(ahead int) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	now, each := w.rt.Now(), w.interval
	switch {
	case w.class == admission.Huge: // it may be a second before the first has finished
		each = max(each, now-w.enteredAt)
	case now-w.congestedAt > calm+4*each: // the window is about to grow, or a node is being replaced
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
	_, waiters := w.gate.State()
	return waiters > 0 && w.congestedWithin(calm)
}

func (w *window) status() (size float64, waiters int) {
	_, waiters = w.gate.State()
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.size, waiters
}

// place is a running query's share of a window.
type place struct {
	*window
	flow     admission.Flow
	since    time.Duration
	company  int64         // the places taken then, this one included
	queued   time.Duration // lost in other queries' way
	cramped  bool          // it had to wait for memory
	finished bool          // if not, it might have queued for longer
}

// newPlace is for a query that has passed the gate.
func (w *window) newPlace(flow admission.Flow) *place {
	held, _ := w.gate.State()
	w.mu.Lock()
	defer w.mu.Unlock()
	w.enteredAt = w.rt.Now()
	return &place{window: w, flow: flow, since: w.enteredAt, company: held}
}

// queue adds to the time that the query has lost. If that is far too long, the window does not wait for its end.
func (p *place) queue(d time.Duration) {
	held, _ := p.gate.State()
	p.mu.Lock()
	defer p.mu.Unlock()
	alarm, before := 2*p.target(), p.queued
	if p.queued += d; before <= alarm && p.queued > alarm && p.size > 1 {
		p.shrink(0.5, held)
		p.interval = max(p.interval, (p.rt.Now()-p.since)/time.Duration(held))
	}
}

func (p *place) shrink(by float64, held int64) {
	least := p.least
	if p.queued < jam || float64(p.company) > p.shares { // it is no evidence against one at a time
		least = max(least, min(1, p.size))
	}
	p.resize(max(least, min(p.size, float64(held+1))-by*min(1, p.size)))
	p.congestedAt = p.rt.Now()
}

// settle adapts the window to a query that has ended, and returns how long its place should stay empty: at
// least restFactor times as long as it ran.
//
// The size moves by at most a half for each query, which is by half for each windowful. A full window that
// meets no queue at all doubles.
func (p *place) settle(restFactor float64) (rest time.Duration) {
	const longestRest = 4 * time.Second
	held, _ := p.gate.State()
	p.mu.Lock()
	defer p.mu.Unlock()
	target, full := p.target(), p.size < float64(2*held)
	step := float64(target-p.queued) / float64(2*max(target, p.queued))
	if p.cramped { // one place too many, however long it waited
		step = min(step, -0.25)
	}
	switch {
	case step < 0:
		p.shrink(-step, held)
	case !p.finished:
		return 0
	case full && p.queued < target/8:
		p.resize(p.size + 1)
	case full || p.size < p.usual:
		p.resize(p.size + step*min(1, p.size))
	default:
		p.resize(max(p.usual, p.size-step/8))
	}
	if p.size < 1 {
		p.congestedAt = p.rt.Now()
	}
	ran := p.rt.Now() - p.since
	rest = min(time.Duration(max(restFactor, 1/p.size-1)*float64(ran)), longestRest)
	p.interval += ((ran+rest)*2/time.Duration(p.company+held) - p.interval) / 4
	return rest
}
