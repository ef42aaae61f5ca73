package write

import (
	"context"
	"time"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/home"
	"github.com/shardline/shardline/internal/storage/state"
)

// Standing is what a leader must know of a part's senders, if a delete has overtaken it. Its zero is for ones that still wait.
type Standing struct {
	Left      bool          // one may have given up, so the part must undo no delete that began after it arrived
	Age       time.Duration // of that one's request
	Repeats   bool          // it may be stored already, and may yet be acknowledged, so no doubt about a delete lets it pass
	Withdrawn bool          // the part must not be stored
}

// awaited are the parts that have not yet landed.
type awaited struct {
	mu    locks.Mutex[awaited]
	parts map[state.WriteID]*parcel
}

func (a *awaited) add(parcels []*parcel) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, p := range parcels {
		a.parts[p.Header.ID] = p
	}
}

func (a *awaited) remove(parcels []*parcel) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, p := range parcels {
		delete(a.parts, p.Header.ID)
	}
}

// serve answers home.AwaitedMethod.
func (a *awaited) serve(ctx context.Context, id *state.WriteID) (*home.Awaited, error) {
	a.mu.Lock()
	p := a.parts[*id]
	a.mu.Unlock()
	if p == nil {
		return nil, cluster.Errorf(cluster.Overloaded, "its node has given it up")
	}
	if p.trip.since != nil {
		return nil, cluster.Errorf(cluster.Overloaded, "its points were read before")
	}
	if p.trip.check != nil {
		if err := p.trip.check(ctx); err != nil {
			return nil, cluster.Errorf(cluster.Overloaded, "%v", err)
		}
	}
	var s Standing
	if p.trip.Standing != nil {
		s = p.trip.Standing(p.number)
	}
	if s.Withdrawn {
		return nil, errWithdrawn
	}
	return &home.Awaited{Left: s.Left, AgeNanos: int64(s.Age), StoreInDoubt: !s.Repeats}, nil
}
