package gateway

import (
	"context"
	"math/bits"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
)

const (
	// An answer keeps its place in the window while it is sent, for at most about as long as encoding it
	// could take. Encoding costs as much as sampling, but a slow reader costs nothing.
	encodingTime, encodingTimePerPoint = 20 * time.Millisecond, time.Microsecond
	// While ordinary queries meet long queues, a huge query or an export leaves its place empty for restFactor
	// times as long as it ran. One for each gateway can be too many, as it spreads over all cores.
	restFactor = 3
	restMemory = 10 * time.Second
)

// newMemoryGate keeps one flow from taking all the memory.
func newMemoryGate(rt sched.Runtime, bytes int64) *admission.Gate {
	return admission.NewGate(rt, bytes, func(admission.Class) int64 { return bytes / 2 })
}

func (q *query) flow() admission.Flow { return admission.Flow{Client: q.client, Class: q.class} }

// kind is the same for requests that probably have the same class.
func (q *query) kind() uint64 {
	h := uint64(q.spec.Points)<<8 ^ uint64(bits.Len64(uint64(q.spec.End-q.spec.Start))) ^ uint64(len(q.scope.Exact))<<44
	for _, text := range q.scope.Selectors {
		h = h*31 + xxhash.Sum64String(text)
	}
	if len(q.scope.Exact) > 0 {
		h = h*31 + xxhash.Sum64String(q.scope.Exact[0].Device)
	}
	return h
}

// checkQueues refuses a query that would wait too long.
func (q *query) checkQueues() error {
	if q.gw.inOutage() {
		return nil
	}
	w := q.gw.windows[q.class]
	if w.refuses(w.gate.Ahead(q.flow()), q.timeout()) || max(w.gate.Delay(q.flow()), q.gw.memory.Delay(q.flow())) > q.timeout()/2 {
		return overloaded(q.class)
	}
	return nil
}

func overloaded(c admission.Class) error {
	return cluster.Errorf(cluster.Overloaded, "the cluster has too many queries of class %q waiting; try again shortly", c)
}

// take gets size from a gate, while there is time left to use it. If it has to wait, it calls beforeWait first.
func (q *query) take(ctx context.Context, g *admission.Gate, size int64, beforeWait func(), hopeless func(ahead int) bool) error {
	if g.TryAcquire(q.flow(), size) {
		return nil
	}
	beforeWait()
	left := max(q.timeout()-(q.gw.rt.Now()-q.began), 0)
	ctx, cancel := q.gw.rt.WithTimeout(ctx, left*2/3)
	defer cancel()
	switch {
	case g.Acquire(ctx, q.flow(), q.began, size, hopeless) == nil:
		return nil
	case left < q.timeout()/3 || q.gw.inOutage():
		return unavailable("some nodes or files are out of reach, and waiting for them has left no time for this query", q.wholeScope())
	}
	return overloaded(q.class)
}

// noteOutage is called when a query has to wait for a lost node or file. When that comes back, all who have waited go on at
// once. The queues will then be long for a moment, which is no reason to refuse anybody.
func (gw *Gateway) noteOutage() { gw.outageTil.Store(int64(gw.rt.Now() + calm)) }

func (gw *Gateway) inOutage() bool { return int64(gw.rt.Now()) < gw.outageTil.Load() }

// admit opens the snapshot and waits for the query's turn, or refuses it. A fail-over of the control group
// thus takes up no places.
func (q *query) admit(ctx context.Context) error {
	if err := q.checkQueues(); err != nil {
		return err
	}
	if err := q.openSnapshot(ctx); err != nil {
		return err
	}
	if q.gw.rt.Now()-q.began > time.Second {
		q.gw.noteOutage()
	}
	return q.enter(ctx, func() {})
}

// changeClass moves a planned query to its true class.
func (q *query) changeClass(ctx context.Context, c admission.Class, beforeWait func()) error {
	if c == q.class {
		return nil
	}
	q.finish()
	q.class = c
	if err := q.checkQueues(); err != nil {
		return err
	}
	return q.enter(ctx, beforeWait)
}

// enter waits for a place in the window of the query's class. The query gives it up when it ends, if not before.
func (q *query) enter(ctx context.Context, beforeWait func()) error {
	w, began := q.gw.windows[q.class], q.gw.rt.Now()
	err := q.take(ctx, w.gate, 1, beforeWait, func(ahead int) bool {
		return !q.gw.inOutage() && w.hopeless(ahead, q.gw.rt.Now()-began, q.timeout())
	})
	if err == nil {
		q.takePlace()
	}
	return err
}

func (q *query) takePlace() { q.place = q.gw.windows[q.class].newPlace(q.flow()) }

// leave gives up the query's place, if it has one.
func (q *query) leave() {
	if q.place != nil {
		q.gw.vacate(q.place)
		q.place = nil
	}
}

// finish is leave for a query that has done all its work.
func (q *query) finish() {
	if q.place != nil {
		q.place.finished = true
	}
	q.leave()
}

// leaveOnceSent passes the query's place on to its answer, and returns the function to call when that is sent.
func (q *query) leaveOnceSent(points int) func() {
	e, p, sent := q.gw, q.place, sched.NewSignal()
	if q.place = nil; p != nil {
		p.finished = true
		e.rt.Go(func() {
			_ = e.rt.Wait(context.Background(), sent, encodingTime+time.Duration(points)*encodingTimePerPoint)
			e.vacate(p)
		})
	}
	return sent.Notify
}

func (gw *Gateway) vacate(p *place) {
	factor, hurt := 0.0, func(w *window) bool { return w.congestedWithin(restMemory) }
	if (p.class == admission.Huge || p.class == admission.Export) && slices.ContainsFunc(gw.windows[:admission.Huge], hurt) {
		factor = restFactor
	}
	rest := p.settle(factor)
	if rest == 0 {
		p.gate.Release(p.flow, 1)
		return
	}
	gw.rt.Go(func() {
		_ = sched.Sleep(context.Background(), gw.rt, rest)
		p.gate.Release(p.flow, 1)
	})
}

// noteQueueing adds to the time that the query has lost in other queries' way.
func (q *query) noteQueueing(d time.Duration) {
	if q.place != nil {
		q.place.queue(d)
	}
}

// reserve takes memory for the query. If it has to wait, it calls beforeWait first.
func (q *query) reserve(ctx context.Context, bytes int64, beforeWait func()) error {
	return q.take(ctx, q.gw.memory, bytes, func() {
		beforeWait()
		if q.place != nil {
			q.place.cramped = true
		}
	}, nil)
}
