package transport

import (
	"bufio"
	"context"
	"fmt"
	"sync"

	"github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
)

// answerer is the other side of a link.
type answerer struct {
	from    cluster.NodeID
	methods *registry[rpc.Handler]
	out     *outbox

	mu      sync.Mutex
	running map[uint64]context.CancelFunc
}

func newAnswerer(c *conn, from cluster.NodeID, methods *registry[rpc.Handler]) *answerer {
	return &answerer{from: from, methods: methods, out: newOutbox(c), running: map[uint64]context.CancelFunc{}}
}

// readRequests runs until the connection fails, and then cancels the handlers. It waits for nothing but the
// peer's bytes, so it always sees a cancellation.
func (a *answerer) readRequests(ctx context.Context, r *bufio.Reader, limit int) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	partial := map[uint64]arrival{}
	for {
		fragment, size, err := readFragmentHeader(r, limit)
		if err != nil {
			return err
		}
		request := partial[fragment.id]
		delete(partial, fragment.id)
		switch {
		case fragment.kind == kindCancel && size == 0:
			a.end(fragment.id)
			a.out.withdraw(fragment.id)
		case fragment.kind == kindRequest:
			whole, err := request.fill(r, fragment, size, buffers.Get)
			if err != nil {
				return err
			}
			if whole {
				a.start(ctx, request)
			} else {
				partial[fragment.id] = request
			}
		default:
			return fmt.Errorf("a fragment of kind %d came in place of a request", fragment.kind)
		}
	}
}

func (a *answerer) start(ctx context.Context, request arrival) {
	ctx, cancel := context.WithCancel(ctx)
	a.mu.Lock()
	a.running[request.id] = cancel
	a.mu.Unlock()
	go func() {
		reply, err := dispatch(ctx, a.methods, a.from, request.method, request.body)
		wanted := ctx.Err() == nil
		a.end(request.id)
		if err == nil {
			err = checkSize(request.method, reply)
		}
		switch {
		case wanted && err == nil:
			a.out.deliver(kindReply, request.id, reply)
		case wanted:
			a.out.deliver(kindRefusal, request.id, encodeRefusal(err))
		case err == nil:
			buffers.Put(reply)
		}
	}()
}

// end ends a handler's context.
func (a *answerer) end(id uint64) {
	a.mu.Lock()
	cancel := a.running[id]
	delete(a.running, id)
	a.mu.Unlock()
	if cancel != nil {
		cancel()
	}
}

func dispatch(ctx context.Context, methods *registry[rpc.Handler], from cluster.NodeID, method string, request []byte) ([]byte, error) {
	h, ok := methods.get(method)
	if !ok {
		return nil, cluster.Errorf(cluster.Unavailable, "the node does not answer %s yet", method)
	}
	return h(ctx, from, request)
}
