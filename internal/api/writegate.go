package api

import (
	"container/list"
	"context"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
)

var errWritesOverloaded = cluster.Errorf(cluster.Overloaded, "points are coming faster than the cluster can store them: try again")

// writeGate lets as many points into the cluster as it can store in a given time. Past that, more would only wait
// in its queues until they timed out, and be stored and sent again in vain.
//
// It decides for a whole request. If each group refused its own excess, nearly every request would lose some part.
type writeGate struct {
	target time.Duration // for a write's time in the cluster
	least  int           // points that may always be in flight

	mu       sync.Mutex
	limit    float64 // the points that the cluster has lately stored in the target time
	inFlight int
	stored   int // ever
	waiting  int
	queue    list.List // of *ticket
}

type ticket struct {
	points   int
	since    time.Time // in the queue, and then in the cluster
	stored   int       // the gate's count when it was let in
	admitted chan struct{}
}

// largeWritePoints parts the writes that have a gate of their own, so that a backfill does not hold up live points.
const largeWritePoints = 64 << 10

// writeGates is the gates for small and for large writes.
type writeGates struct{ small, large writeGate }

func newWriteGates() *writeGates {
	return &writeGates{
		small: writeGate{target: 600 * time.Millisecond, least: 2 * largeWritePoints},
		large: writeGate{target: 2 * time.Second, least: 2 * bulkPartPoints},
	}
}

func (gs *writeGates) of(points int) *writeGate {
	if points < largeWritePoints {
		return &gs.small
	}
	return &gs.large
}

// crowded reports whether a new write would wait too long. A burst that the cluster is about to take is no crowd.
func (g *writeGate) crowded() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	oldest := g.queue.Front()
	return oldest != nil && time.Since(oldest.Value.(*ticket).since) > g.target/2 && g.waiting > g.room()
}

func (g *writeGate) room() int { return max(g.least, int(g.limit)) }

// enter waits for the write's turn. The caller must then leave.
func (g *writeGate) enter(ctx context.Context, points int) (*ticket, error) {
	const requestPoints = 256 // what a request costs the cluster in itself
	t := &ticket{points: points + requestPoints, since: time.Now(), admitted: make(chan struct{})}
	g.mu.Lock()
	place := g.queue.PushBack(t)
	g.waiting += t.points
	g.admit()
	g.mu.Unlock()

	ctx, cancel := context.WithTimeout(ctx, 3*g.target)
	defer cancel()
	select {
	case <-t.admitted:
	case <-ctx.Done():
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	select {
	case <-t.admitted:
		return t, nil
	default:
		g.queue.Remove(place)
		g.waiting -= t.points
		return nil, errWritesOverloaded
	}
}

func (g *writeGate) admit() {
	for g.queue.Len() > 0 && g.inFlight < g.room() {
		t := g.queue.Remove(g.queue.Front()).(*ticket)
		g.waiting, g.inFlight = g.waiting-t.points, g.inFlight+t.points
		t.since, t.stored = time.Now(), g.stored
		close(t.admitted)
	}
}

// leave learns the cluster's rate from all that it stored while this write was in it.
func (g *writeGate) leave(t *ticket, stored bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.inFlight -= t.points; stored {
		g.stored += t.points
	}
	seen := float64(g.stored-t.stored) * float64(g.target) / float64(max(time.Since(t.since), time.Millisecond))
	g.limit += (seen - g.limit) * min(float64(t.points)/float64(max(g.least, g.inFlight+t.points)), 1) / 2
	g.admit()
}
