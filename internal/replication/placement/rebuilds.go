package placement

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
)

// Rebuilds paces the replacing of dead nodes' replicas. A leader encodes and sends its group's whole state for that, and
// the newcomer decodes it and catches up.
//
// The rule is: no node begins either part while it has one in another move. Nil sets no limit.
type Rebuilds struct {
	Leaders map[cluster.GroupID]cluster.NodeID
	Busy    map[cluster.NodeID]bool
	Waiting bool // set once the rule has put one off
}

// begin reports whether the rule lets a group's rebuild on a node begin, and if so notes that it has.
func (r *Rebuilds) begin(id cluster.GroupID, newcomer cluster.NodeID) bool {
	if r == nil || id == cluster.ControlGroup { // whose state is small
		return true
	}
	leader := r.Leaders[id]
	if r.Busy[leader] || r.Busy[newcomer] {
		r.Waiting = true
		return false
	}
	r.Busy[leader], r.Busy[newcomer] = true, true
	return true
}

// keepLeader makes a group's leader its preferred one, since another would begin the rebuild again.
func (r *Rebuilds) keepLeader(id cluster.GroupID, g cluster.Group) cluster.Group {
	if r != nil && slices.Contains(g.Replicas, r.Leaders[id]) {
		g.Replicas = append([]cluster.NodeID{r.Leaders[id]}, without(g.Replicas, r.Leaders[id])...)
	}
	return g
}

// leastSafeFirst returns the groups: the control group, and then by how many replicas and domains they have left.
func (p *planner) leastSafeFirst() []cluster.GroupID {
	ids, safety := p.t.GroupIDs(), make([]int, len(p.t.Groups))
	for g, group := range p.t.Groups {
		left := slices.DeleteFunc(slices.Clone(group.Replicas), func(n cluster.NodeID) bool { return p.t.Node(n).Gone() })
		safety[g] = len(left)*cluster.Copies + p.domain.span(left)
	}
	slices.SortStableFunc(ids[1:], func(a, b cluster.GroupID) int { return cmp.Compare(safety[a], safety[b]) })
	return ids
}

// rebuild replaces a replica on a node that is gone, or else drops it. The last move may never end, so it does not wait for that.
func (p *planner) rebuild(id cluster.GroupID, paced *Rebuilds) bool {
	g := p.t.Group(id)
	return slices.ContainsFunc(g.Replicas, func(old cluster.NodeID) bool {
		if !p.t.Node(old).Gone() || len(g.Replicas) > p.places(id) {
			return false
		}
		if n := p.best(id, without(g.Replicas, old)); n != 0 {
			if !paced.begin(id, n) {
				return false
			}
			p.t.SetGroup(id, paced.keepLeader(id, g))
			return p.replace(id, old, n)
		}
		dropped := Drop(p.t, id, old)
		if dropped {
			p.count(old, -1)
		}
		return dropped
	})
}
