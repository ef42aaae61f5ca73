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
	// burstTime is how long a queue may be long before it counts as overload.
	burstTime = 6 * time.Second
)

// window limits how many queries of one class a gateway runs at once, so that the others wait here,
// where refusing them wastes nothing, and the cores of the whole cluster stay free for writes and heartbeats.
//
// A gateway cannot know the cluster's capacity, nor what other gateways ask of it. So, as in delay-based
// congestion control, the window grows while its queries meet short queues, and shrinks while they meet
// long ones. Slow disks, distant nodes and fail-overs make a query long without making it queue.
type window struct {
	rt    sched.Runtime
	gate  *gate
	usual float64 // the size that it returns to while it is not needed
	// One client may fill the window. Light classes have as many places again, so that others need not wait for it.
	shares float64

	mu          sync.Mutex
	size        float64
	stay        time.Duration // how long a query keeps its place, on average
	congestedAt time.Duration
	longFrom    time.Duration // the queue has been long, with short breaks, from then until longAt
	longAt      time.Duration
}

func newWindow(rt sched.Runtime, c class, cores int) *window {
	const never = math.MinInt64 / 2
	w := &window{rt: rt, gate: newGate(rt, 0, nil), usual: float64(cores), shares: 1, congestedAt: never, longAt: never}
	if c < history {
		w.usual, w.shares = 4*w.usual, 2
	}
	w.resize(w.usual)
	return w
}

func (w *window) resize(size float64) {
	w.size = size
	w.gate.resize(int64(size*w.shares), func(class) int64 { return int64(size) })
}

// admits reports whether a query should join the queue. A burst may wait for much of its timeout, as the
// queue will drain. Under lasting overload a long queue would delay every answer and add none.
func (w *window) admits(flow flowKey, timeout time.Duration) bool {
	ahead, wait := w.gate.ahead(flow), w.gate.delay(flow)
	running, _ := w.gate.state()
	w.mu.Lock()
	defer w.mu.Unlock()
	now := w.rt.Now()
	if now-w.congestedAt < calm { // otherwise the window is about to grow
		wait = max(wait, time.Duration(ahead)*w.stay/time.Duration(max(1, running)))
	}
	if wait <= timeout/10 {
		return true
	}
	if now-w.longAt > burstTime {
		w.longFrom = now
	}
	w.longAt = now
	return wait <= timeout/4 && now-w.longFrom < burstTime
}

func (w *window) congested() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.rt.Now()-w.congestedAt < calm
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
	queued   time.Duration // lost in other queries' way
	finished bool          // if not, it might have queued for longer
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

// adapt moves the size by at most a half for each query, which is by half for each windowful.
func (w *window) adapt(p *place) {
	held, _ := w.gate.state()
	w.mu.Lock()
	defer w.mu.Unlock()
	now, running, target := w.rt.Now(), float64(held), queueingTarget(w.size)
	step := float64(target-p.queued) / float64(2*max(target, p.queued))
	switch {
	case step < 0:
		w.resize(max(1, min(w.size, running+1)+step))
		w.congestedAt = now
	case !p.finished:
		return
	case w.size < max(w.usual, 2*running):
		w.resize(w.size + step)
	default:
		w.resize(max(w.usual, w.size-step/8))
	}
	w.stay += (now - p.since - w.stay) / 4
}
