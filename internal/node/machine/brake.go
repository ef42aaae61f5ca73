package machine

import (
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"
)

// brake holds up a node's work from the moment that its memory passes a line, until the garbage is gone.
//
// Go's own limit is soft. Near it collections follow each other, and once they take half of the processors' time the
// runtime neither slows the goroutines that allocate nor returns free pages. On a busy machine it soon reckons that they do.
type brake struct {
	// least is the line. If a collection leaves more than that, work goes on for another step, since only work that
	// ends can free the rest.
	least, step int64

	now     func() time.Duration
	used    func() int64
	collect func()

	due     atomic.Int64 // when to look again
	on      atomic.Int64 // for how long it has been, in all
	engaged atomic.Pointer[chan struct{}]

	mu   sync.Mutex // held by whoever looks, or collects
	line int64
}

// lookEvery is a few megabytes of allocation. Far below the line it is longer, by as much for each lookBytes of room.
const lookEvery, lookBytes = 2 * time.Millisecond, 64 << 20

// check returns nil if work may go on, and otherwise a channel that is closed once it may.
func (b *brake) check() <-chan struct{} {
	if now := int64(b.now()); now >= b.due.Load() && b.mu.TryLock() {
		b.look(now)
	}
	if released := b.engaged.Load(); released != nil {
		return *released
	}
	return nil
}

// look unlocks b.mu, now or after the collection that it starts.
func (b *brake) look(now int64) {
	used := b.used()
	b.line = max(b.least, min(b.line, used+b.step))
	b.due.Store(now + int64(lookEvery)*min(max((b.line-used)/lookBytes, 1), 32))
	if used <= b.line {
		b.mu.Unlock()
		return
	}
	released := make(chan struct{})
	b.engaged.Store(&released)
	go func() {
		began := b.now()
		b.collect()
		b.on.Add(int64(b.now() - began))
		b.line = b.used() + b.step
		b.engaged.Store(nil)
		b.mu.Unlock()
		close(released)
	}()
}

func (b *brake) wait() {
	if released := b.check(); released != nil {
		<-released
	}
}

func (b *brake) timeOn() time.Duration { return time.Duration(b.on.Load()) }

// mappedBytes returns what the runtime has taken from the system and not given back.
func mappedBytes() int64 {
	classes := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(classes)
	return int64(classes[0].Value.Uint64() - classes[1].Value.Uint64())
}
