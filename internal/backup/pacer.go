package backup

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
)

const (
	// busyMemory is how long a node counts as busy after a query was seen at work.
	busyMemory = time.Second
	// restFactor leaves queries three quarters of the time of a disk that is slower than the rate.
	restFactor = 3
	// paceBytes is the least that is worth a look at the clock.
	paceBytes = 256 << 10
	// stallLimit ends a transfer that has stopped of itself.
	stallLimit = time.Minute
)

// pacer makes all of a node's transfers yield to its queries.
type pacer struct {
	rt      sched.Runtime
	busy    func() bool
	yielded atomic.Int64 // a time.Duration

	mu       sync.Mutex
	busyTill time.Duration
	next     time.Duration // when the work so far has been paid for
}

// yield waits until a busy node has paid for some work: bytes at the rate, and the time taken with a rest.
func (p *pacer) yield(ctx context.Context, bytes, rate int64, took time.Duration) error {
	busy, now := p.busy(), p.rt.Now()
	p.mu.Lock()
	if busy {
		p.busyTill = now + busyMemory
	}
	if now >= p.busyTill {
		p.next = now
		p.mu.Unlock()
		return nil
	}
	p.next = max(p.next, now) + max(time.Duration(float64(bytes)/float64(rate)*float64(time.Second)), restFactor*took)
	until := p.next
	p.mu.Unlock()
	p.yielded.Add(int64(until - now))
	return sched.Sleep(ctx, p.rt, until-now)
}

// pacedReader reads from a disk, whose time counts too.
type pacedReader struct {
	*meter
	r io.Reader
}

func (p *pacedReader) Read(b []byte) (int, error) {
	began := p.pacer.rt.Now()
	n, err := p.r.Read(b)
	if err != nil {
		return n, err
	}
	return n, p.count(n, p.pacer.rt.Now()-began)
}

type pacedWriter struct {
	*meter
	w io.Writer
}

func (p *pacedWriter) Write(b []byte) (int, error) {
	n, err := p.w.Write(b)
	if err != nil {
		return n, err
	}
	return n, p.count(n, 0)
}

// meter is one transfer's account with the pacer.
type meter struct {
	ctx   context.Context
	pacer *pacer
	rate  int64
	bytes int64
	took  time.Duration

	moves atomic.Int64 // odd while it yields
}

// begin starts a transfer, whose context ends if it stalls.
func (p *pacer) begin(ctx context.Context, rate int64) (_ context.Context, _ *meter, end func()) {
	ctx, cancel := context.WithCancel(ctx)
	m := &meter{ctx: ctx, pacer: p, rate: rate}
	p.rt.Go(func() {
		defer cancel()
		for seen := int64(0); sched.Sleep(ctx, p.rt, stallLimit) == nil; {
			moves := m.moves.Load()
			if moves == seen && moves%2 == 0 {
				return
			}
			seen = moves
		}
	})
	return ctx, m, cancel
}

func (m *meter) count(bytes int, took time.Duration) error {
	m.bytes, m.took = m.bytes+int64(bytes), m.took+took
	if m.bytes < paceBytes {
		return nil
	}
	return m.settle()
}

// settle must also end a transfer, or small files would go unpaid.
func (m *meter) settle() error {
	bytes, took := m.bytes, m.took
	m.bytes, m.took = 0, 0
	m.moves.Add(1)
	defer m.moves.Add(1)
	return m.pacer.yield(m.ctx, bytes, m.rate, took)
}
