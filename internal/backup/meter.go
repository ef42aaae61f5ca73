package backup

import (
	"context"
	"io"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/admission/pace"
	"github.com/shardline/shardline/internal/base/sched"
)

const (
	// paceBytes is the least that is worth a look at the clock.
	paceBytes = 256 << 10
	// stallLimit ends a transfer that has stopped of itself.
	stallLimit = time.Minute
)

// yield pays the node's budget for some bytes, and for the time that they took on its disk or its cores.
func (s *Service) yield(ctx context.Context, t *ticket, bytes int64, took time.Duration) error {
	return s.Background.Spend(ctx, pace.Backup, pace.Step{Bytes: bytes, Device: took, Rate: t.BusyRate})
}

// pacedReader reads from a disk, whose time counts too.
type pacedReader struct {
	*meter
	r io.Reader
}

func (p *pacedReader) Read(b []byte) (int, error) {
	began := p.service.Runtime.Now()
	n, err := p.r.Read(b)
	if err != nil {
		return n, err
	}
	return n, p.count(n, p.service.Runtime.Now()-began)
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

// meter is one transfer's account with the budget.
type meter struct {
	ctx     context.Context
	service *Service
	ticket  *ticket
	bytes   int64
	took    time.Duration

	moves atomic.Int64 // odd while it yields
}

// beginTransfer starts a transfer, whose context ends if it stalls.
func (s *Service) beginTransfer(ctx context.Context, t *ticket) (_ context.Context, _ *meter, end func()) {
	ctx, cancel := context.WithCancel(ctx)
	m := &meter{ctx: ctx, service: s, ticket: t}
	s.Runtime.Go(func() {
		defer cancel()
		for seen := int64(0); sched.Sleep(ctx, s.Runtime, stallLimit) == nil; {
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
	return m.service.yield(m.ctx, m.ticket, bytes, took)
}
