package machine

import (
	"time"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/tuning"
)

const (
	// othersReserve is the memory that the cache leaves free on the machine, unless there is little.
	othersReserve = 128 << 20
	// leastRoom is what the reads of a few charts need at once.
	leastRoom = 8 << 20
	// The system's word on its free memory counts until other programs could have taken all of it at takeRate bytes a
	// second, within these bounds. Asking reads several files, which was a twentieth of a small node's work.
	askEvery, askAtLeast = 100 * time.Millisecond, 4 * time.Second
	takeRate             = 2 << 30
)

// lender gives the cache of slices the memory that neither the heap nor any other program uses.
type lender struct {
	line      int64 // for the heap and the cache together
	least     int64 // what the cache may have however large the heap is
	most      int64 // zero, unless the operator has bounded the cache
	now       func() time.Duration
	available func() int64

	mu      locks.Mutex[lender]
	cache   tuning.Cache
	due     time.Duration
	reached int64 // the heap, the cache and the free memory, when that was last asked for
}

func (l *lender) lend(cache tuning.Cache) {
	l.mu.Lock()
	l.cache, l.due = cache, 0
	l.mu.Unlock()
	l.look(mappedBytes())
}

// look fits the cache to a heap of some size.
func (l *lender) look(heap int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.cache == nil {
		return
	}
	if now := l.now(); now >= l.due {
		available := l.available()
		lasts := time.Duration(min(float64(available)/takeRate, askAtLeast.Seconds()) * float64(time.Second))
		l.due, l.reached = now+max(askEvery, lasts), heap+l.cache.Size()+available
	}
	free := max(l.reached-heap, 0)
	room := max(leastRoom, min(max(l.line-heap, l.least), free-min(othersReserve, free/4)))
	switch {
	case l.most > 0:
		l.cache.Fit(min(room, l.most), tuning.Bypass)
	case free-room > room:
		l.cache.Fit(room, tuning.Overflow)
	default:
		l.cache.Fit(room, tuning.Consult)
	}
}
