package write

import (
	"context"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/home"
	"github.com/shardline/shardline/internal/storage/state"
)

// senderKey is for a context's *Sender.
type senderKey struct{}

// leftSender returns the sender of a write, if that has closed its connection or its answer is overdue.
func leftSender(write context.Context) *Sender {
	if from, ok := write.Value(senderKey{}).(*Sender); ok && (from.Left != nil && from.Left() || from.overdue != nil && from.overdue()) {
		return from
	}
	return nil
}

// awaited are the writes that this node has not yet answered, by the first half of their parts' IDs.
type awaited struct {
	rt     sched.Runtime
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
func (a *awaited) serve(_ context.Context, part *state.WriteID) (*home.Awaited, error) {
	a.mu.Lock()
	write := a.writes[part.High]
	a.mu.Unlock()
	if write == nil || write.Err() != nil {
		return nil, cluster.Errorf(cluster.Overloaded, "its node has given it up")
	}
	from := leftSender(write)
	if from == nil {
		return &home.Awaited{}, nil
	}
	if from.Withdraws && from.Left() {
		return nil, errWithdrawn
	}
	return &home.Awaited{Left: true, AgeNanos: int64(a.rt.Now() - from.Arrived)}, nil
}
