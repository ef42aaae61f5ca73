package gateway

import (
	"time"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/tuning"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/placement"
)

const (
	// A group or a cell is popular with so many times its nodes' share of the latest charts, and at least so many of those.
	popularShare, leastPopular = 1.6, 6
	// That takes too long to show as a burst begins. So a streak of charts of one group counts too, for a moment.
	leastStreak, streakFor = 3, time.Second
)

// rushes decides which cells need helpers, from the charts of one gateway. A rush begins when a popular group or cell has a
// queue. Queues alone come and go all over a busy cluster, where helping only makes work dearer.
type rushes struct {
	mu       locks.Mutex[rushes]
	latest   [32]cluster.GroupID // a ring
	seen     int
	streak   int
	queuedAt map[int]time.Duration // by cell: when its rush last had a queue
}

// note counts a chart of a group, and reports whether its cell is in a rush. That outlasts the queue, which the helpers end at once.
func (r *rushes) note(t *cluster.Topology, group cluster.GroupID, queued bool, now time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.seen == 0 || r.latest[(r.seen-1)%len(r.latest)] != group {
		r.streak = 0
	}
	r.latest[r.seen%len(r.latest)] = group
	r.seen, r.streak = r.seen+1, r.streak+1
	cell := placement.CellOf(t, group)
	if queued && (r.streak >= leastStreak || r.isPopular(t, group, cell)) {
		if r.queuedAt == nil {
			r.queuedAt = map[int]time.Duration{}
		}
		r.queuedAt[cell] = now
	}
	at, ever := r.queuedAt[cell]
	return ever && (now-at < streakFor || now-at < tuning.HelpFor && r.isPopular(t, group, cell))
}

// isPopular takes a group for one trio, as its latest span has no more.
func (r *rushes) isPopular(t *cluster.Topology, group cluster.GroupID, cell int) bool {
	ofGroup, ofCell := 0, 0
	for _, other := range r.latest[:min(r.seen, len(r.latest))] {
		if other == group {
			ofGroup++
		}
		if int(other) < len(t.Groups) && placement.CellOf(t, other) == cell {
			ofCell++
		}
	}
	exceeds := func(count, parts int) bool {
		return count >= leastPopular && float64(count*parts) >= popularShare*float64(len(r.latest))
	}
	return exceeds(ofGroup, len(t.Cells.Trios)) || exceeds(ofCell, placement.CellCount(t))
}
