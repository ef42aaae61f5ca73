package gateway

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/query/wire"
)

// stayWork is how much more work a gateway takes on for each of its cores than it gives to another node: about
// 12 ms. Moving a result costs both nodes a good part of what sampling it does. For the same reason the work
// that was already waiting at the gateway counts half.
const stayWork = 25 * wire.ChunkWork

// offerWork is what a node is preferred by for each task that it would spare a call to another.
const offerWork = 512

// nodeUse is one query's view of a node.
type nodeUse struct {
	used   bool // it has had a call
	failed bool // it has failed this query, whatever it does for others
	// The rest holds from one call of forget to the next.
	assessed bool
	health   health
	load     int64
	offers   int   // how many tasks it could take, of those that neither this node nor one with a call can
	call     *call // being filled
}

// node returns the query's view of a node. The pointer is valid until the next call.
func (q *query) node(id cluster.NodeID) *nodeUse {
	if int(id) >= len(q.nodes) {
		q.nodes = append(q.nodes, make([]nodeUse, max(int(id), len(q.topo.Nodes))+1-len(q.nodes))...)
	}
	n := &q.nodes[id]
	if !n.assessed {
		n.assessed = true
		if n.health, n.load = q.gw.peers.assess(id); n.failed || q.gw.cfg.Silent != nil && q.gw.cfg.Silent(id) {
			n.health = max(n.health, shunned)
		}
		if id == q.gw.cfg.Net.Self() {
			n.load = n.load/2 - int64(q.gw.cfg.Cores)*stayWork
		}
	}
	return n
}

// forget makes node look at each node afresh.
func (q *query) forget() {
	for i, n := range q.nodes {
		q.nodes[i] = nodeUse{used: n.used, failed: n.failed}
	}
}

// sites is where some work can be done.
type sites struct {
	nodes  []cluster.NodeID // at most 64
	near   int              // the first near have all the points; the others would have to fetch a file
	weight int64            // the work of all rounds, if the first is no guide to it
	last   cluster.NodeID   // where it was done last, and its pages are warm
}

// offer adds to the offers of the nodes that are near some work.
func (q *query) offer(at *sites, n int) {
	for _, id := range at.nodes[:at.near] {
		q.node(id).offers += n
	}
}

// cover returns the work that a node, which is getting a call, could not take as well.
func (q *query) cover(uncovered []*sites, id cluster.NodeID) []*sites {
	return slices.DeleteFunc(uncovered, func(at *sites) bool {
		covered := slices.Contains(at.nodes[:at.near], id)
		if covered {
			q.offer(at, -1)
		}
		return covered
	})
}

// choose returns the index of the best node for a task that it has not tried, or -1. A node that is down
// or far is a last resort, and is chosen only if it is no worse than worst, or far is set.
//
// Among equally healthy nodes it is the one with least work, counting the price of one more call and of
// moving the result. So a small query stays on few nodes, and a large one spreads over all copies.
func (q *query) choose(t *task, worst health, far bool) int {
	const tier = 1 << 50
	self, price := q.gw.cfg.Net.Self(), int64(q.gw.cfg.Cores)*wire.ChunkWork
	best, least := -1, int64(math.MaxInt64)
	for i, id := range t.nodes {
		n := q.node(id)
		if t.tried&(1<<i) != 0 || n.health > worst || i >= t.near && !far {
			continue
		}
		if id == t.last && n.health == healthy && i < t.near {
			return i
		}
		score := n.load + int64((q.salt^uint64(id))*0x9e3779b97f4a7c15>>56)
		if id != self && n.call == nil {
			score += price - min(price/2, offerWork*int64(n.offers))
		}
		if i >= t.near {
			score += 2 * tier
		}
		if score += [...]int64{healthy: 0, shunned: tier, down: 4 * tier}[n.health]; score < least {
			best, least = i, score
		}
	}
	return best
}

// idlest returns the healthy node with least work, or zero.
func (gw *Gateway) idlest(holders []cluster.NodeID) cluster.NodeID {
	var source cluster.NodeID
	var least int64
	turn := int(gw.rt.Rand() >> 33)
	for i := range holders {
		id := holders[(turn+i)%len(holders)]
		if health, load := gw.peers.assess(id); health == healthy && (source == 0 || load < least) {
			source, least = id, load
		}
	}
	return source
}
