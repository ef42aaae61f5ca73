package memory

import "context"

// Meter counts what one request holds, until its answer has been encoded. It is for the request's goroutine.
type Meter interface {
	// Take waits briefly for so many bytes more. Its error is the request's refusal.
	Take(ctx context.Context, bytes int64) error
}

type meterKey struct{}

// WithMeter returns the context of a request that has one.
func WithMeter(ctx context.Context, m Meter) context.Context {
	return context.WithValue(ctx, meterKey{}, m)
}

// Take draws on the meter of the request that ctx belongs to, if any. Call it before the bytes are allocated.
func Take(ctx context.Context, bytes int) error {
	if m, ok := ctx.Value(meterKey{}).(Meter); ok {
		return m.Take(ctx, int64(bytes))
	}
	return nil
}
