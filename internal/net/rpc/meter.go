package rpc

import (
	"context"
	"sync/atomic"

	"github.com/shardline/shardline/internal/model/cluster"
)

// Meter counts the bytes of the calls that a node makes to serve one request.
type Meter struct {
	Moved  atomic.Int64
	Upkeep atomic.Int64 // the part of those that moved under AsUpkeep

	taken, allowed atomic.Int64
	ask            func(ctx context.Context, total int64) (allowed int64, _ error)
}

type meterKey struct{}

type metering struct {
	*Meter
	upkeep bool
}

// WithMeter returns a context under which a Metered network counts all that crosses between nodes.
func WithMeter(ctx context.Context, m *Meter) context.Context {
	return context.WithValue(ctx, meterKey{}, metering{Meter: m})
}

// AsUpkeep returns a context for fetching what the node should have in any case, or what a plan has paid for. No limit applies to it.
func AsUpkeep(ctx context.Context) context.Context {
	if m, ok := ctx.Value(meterKey{}).(metering); ok {
		return context.WithValue(ctx, meterKey{}, metering{m.Meter, true})
	}
	return ctx
}

// Limit lets the request Take so many bytes, and then as many as ask allows. It must come before the request's work.
func Limit(ctx context.Context, allowed int64, ask func(ctx context.Context, total int64) (allowed int64, _ error)) {
	if m, ok := ctx.Value(meterKey{}).(metering); ok {
		m.allowed.Store(allowed)
		m.ask = ask
	}
}

// Take comes before so many bytes of points are fetched, which they must not be if it fails.
func Take(ctx context.Context, bytes int64) error {
	m, ok := ctx.Value(meterKey{}).(metering)
	if !ok || !m.limited() {
		return nil
	}
	total := m.taken.Add(bytes)
	if bytes == 0 || total <= m.allowed.Load() {
		return nil
	}
	allowed, err := m.ask(ctx, total)
	if err != nil {
		m.taken.Add(-bytes)
		return err
	}
	m.allowed.Store(allowed) // if that lowers it, the next one asks again
	return nil
}

// GiveBack undoes a Take of bytes that did not come.
func GiveBack(ctx context.Context, bytes int64) {
	if m, ok := ctx.Value(meterKey{}).(metering); ok && m.limited() {
		m.taken.Add(-bytes)
	}
}

// Limited reports whether Take can fail.
func Limited(ctx context.Context) bool {
	m, ok := ctx.Value(meterKey{}).(metering)
	return ok && m.limited()
}

func (m metering) limited() bool { return m.ask != nil && !m.upkeep }

// Metered is a Network that heeds WithMeter.
type Metered struct{ Network }

// Call implements Caller.
func (m Metered) Call(ctx context.Context, to cluster.NodeID, method string, request []byte) ([]byte, error) {
	reply, err := m.Network.Call(ctx, to, method, request)
	if meter, ok := ctx.Value(meterKey{}).(metering); ok && to != m.Self() {
		bytes := int64(len(request) + len(reply))
		if meter.Moved.Add(bytes); meter.upkeep {
			meter.Upkeep.Add(bytes)
		}
	}
	return reply, err
}
