package bench

import "context"

// Meter returns a function that tells what the nodes have used since this call.
func (t *Target) Meter(ctx context.Context) func() Usage {
	before := t.usage(ctx)
	return func() Usage { return t.usage(ctx).since(before) }
}
