package scatter

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/liveness"
)

// cover finds few nodes that together can take all of some tasks.
type cover struct {
	nodes  []candidate // by the places of their views
	offers []offer     // task by task
	starts []int32     // where each task's offers begin, and where the last one's end
	taken  []bool      // by task
}

type candidate struct {
	open   int   // its offers for tasks that no chosen node can take
	latest int32 // one more than the index of its last offer
}

// offer says that a node could take a task. before is the node's candidate.latest until then.
type offer struct{ node, task, before int32 }

// add notes a task that any of the nodes could take.
func (c *cover) add(nodes []int32) {
	if len(c.starts) == 0 {
		c.starts = append(c.starts, 0)
	}
	for _, node := range nodes {
		c.nodes = append(c.nodes, make([]candidate, max(0, int(node)+1-len(c.nodes)))...)
		n := &c.nodes[node]
		c.offers = append(c.offers, offer{node, int32(len(c.taken)), n.latest})
		n.open, n.latest = n.open+1, int32(len(c.offers))
	}
	c.starts, c.taken = append(c.starts, int32(len(c.offers))), append(c.taken, false)
}

// solve chooses, again and again, the node that can take most of the tasks that are left. Of equal ones it is that of least rank.
func (c *cover) solve(rank func(node int32) uint64) (chosen []int32) {
	left := make([]int32, len(c.nodes))
	for i := range left {
		left[i] = int32(i)
	}
	slices.SortFunc(left, func(a, b int32) int { return cmp.Compare(rank(a), rank(b)) })
	for most := math.MaxInt; len(left) > 0; {
		next := 1
		left = slices.DeleteFunc(left, func(node int32) bool {
			if c.nodes[node].open >= most {
				chosen = append(chosen, node)
				c.take(node)
			}
			next = max(next, c.nodes[node].open)
			return c.nodes[node].open == 0
		})
		most = next
	}
	return chosen
}

func (c *cover) take(node int32) {
	for at := c.nodes[node].latest; at > 0; at = c.offers[at-1].before {
		if task := c.offers[at-1].task; !c.taken[task] {
			c.taken[task] = true
			for _, o := range c.offers[c.starts[task]:c.starts[task+1]] {
				c.nodes[o.node].open--
			}
		}
	}
}

// planCalls marks the nodes that some tasks should keep to: those that get a call anyway, and as few others as can take the rest.
func (r *round) planCalls(tasks []int32, within reach) {
	s := r.s
	var free []*Task
	for _, i := range tasks {
		t := &r.tasks[i]
		if k := s.warm(t, within); k >= 0 {
			s.view(t.Nodes[k]).planned = true
		} else if owner := s.Owner(t.Sites); owner != 0 && t.tried == 0 {
			s.view(owner).planned = true
		} else {
			free = append(free, t)
		}
	}
	var c cover
	var best []int32
	for _, t := range free {
		best = s.appendBest(best[:0], t, within)
		if len(best) > 0 && !slices.ContainsFunc(best, func(place int32) bool { return s.views[place].planned }) {
			c.add(best)
		}
	}
	for _, place := range c.solve(func(place int32) uint64 { return mix(s.salt, cluster.NodeID(place)) }) {
		s.views[place].planned = true
	}
}

// appendBest appends the places of the views of those nodes that are equally good for a task. They are healthy, near, and have
// no real queue beside the others'. Of such, it prefers those in this node's domain, and then those that are connected.
func (s *Session) appendBest(best []int32, t *Task, within reach) []int32 {
	within.worst = liveness.Healthy
	heaviest := time.Duration(math.MaxInt64)
	for k, id := range t.NearNodes() {
		if v := s.view(id); within.allows(t, k, v) {
			heaviest = min(heaviest, v.burden()+s.spreadCost())
		}
	}
	least := math.MaxInt
	for k, id := range t.NearNodes() {
		v, tier := s.view(id), 0
		if v.Stranger && !v.planned {
			tier++
		}
		if v.abroad(t.Sites) {
			tier += 2
		}
		if !within.allows(t, k, v) || v.burden() > heaviest || tier > least {
			continue
		}
		if tier < least {
			best, least = best[:0], tier
		}
		best = append(best, int32(s.places[id]-1))
	}
	return best
}
