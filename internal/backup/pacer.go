package backup

import (
	"context"
	"io"
	"sync"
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
)

// pacer makes all of a node's transfers yield to its queries. On an idle node it does nothing.
type pacer struct {
	rt   sched.Runtime
	busy func() bool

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
	p.busyTill = max(p.busyTill, min(until+time.Millisecond, now+2*busyMemory))
	p.mu.Unlock()
	return sched.Sleep(ctx, p.rt, until-now)
}

// pacedReader reads from a disk, whose time counts too.
type pacedReader struct {
	meter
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
	meter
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
	return m.pacer.yield(m.ctx, bytes, m.rate, took)
}
