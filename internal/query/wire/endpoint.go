package wire

import (
	"context"
	"sync/atomic"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
)

// Handler answers a request with a result for each of its parts.
type Handler func(ctx context.Context, request []byte) (*Reply, error)

// Endpoint is where a node's gateway calls workers, its own among them.
type Endpoint struct {
	rt       sched.Runtime
	net      rpc.Network
	handlers map[string]Handler
	// Backlog is the work that this node has taken and not finished. Every reply carries it.
	Backlog atomic.Int64
}

// NewEndpoint returns an Endpoint with no methods.
func NewEndpoint(rt sched.Runtime, net rpc.Network) *Endpoint {
	return &Endpoint{rt: rt, net: net, handlers: map[string]Handler{}}
}

// Handle lets all nodes call a method.
func (e *Endpoint) Handle(method string, serve Handler) {
	h := func(ctx context.Context, request []byte) (*Reply, error) {
		arrived := e.rt.Now()
		r, err := serve(ctx, request)
		if err == nil {
			r.Took, r.Backlog = e.rt.Now()-arrived, e.Backlog.Load()
		}
		return r, err
	}
	e.handlers[method] = h
	e.net.Handle(method, func(ctx context.Context, _ cluster.NodeID, request []byte) ([]byte, error) {
		r, err := h(ctx, request)
		if err != nil {
			return nil, err
		}
		defer Recycle(r.Buffers)
		return r.encode(), nil
	})
}

// Call returns a node's reply, and the bytes that crossed the network for it. A call to this node skips
// the network and the encoding, and may outlast ctx.
func (e *Endpoint) Call(ctx context.Context, to cluster.NodeID, method string, request []byte) (*Reply, int, error) {
	if to == e.net.Self() {
		r, err := e.handlers[method](ctx, request)
		return r, 0, err
	}
	data, err := e.net.Call(ctx, to, method, request)
	if err != nil {
		return nil, 0, err
	}
	r, err := decodeReply(data)
	return r, len(data), err
}
