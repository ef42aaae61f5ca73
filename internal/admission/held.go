package admission

import (
	"context"
	"time"
)

type heldKey struct{}

// WithHeld returns the context of a request that has waited so long for the check of its token.
func WithHeld(ctx context.Context, held time.Duration) context.Context {
	return context.WithValue(ctx, heldKey{}, held)
}

// Held returns what WithHeld was given, or zero.
func Held(ctx context.Context) time.Duration {
	held, _ := ctx.Value(heldKey{}).(time.Duration)
	return held
}
