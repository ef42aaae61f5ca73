package repair

import (
	"time"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/model/cluster"
)

// removalPause is the longest time between two requests that belong to one removal.
const removalPause = 5 * time.Minute

// Removals remembers since when this node has been asked to remove each member. The holders may need far longer to read
// their copies than one request lasts, so what they have read since the first counts for the later ones.
type Removals struct {
	mu    locks.Mutex[Removals]
	asked map[cluster.NodeID]removal
}

type removal struct{ first, last time.Duration }

// Ask notes a request, and returns the time of its removal's first.
func (r *Removals) Ask(member cluster.NodeID, now time.Duration) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	asked, ok := r.asked[member]
	if !ok || now-asked.last > removalPause {
		asked.first = now
	}
	if r.asked == nil {
		r.asked = map[cluster.NodeID]removal{}
	}
	r.asked[member] = removal{asked.first, now}
	return asked.first
}

// Forget ends a removal that was taken back.
func (r *Removals) Forget(member cluster.NodeID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.asked, member)
}
