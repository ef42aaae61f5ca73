package api

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/socket"
)

const (
	// bulkMemoryWait is how long a bulk write waits for memory while no other is at work, whose end would bring some.
	bulkMemoryWait = 10 * time.Second
	// overdrawAfter is how long it waits before it passes its share.
	overdrawAfter = 100 * time.Millisecond
	memoryLook    = 10 * time.Millisecond
	senderLook    = time.Second
)

var errSenderLeft = cluster.Errorf(cluster.Unavailable, "the sender has left")

// whileAwaited returns a context that ends soon after a request's sender has left. The request's own ends only if all
// of the body has been read, and then at once, which would lose a short write that is sent with no wait for its answer.
func whileAwaited(r *http.Request) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(r.Context()))
	go func() {
		defer cancel()
		for sched.Sleep(ctx, sched.Real, senderLook) == nil && r.Context().Err() == nil && !socket.PeerHasLeft(r.Context()) {
		}
	}()
	return ctx, cancel
}

// streams is the bulk writes of a node.
//
// Each keeps its record batch while it asks for more memory, so several can wait for each other. One at a time may
// therefore pass its share. It then goes on, and all others get their turns after it. So may a post whose sender has left.
type streams struct {
	working   atomic.Int64 // those that do not wait for memory
	overdrawn atomic.Pointer[lease]
}

func (s *streams) enter(l *lease) (leave func()) {
	s.working.Add(1)
	return func() {
		s.working.Add(-1)
		l.permit.Release()
		s.overdrawn.CompareAndSwap(l, nil)
	}
}

// settle lets another stream overdraw, if this one is back within its share.
func (s *streams) settle(l *lease) {
	if s.overdrawn.Load() == l && l.permit.TryGrow(l.held) {
		s.overdrawn.Store(nil)
	}
}

// await grows the lease of a stream that can free nothing.
func (s *streams) await(ctx context.Context, l *lease, bytes int64) error {
	if bytes > l.largest() {
		return l.tooLarge()
	}
	s.working.Add(-1)
	defer s.working.Add(1)
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	rt := l.server.Runtime
	began := rt.Now()
	hopeful := began
	meanwhile := func() {
		l.evictFor(bytes)
		if s.working.Load() > 0 {
			hopeful = rt.Now()
		} else if rt.Now()-hopeful > bulkMemoryWait {
			giveUp()
		}
	}
	if l.permit == nil {
		return l.queue(ctx, bytes, meanwhile)
	}
	// It stays out of the queue, where it could be behind one that waits for what it holds.
	for !l.tryGrow(bytes) && (rt.Now()-began < overdrawAfter && s.overdrawn.Load() != l || !s.overdraw(l, bytes)) {
		meanwhile()
		if sched.Sleep(ctx, rt, memoryLook) != nil {
			return errNoMemory
		}
	}
	return nil
}

func (s *streams) overdraw(l *lease, bytes int64) bool {
	first := s.overdrawn.CompareAndSwap(nil, l)
	if s.overdrawn.Load() != l {
		return false
	}
	if l.permit.Overdraw(bytes) {
		l.held = bytes
		return true
	}
	if first {
		s.overdrawn.Store(nil)
	}
	return false
}
