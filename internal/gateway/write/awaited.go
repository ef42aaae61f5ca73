package write

import (
	"context"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/storage/state"
)

// withdrawnKey is for a context's Sender.Withdrawn.
type withdrawnKey struct{}

// awaited are the writes that this node has not yet answered, by the first half of their parts' IDs.
type awaited struct {
	mu     locks.Mutex[awaited]
	writes map[uint64]context.Context
}

func (a *awaited) add(ctx context.Context, write uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.writes[write] = ctx
}

func (a *awaited) remove(write uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.writes, write)
}

// serve answers home.AwaitedMethod.
func (a *awaited) serve(_ context.Context, part *state.WriteID) (*rpc.Empty, error) {
	a.mu.Lock()
	write := a.writes[part.High]
	a.mu.Unlock()
	if write == nil || write.Err() != nil {
		return nil, cluster.Errorf(cluster.Overloaded, "its node has given it up")
	}
	if withdrawn, ok := write.Value(withdrawnKey{}).(func() bool); ok && withdrawn() {
		return nil, errWithdrawn
	}
	return &rpc.Empty{}, nil
}
