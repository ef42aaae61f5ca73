package home

import (
	"context"
	"time"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/storage/state"
)

const (
	// roomTimeout is how long a write waits for a seal to make room. Telegraf gives up after 5 s.
	roomTimeout  = 3 * time.Second
	minHeadBytes = 1 << 20
	// leastPartRuns is how many runs of one part the smallest node has the memory to seal.
	leastPartRuns = 768 << 10
)

// announceShare divides the node's memory among its replicas, and one more for the copy that a checkpoint makes.
// The caller holds s.mu.
func (s *Service) announceShare() { s.Host.SetShare(s.HeadBytes / int64(len(s.replicas)+1)) }

// indexLimit is one and a half shares of the member that has least memory. The head may take as much, and
// both together two.
func (r *replica) indexLimit() int64 { return r.svc.Host.Share(r.group) * 3 / 2 }

// headLimit is the bytes at which a head takes no more points. A sixth of its memory is left for spare room.
func (r *replica) headLimit() int64 {
	share := r.svc.Host.Share(r.group)
	memory := min(max(2*share-r.state.IndexBytes(), share/2), share*3/2)
	return max(memory*5/6, min(2*r.svc.Tuning.SealPoints, minHeadBytes))
}

// tombstoneLimit is the bytes of tombstones at which deletes wait. One delete of all series fits, however full the index is.
func (r *replica) tombstoneLimit() int64 { return max(r.svc.Host.Share(r.group)/2, minHeadBytes) }

// deletionLimit is how many deletes the group remembers the progress of.
func (r *replica) deletionLimit() int {
	return int(min(max(r.svc.Host.Share(r.group)/4/state.DeletionBytes, 1<<10), state.MaxDeletions))
}

// receiptLimit is the bytes of receipts from which the oldest go before their time.
func (r *replica) receiptLimit() int64 { return max(r.svc.Host.Share(r.group)/4, 64<<10) }

// floorBehind reports whether the index is well over its limit because of what only old snapshots need. Seals then
// wait for the floor, and so writes wait once the head is full. Otherwise a small head would be sealed ever more
// often, each time adding a run to every series.
func (r *replica) floorBehind() bool {
	share := r.svc.Host.Share(r.group)
	return r.state.IndexBytes() > 2*share && r.state.PassingBytes() > share/4
}

// roomQueue is the writes that wait for a seal. Once the first has given up, the others need not wait to learn the same.
type roomQueue struct {
	mu    locks.Mutex[roomQueue]
	after uint64 // one more than the last seal when they began to wait
	since time.Duration
}

func (q *roomQueue) waited(lastSeal uint64, now time.Duration) time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.after <= lastSeal {
		q.after, q.since = lastSeal+1, now
	}
	return now - q.since
}

// waitForRoom returns once the head can take a part. It reports whether a seal has changed the manifest meanwhile,
// in which case the part's spread must be worked out again.
func (r *replica) waitForRoom(ctx context.Context, spread *state.Spread) (stale bool, err error) {
	began, lastSeal := r.svc.Runtime.Now(), r.state.Stats().LastSeal
	for {
		stats := r.state.Stats()
		if spread.Lasting > 0 && stats.LastSeal != lastSeal {
			return true, nil
		}
		if stats.HeadBytes < r.headLimit() && r.reserve(spread) {
			return false, nil
		}
		now := r.svc.Runtime.Now()
		if max(now-began, r.queue.waited(stats.LastSeal, now)) > roomTimeout {
			r.svc.metrics.fullHeads.Inc()
			return false, r.headFull()
		}
		if !r.sealer.busy() && !r.floorBehind() {
			r.svc.wake.Notify()
		}
		if err := sched.Sleep(ctx, r.svc.Runtime, 5*time.Millisecond); err != nil {
			return false, err
		}
	}
}

// nearPresent returns the times at which a known series' point is never refused for lack of room: a window either
// side of now, or if windows are short, as many of them as fit in a day, up to 32.
func nearPresent(now, sliceNanos int64) (first, last int64) {
	const day, century = int64(24 * time.Hour), int64(100 * 365 * 24 * time.Hour)
	reach := max(min(sliceNanos, century), 32*min(sliceNanos, day/32))
	return now - reach, now + reach
}

// spreadOf finds a part's points that are far from the present, and those among them that the index has no room for.
func (r *replica) spreadOf(part []byte, lookups *state.Lookups) state.Spread {
	if r.isNearPresent(lookups) {
		return state.Spread{}
	}
	layout, maxRuns := r.svc.currentLayout(), max(leastPartRuns, int(r.svc.HeadBytes/state.SealRunBytes))
	first, last := nearPresent(r.svc.Runtime.Wall().UnixNano(), layout.SliceNanos)
	return r.state.Spread(part, layout.SliceNanos, first, last, r.indexLimit(), maxRuns)
}

func (r *replica) isNearPresent(part *state.Lookups) bool {
	first, last := nearPresent(r.svc.Runtime.Wall().UnixNano(), r.svc.currentLayout().SliceNanos)
	return part.First >= first && part.Last <= last
}
