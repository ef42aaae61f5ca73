package backup

import (
	"context"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/liveness"
)

const (
	// mostDelay is the queue that transfers may cause. Twice as much would pass for a silent node.
	mostDelay = 80 * time.Millisecond
	lookEvery = 100 * time.Millisecond
	// Rates are in bytes a second. The first grows by rush at each look, until it has been too much once.
	firstRate, leastRate = 16 << 20, 1 << 20
	rush, growth, cut    = 1.2, 1.02, 0.85
)

// throttle keeps all of a node's transfers just below what its link can take. Left to TCP they fill the link's
// buffers, so that heartbeats come late, leaders change, and each change discards a step of a restore.
type throttle struct {
	rt    sched.Runtime
	delay func() time.Duration // measures the queue that a small message now meets
	line  sched.Semaphore

	mu       sync.Mutex
	rate     float64       // zero while nothing moves
	next     time.Duration // when the bytes so far have been paid for
	limiting bool          // a transfer has waited since the last look
}

func newThrottle(rt sched.Runtime, delay func() time.Duration) *throttle {
	return &throttle{rt: rt, delay: delay, line: sched.NewSemaphore(1)}
}

// take waits until so many more bytes may move. Transfers book no time ahead, so a new rate applies at once.
func (t *throttle) take(ctx context.Context, bytes int64) error {
	const slack = 5 * time.Millisecond // makes up for oversleeping
	if err := t.line.Acquire(ctx, t.rt); err != nil {
		return err
	}
	defer t.line.Release()
	t.mu.Lock()
	if t.rate == 0 {
		t.rate = firstRate
		t.rt.Go(t.watch)
	}
	now := t.rt.Now()
	wait := t.next - now
	t.next, t.limiting = max(t.next, now-slack)+time.Duration(float64(bytes)/t.rate*float64(time.Second)), t.limiting || wait > 0
	t.mu.Unlock()
	if wait <= 0 {
		return nil
	}
	return sched.Sleep(ctx, t.rt, wait)
}

// watch adjusts the rate until the transfers have ended.
func (t *throttle) watch() {
	const idleAfter = 5 * time.Second
	for step, moving := rush, true; moving; {
		_ = sched.Sleep(context.Background(), t.rt, lookEvery)
		delay := t.delay()
		t.mu.Lock()
		switch {
		case t.rt.Now() > t.next+idleAfter:
			t.rate, moving = 0, false
		case delay > mostDelay:
			t.rate, step = max(leastRate, t.rate*cut), growth
		case t.limiting:
			t.rate *= step
		}
		t.limiting = false
		t.mu.Unlock()
	}
}

// linkDelay pings two other nodes, and returns how long the first answer was held up. One of them may be paused.
func (s *Service) linkDelay() time.Duration {
	const longest = 500 * time.Millisecond
	ctx, cancel := s.Runtime.WithTimeout(context.Background(), longest)
	defer cancel()
	nodes, answered := s.Control.Topology().Nodes, sched.NewSignal()
	var first sync.Once
	var delay time.Duration
	asked := 0
	for i, turn := 0, int(s.Runtime.Rand()>>33); i < len(nodes) && asked < 2; i++ {
		node := nodes[(turn+i)%len(nodes)]
		if node.State != cluster.Active || node.ID == s.Net.Self() || s.Peers.Status(node.ID).Health == liveness.Down {
			continue
		}
		asked++
		s.Runtime.Go(func() {
			if s.Peers.Ping(ctx, node.ID) != nil {
				s.Peers.Doubt(node.ID)
				return
			}
			held := s.Peers.Status(node.ID).Delay
			first.Do(func() { delay = held })
			answered.Notify()
		})
	}
	if asked > 0 && s.Runtime.Wait(ctx, answered, sched.Forever) != nil {
		return longest
	}
	return delay
}
