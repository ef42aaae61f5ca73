package repair

import (
	"maps"
	"time"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/model/cluster"
)

// removalPause is the longest time between two requests that belong to one removal.
const removalPause = 5 * time.Minute

// Removals remembers since when this node has been asked to remove each member. The holders may need far longer to read
// their copies than one request lasts, so what they have read since the first counts for the later ones.
type Removals struct {
	mu       locks.Mutex[Removals]
	asked    map[cluster.NodeID]removal
	followed uint64 // the version of the topology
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

// Follow ends the removals that were taken back, through whichever node. It must be given each topology that this node
// learns. One that the node has missed may have taken back any.
func (r *Removals) Follow(t *cluster.Topology) {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.asked, func(member cluster.NodeID, _ removal) bool {
		return t.Version > r.followed+1 || t.Node(member).State == cluster.Active
	})
	r.followed = t.Version
}
