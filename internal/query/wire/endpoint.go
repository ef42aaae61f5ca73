package wire

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/liveness"
	"github.com/shardline/shardline/internal/net/rpc"
)

// Handler answers a request with a result for each of its parts.
type Handler func(ctx context.Context, request []byte) (*Reply, error)

// Endpoint is where a node's gateway calls workers, its own among them.
type Endpoint struct {
	rt       sched.Runtime
	net      rpc.Network
	handlers map[string]Handler
	// Backlog is the work that this node has taken and not finished.
	Backlog atomic.Int64
	// Queued, if set, returns the work that waits for a core as measured, which shows what Backlog underrates.
	Queued func() time.Duration
	// Disk, if set, says how long the reads that are queued will take, and whether this node's files exceed its cache.
	// It must be cheap, and be set before the first call.
	Disk func() (backlog time.Duration, cold bool)
}

// Load is what every reply and ping says of this node.
func (e *Endpoint) Load() liveness.Load {
	load := liveness.Load{Work: WorkTime(e.Backlog.Load())}
	if e.Queued != nil {
		load.Work = max(load.Work, e.Queued())
	}
	if e.Disk != nil {
		load.Disk, load.Cold = e.Disk()
	}
	return load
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
			r.Took, r.Load = e.rt.Now()-arrived, e.Load()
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
