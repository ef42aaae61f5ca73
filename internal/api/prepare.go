package api

import (
	"context"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/admission/limiter"
)

// smallPreparation is the most memory of a step that is too short to wait for a turn.
const smallPreparation = 128 << 10

// prepare runs a step that a query takes before it is admitted, and that needs about so much memory. A large one is leased
// and takes a turn on the cores, as the parsing of a write does. release gives the memory back.
func (s *server) prepare(ctx context.Context, client string, bytes int64, step func()) (release func(), err error) {
	if bytes <= smallPreparation {
		step()
		return func() {}, nil
	}
	l := &lease{server: s, req: limiter.Request{Client: client, Cost: admission.Cost{Cores: 2 * admission.Smallest}}}
	// A request may hold three: for its statements, their windows and a subquery's. They must fit in the half that one client may have.
	if err := l.grow(ctx, min(bytes, s.MemoryBytes/8)); err != nil {
		return nil, err
	}
	s.Turns.Parse(client, true, step)
	return l.permit.Release, nil
}

// Prepare is server.prepare.
func (m mounted) Prepare(ctx context.Context, bytes int64, step func()) (release func(), err error) {
	return m.server.prepare(ctx, m.client, bytes, step)
}
