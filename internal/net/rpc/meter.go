package rpc

import (
	"context"
	"sync/atomic"

	"github.com/shardline/shardline/internal/model/cluster"
)

type meterKey struct{}

// WithMeter returns a context under which a Metered network adds to bytes all that crosses between nodes.
func WithMeter(ctx context.Context, bytes *atomic.Int64) context.Context {
	return context.WithValue(ctx, meterKey{}, bytes)
}

// Metered is a Network that heeds WithMeter.
type Metered struct{ Network }

// Call implements Caller.
func (m Metered) Call(ctx context.Context, to cluster.NodeID, method string, request []byte) ([]byte, error) {
	reply, err := m.Network.Call(ctx, to, method, request)
	if bytes, ok := ctx.Value(meterKey{}).(*atomic.Int64); ok && to != m.Self() {
		bytes.Add(int64(len(request) + len(reply)))
	}
	return reply, err
}
