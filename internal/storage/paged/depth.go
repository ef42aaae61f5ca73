package paged

import "time"

// A read keeps its turn until the node has seen it end, and on busy cores that takes longer than a quick disk does. So
// inFlight alone would leave such a disk idle while reads queue. More may be in flight for as long as they end soon.
const (
	// soonEnough is what inFlight takes on a disk of 500 MiB a second, and so how long a read may wait behind others there.
	soonEnough   = 4 * time.Millisecond
	mostInFlight = 4 * inFlight
)

// learnDepth is told how long reads of some cost have taken. The caller has p.mu.
func (p *Pager) learnDepth(cost int64, took time.Duration) {
	depth := p.depth
	if took >= soonEnough {
		depth -= cost
	} else if p.queued > depth {
		depth += cost
	}
	if depth = max(inFlight, min(depth, mostInFlight, p.cache.limit.Load()/8)); depth != p.depth { // what is in flight is pinned
		p.depth = depth
		p.gate.Resize(depth)
	}
}
