package api

import (
	"context"
	"net/http"
	"time"

	"github.com/shardline/shardline/internal/admission/limiter"
	"github.com/shardline/shardline/internal/admission/memory"
	"github.com/shardline/shardline/internal/model/chart"
)

// The times that a route can give its requests.
const (
	brief = chart.DefaultTimeout
	// byStep is for a request that states its own timeout, or goes on at its client's pace.
	byStep time.Duration = 0
)

const (
	// unmeteredBytes are part of what each connection is allowed. So a plain request never meets the limiter for them.
	unmeteredBytes = 32 << 10
	// urlCopies is how often a URL is held once its parameters have been parsed.
	urlCopies = 3
)

// meter is the memory.Meter of a request. What a query reads is counted by its permit at the gateway.
type meter struct {
	lease
	taken int64
	body  *input // if the answer needs what it was parsed into
}

// metered gives each request of a route its meter and its time.
func (s *server) metered(needs role, within time.Duration, serve handler) handler {
	return func(w *response, r *http.Request) error {
		w.meter.lease = lease{server: s, req: limiter.Request{Client: w.client}}
		defer w.meter.release()
		ctx := memory.WithMeter(r.Context(), &w.meter)
		if within != byStep {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, within)
			defer cancel()
		}
		if needs != writer { // only server.writing may refuse a write, whose sender may have left
			if err := w.meter.Take(ctx, urlCopies*int64(len(r.RequestURI))); err != nil {
				return err
			}
		}
		return serve(w, r.WithContext(ctx))
	}
}

// Take implements memory.Meter.
func (m *meter) Take(ctx context.Context, bytes int64) error {
	if m.taken += bytes; m.taken <= unmeteredBytes {
		return nil
	}
	return m.grow(ctx, m.taken)
}

// release gives back all that the request holds.
func (m *meter) release() {
	m.permit.Release()
	if m.body != nil {
		m.body.close()
	}
	m.permit, m.body, m.taken, m.held = nil, nil, 0, 0
}
