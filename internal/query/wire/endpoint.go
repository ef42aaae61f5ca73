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
	pace    atomic.Int64 // how long a core has lately taken over ChunkWork
	measure atomic.Pointer[func() liveness.Load]
	served  atomic.Int64 // when a call last ended, or zero
}

// ServedWithin reports whether a call has ended so lately.
func (e *Endpoint) ServedWithin(d time.Duration) bool {
	at := time.Duration(e.served.Load())
	return at != 0 && e.rt.Now()-at < d
}

// Measure has Load ask f for the queues as measured, which show what Backlog underrates. f must be cheap.
// Pings are answered before the worker is there to call this.
func (e *Endpoint) Measure(f func() liveness.Load) { e.measure.Store(&f) }

// Worked notes how long some work took on cores, so that the backlog is told in true time. A pause weighs little.
func (e *Endpoint) Worked(work int64, used time.Duration) {
	pace := e.pace.Load()
	sample := min(int64(used)*ChunkWork/max(work, 1), 8*pace)
	e.pace.Add((max(sample, int64(WorkTime(ChunkWork))/4) - pace) / 16)
}

// Load is what every reply and ping says of this node.
func (e *Endpoint) Load() liveness.Load {
	var load liveness.Load
	if f := e.measure.Load(); f != nil {
		load = (*f)()
	}
	load.Work = max(load.Work, time.Duration(float64(e.Backlog.Load())*float64(e.pace.Load())/ChunkWork))
	return load
}

// NewEndpoint returns an Endpoint with no methods.
func NewEndpoint(rt sched.Runtime, net rpc.Network) *Endpoint {
	e := &Endpoint{rt: rt, net: net, handlers: map[string]Handler{}}
	e.pace.Store(int64(WorkTime(ChunkWork)))
	return e
}

// Handle lets all nodes call a method.
func (e *Endpoint) Handle(method string, serve Handler) {
	h := func(ctx context.Context, request []byte) (*Reply, error) {
		GrowStack()
		arrived, fetched := e.rt.Now(), new(rpc.Meter)
		r, err := serve(rpc.WithMeter(ctx, fetched), request)
		if err == nil {
			r.Took, r.Load, r.Fetched, r.Upkeep = e.rt.Now()-arrived, e.Load(), fetched.Moved.Load(), fetched.Upkeep.Load()
			e.served.Store(int64(arrived + r.Took))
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
		if err != nil {
			return nil, 0, err
		}
		return r, int(r.Fetched), nil
	}
	GrowStack()
	data, err := e.net.Call(ctx, to, method, request)
	if err != nil {
		return nil, 0, err
	}
	r, err := decodeReply(data)
	if err != nil {
		return nil, 0, err
	}
	return r, len(data) + int(r.Fetched), nil
}
