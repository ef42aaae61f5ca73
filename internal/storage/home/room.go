package home

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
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

// indexLimit is one and a half shares of the member that has least memory. The head may take one share, and
// both together two.
func (r *replica) indexLimit() int64 { return r.svc.Host.Share(r.group) * 3 / 2 }

// headLimit is the bytes at which a head takes no more points. A third of its memory is left for spare room.
func (r *replica) headLimit() int64 {
	share := r.svc.Host.Share(r.group)
	memory := min(max(2*share-r.state.IndexBytes(), share/2), share)
	return max(memory*2/3, min(2*r.svc.Tuning.SealPoints, minHeadBytes))
}

// floorBehind reports whether the index is well over its limit because of what only old snapshots need. Seals then
// wait for the floor, and so writes wait once the head is full. Otherwise a small head would be sealed ever more
// often, each time adding a run to every series.
func (r *replica) floorBehind() bool {
	share := r.svc.Host.Share(r.group)
	return r.state.IndexBytes() > 2*share && r.state.PassingBytes() > share/4
}

// roomQueue is the writes that wait for a seal. Once the first has given up, the others need not wait to learn the same.
type roomQueue struct {
	mu    sync.Mutex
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

// waitForRoom returns once the head can take a part.
func (r *replica) waitForRoom(ctx context.Context, spread state.Spread) error {
	for began := r.svc.Runtime.Now(); r.state.Stats().HeadBytes >= r.headLimit() || !r.reserve(spread); {
		if now := r.svc.Runtime.Now(); max(now-began, r.queue.waited(r.state.Stats().LastSeal, now)) > roomTimeout {
			r.svc.metrics.fullHeads.Inc()
			return cluster.Errorf(cluster.Overloaded, "group %d is taking points faster than it can seal them", r.group)
		}
		if !r.sealer.busy() && !r.floorBehind() {
			r.svc.wake.Notify()
		}
		if err := sched.Sleep(ctx, r.svc.Runtime, 5*time.Millisecond); err != nil {
			return err
		}
	}
	return nil
}

// checkSpread finds a part's points that are more than a window from the present, and refuses the part if the
// manifest has no room for them. Points of the present are never refused, so live series go on in a full group.
func (r *replica) checkSpread(part []byte, lookups *state.Lookups) (state.Spread, error) {
	const century = int64(100 * 365 * 24 * time.Hour)
	slice, now := r.svc.currentLayout().SliceNanos, r.svc.Runtime.Wall().UnixNano()
	first, last := now-min(slice, century), now+min(slice, century)
	if lookups.First >= first && lookups.Last <= last {
		return state.Spread{}, nil
	}
	spread := r.state.Spread(part, slice, first, last, int(r.indexLimit()/state.FileBytes))
	if spread.Runs == 0 || sealBytes(len(spread.Windows), spread.Runs) <= r.manifestRoom(spread) {
		return spread, nil
	}
	r.svc.metrics.fullIndexes.Inc()
	return spread, cluster.Errorf(cluster.Overloaded,
		"the nodes' --memory has no room to list points of group %d in %d more windows of time: check the timestamps, "+
			"send a shorter span at once, raise --memory or add nodes", r.group, len(spread.Windows))
}

// manifestRoom allows more to a part that only adds to its series' windows, as compaction will give that back.
func (r *replica) manifestRoom(spread state.Spread) int64 {
	limit := r.indexLimit()
	if spread.NewRuns == 0 {
		limit += limit / 8
	}
	return limit - r.state.IndexBytes()
}

func sealBytes(windows, runs int) int64 {
	return int64(windows)*state.FileBytes + int64(runs)*state.SealRunBytes
}

// scatter is what the head's points far from the present will add to the manifest. A point takes 8 bytes in the
// head, but alone in its window it becomes a file. Only the leader counts, so a new one starts from zero.
type scatter struct {
	mu      sync.Mutex
	windows map[int64]struct{}
	runs    int
	sealing int64 // the bytes of the seal in progress
	crowded bool  // a part waits for a seal
}

// reserve counts a part, if the manifest has room for it beside the others that await a seal.
func (r *replica) reserve(spread state.Spread) bool {
	if spread.Runs == 0 {
		return true
	}
	room, series, s := r.manifestRoom(spread), r.state.SeriesCount(), &r.scatter
	s.mu.Lock()
	defer s.mu.Unlock()
	if waiting := s.sealing + s.bytes(series); waiting > 0 && waiting+sealBytes(len(spread.Windows), spread.Runs) > room {
		s.crowded = true
		return false
	}
	if s.windows == nil {
		s.windows = map[int64]struct{}{}
	}
	maps.Copy(s.windows, spread.Windows)
	s.runs += spread.Runs
	return true
}

// bytes leaves out one run for each series, which every seal makes.
func (s *scatter) bytes(series int) int64 {
	if len(s.windows) <= 1 {
		return 0
	}
	return sealBytes(len(s.windows), min(s.runs, series*(len(s.windows)-1)))
}

func (s *scatter) wantsSeal() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.crowded
}

func (s *scatter) beginSeal(series int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sealing += s.bytes(series)
	s.windows, s.runs = nil, 0
}

// endSeal follows a seal that has succeeded, whose files now count in the manifest.
func (s *scatter) endSeal() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sealing, s.crowded = 0, false
}
