package home

import (
	"context"
	"slices"
	"sync"

	"github.com/shardline/shardline/internal/home/state"
	"github.com/shardline/shardline/internal/sched"
)

// sharedEntryBytes is the size at which an entry takes no more writes.
const sharedEntryBytes = 256 << 10

// writeQueue joins the writes that come while an entry is in flight into the next entry. Raft's messages and
// syncs cost far more for each entry than a small part's points do. An idle group adds no wait.
type writeQueue struct {
	mu      sync.Mutex
	waiting []*sharedEntry
	running bool
}

type sharedEntry struct {
	writes state.Writes
	parts  [][]byte
	bytes  int

	done   chan struct{}
	result *state.Result
	err    error
}

// logWrite proposes a write and returns its result. If ctx ends first, the write may still take effect.
func (r *replica) logWrite(ctx context.Context, write *state.Write, part []byte) (*state.Result, error) {
	q := &r.queue
	q.mu.Lock()
	if n := len(q.waiting); n == 0 || q.waiting[n-1].bytes >= sharedEntryBytes {
		q.waiting = append(q.waiting, &sharedEntry{done: make(chan struct{})})
	}
	e := q.waiting[len(q.waiting)-1]
	place, idle := len(e.parts), !q.running
	e.writes.Each, e.writes.PartBytes = append(e.writes.Each, *write), append(e.writes.PartBytes, len(part))
	e.parts, e.bytes, q.running = append(e.parts, part), e.bytes+len(part), true
	q.mu.Unlock()
	if idle {
		r.Runtime.Go(r.drainWrites)
	}
	if err := r.Runtime.Wait(ctx, e.done, sched.Forever); err != nil {
		return nil, err
	}
	if e.err != nil {
		return nil, e.err
	}
	return e.result.Each[place], nil
}

func (r *replica) drainWrites() {
	for q := &r.queue; ; {
		q.mu.Lock()
		entries := slices.Clone(q.waiting)
		q.waiting, q.running = nil, len(entries) > 0
		q.mu.Unlock()
		if len(entries) == 0 {
			return
		}
		_ = sched.Each(r.Runtime, len(entries), len(entries), func(i int) error {
			e := entries[i]
			_, e.result, e.err = r.propose(context.Background(), &e.writes, e.parts...)
			close(e.done)
			return nil
		})
	}
}
