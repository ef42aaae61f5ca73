package home

import (
	"context"
	"errors"
	"time"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/storage/state"
)

const (
	// roomTimeout is how long a write waits for a seal to make room. Telegraf gives up after 5 s.
	roomTimeout  = 3 * time.Second
	minHeadBytes = 1 << 20
)

// announceShare divides the node's memory among its replicas, and one more for the copy that a checkpoint makes.
// The caller holds s.mu.
func (s *Service) announceShare() { s.Host.SetShare(s.HeadBytes / int64(len(s.replicas)+1)) }

// indexLimit is one and a half shares of the member that has least memory. The head may take as much, and
// both together two.
func (r *replica) indexLimit() int64 { return indexPart(r.svc.Host.Share(r.group)) }

func indexPart(share int64) int64 { return share * 3 / 2 }

// indexBytes includes what each file takes, which nothing but merges and expiry can lessen.
func (r *replica) indexBytes() int64 {
	return r.state.IndexBytes() + state.FileBytes*int64(r.state.FileCount())
}

// IndexBytes estimates the memory that the indexes of this node's replicas take for good.
func (s *Service) IndexBytes() (bytes int64) {
	for _, r := range s.allReplicas() {
		bytes += r.indexBytes() - r.state.PassingBytes()
	}
	return bytes
}

// ownHeadLimit is the bytes that a head may have with no loan. A sixth of its memory is left for spare room.
func (r *replica) ownHeadLimit() int64 {
	share := r.svc.Host.Share(r.group)
	memory := min(max(2*share-r.indexBytes(), share/2), share*3/2)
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
	return r.state.IndexBytes()-r.state.LostBytes() > 2*share && r.state.PassingBytes() > share/4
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

// waitForRoom returns once the head can take a part. One of long columns also waits for the seal of a series that is too long.
func (r *replica) waitForRoom(ctx context.Context, far *spread, long bool) error {
	return r.waitFor(ctx, func() error {
		stats := r.state.Stats()
		if r.headHasRoom(stats.HeadBytes) && (!long || !r.isTooLong(stats)) {
			return r.admitFar(far)
		}
		if !r.sealer.busy() && !r.floorBehind() {
			r.svc.wake.Notify()
		}
		if r.queue.waited(stats.LastSeal, r.svc.Runtime.Now()) > roomTimeout {
			return hopeless{r.headFull()}
		}
		return r.headFull()
	})
}

// hopeless is an obstacle that a write need not wait for.
type hopeless struct{ error }

// waitFor returns once there is no obstacle, or returns the one that is left after roomTimeout.
func (r *replica) waitFor(ctx context.Context, obstacle func() error) error {
	for began := r.svc.Runtime.Now(); ; {
		err := obstacle()
		if err == nil {
			return nil
		}
		waited := r.svc.Runtime.Now() - began
		if h, ok := errors.AsType[hopeless](err); ok {
			err, waited = h.error, roomTimeout
		}
		if waited >= roomTimeout {
			r.svc.metrics.fullHeads.Inc()
			return err
		}
		if err := sched.Sleep(ctx, r.svc.Runtime, 5*time.Millisecond+waited/16); err != nil {
			return err
		}
	}
}
