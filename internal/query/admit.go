package query

import (
	"context"
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/cluster"
	"github.com/shardline/shardline/internal/cluster/sched"
)

// newMemoryGate keeps one flow from taking all the memory, and from starting more than the cores can
// finish soon.
func newMemoryGate(rt sched.Runtime, bytes int64, cores int) *gate {
	perFlow := min(bytes/2, int64(max(8, cores))*32<<20)
	return newGate(rt, bytes, perFlow, func(class) int64 { return max(perFlow/8, 64<<20) })
}

// newCoreGate keeps some cores from all queries, if there are enough, so that writes and heartbeats never
// wait for one. Only huge queries have steps that take long, so they must leave a place for the others.
func newCoreGate(rt sched.Runtime, cores int) *gate {
	places := int64(cores + 1)
	if cores >= 4 {
		places = int64(cores - max(1, cores/8))
	}
	return newGate(rt, places, places, func(c class) int64 {
		if c == huge {
			return places - max(1, places/4)
		}
		return min(places, int64(cores))
	})
}

func (q *query) flow() flowKey { return flowKey{q.client, q.class} }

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

// checkQueue refuses a query if the queue for its class is so long that it would time out half done.
func (q *query) checkQueue(c class) error {
	if q.memory.delay(flowKey{q.client, c}) > q.timeout()/2 {
		return overloaded(c)
	}
	return nil
}

func overloaded(c class) error {
	return cluster.Errorf(cluster.Overloaded, "this node has too many queries of class %q waiting; try again shortly", c)
}

// reserve takes memory for the query. If it has to wait, it calls beforeWait first.
func (q *query) reserve(ctx context.Context, bytes int64, beforeWait func()) error {
	if err := q.checkQueue(q.class); err != nil || q.memory.tryAcquire(q.flow(), bytes) {
		return err
	}
	beforeWait()
	ctx, cancel := q.rt.WithTimeout(ctx, max(q.timeout()*2/3-(q.rt.Now()-q.began), 0))
	defer cancel()
	if q.memory.acquire(ctx, q.flow(), q.began, bytes) != nil {
		return overloaded(q.class)
	}
	return nil
}
