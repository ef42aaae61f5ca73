package placement

import (
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
)

// ControlVoters is the size of the control group wherever the cluster allows it. Under the restart rule, five are the
// fewest voters that come back from a power cut without one of them.
const ControlVoters = 5

// WantedReplicas returns how many replicas a group should have once all members are up.
func WantedReplicas(t *cluster.Topology, id cluster.GroupID) int {
	if id != cluster.ControlGroup {
		return min(cluster.Copies, Members(t))
	}
	if seatsFive(t, isMember) {
		return ControlVoters
	}
	small := 0
	for _, n := range t.Nodes {
		if n.VoterOnly && isMember(n) {
			small++
		}
	}
	return min(cluster.Copies, Members(t)+small)
}

func isMember(n cluster.Node) bool { return n.State == cluster.Active || n.State == cluster.Dead }

// seatsFive reports whether five of some nodes can vote. With three domains or more, none may have three of the five,
// since its loss would take the majority. Three voters then do better.
func seatsFive(t *cluster.Topology, counts func(cluster.Node) bool) bool {
	sizes, nodes, seats := map[string]int{}, 0, 0
	for _, n := range t.Nodes {
		if counts(n) {
			nodes++
			if sizes[n.Domain]++; sizes[n.Domain] <= ControlVoters/2 {
				seats++
			}
		}
	}
	if len(sizes) < cluster.Copies {
		seats = nodes
	}
	return seats >= ControlVoters
}

// places returns the size that a group is moved towards now. The control group grows only while all five can be seated,
// as four voters are no better than three. Deaths never shrink it: the dead may be the ones that come back.
func (p *planner) places(id cluster.GroupID) int {
	if id != cluster.ControlGroup || !seatsFive(p.t, isMember) {
		return cluster.Copies
	}
	if len(p.t.Control.Replicas) < ControlVoters && !seatsFive(p.t, func(n cluster.Node) bool { return n.State == cluster.Active }) {
		return cluster.Copies
	}
	return ControlVoters
}

// trim takes a voter from a control group that has too many: one that is not active, or else one of the fullest domain.
func (p *planner) trim(id cluster.GroupID) bool {
	g := p.t.Group(id)
	if len(g.Replicas) <= p.places(id) {
		return false
	}
	spare := func(n cluster.NodeID) int {
		if !p.isActive(n) {
			return len(g.Replicas) + 1
		}
		return p.domain.count(g.Replicas, n)
	}
	candidates := slices.Clone(g.Replicas)
	slices.Reverse(candidates) // on a tie, spare the leader
	old := slices.MaxFunc(candidates, func(a, b cluster.NodeID) int { return spare(a) - spare(b) })
	if p.isActive(old) && len(g.Leaving) > 0 {
		return false
	}
	p.count(old, -1)
	p.t.SetGroup(id, g.Without(old))
	return true
}

// Drop takes a voter that is gone from a group of three, though no node takes its place, and reports whether it did.
// Either of the two that are left can then restart, since it waits only for the other.
//
// A cluster with five control voters drops none. It restarts such a group by a reign, and any two replicas do for that.
func Drop(t *cluster.Topology, id cluster.GroupID, gone cluster.NodeID) bool {
	g := t.Group(id)
	rest := g.Without(gone)
	inactive := func(n cluster.NodeID) bool { return t.Node(n).State != cluster.Active }
	if len(t.Control.Replicas) > cluster.Copies || len(g.Replicas) != cluster.Copies || len(rest.Replicas) == len(g.Replicas) ||
		slices.ContainsFunc(rest.Replicas, inactive) || isTied(t, id) {
		return false
	}
	t.SetGroup(id, rest)
	return true
}

// AddSeconds gives each group that has one replica another, if a node can take it. After an override, such a group
// confirms nothing until then, so it must not wait for its turn among the moves.
func AddSeconds(t *cluster.Topology) {
	p := newPlanner(t)
	parent, child, splitting := t.Newborn()
	for _, id := range t.GroupIDs() {
		switch g := t.Group(id); {
		case len(g.Replicas) != 1:
		case splitting && id == child && len(t.Group(parent).Replicas) == 2: // it starts from its parent's replicas
			p.replace(id, 0, t.Group(parent).Replicas[1])
		default:
			p.replace(id, 0, p.best(id, g.Replicas))
		}
	}
}

// HasCompany reports whether some node but one could be given a replica of the group.
func HasCompany(t *cluster.Topology, id cluster.GroupID, node cluster.NodeID) bool {
	return slices.ContainsFunc(t.Nodes, func(n cluster.Node) bool { return n.ID != node && mayHold(t, n, id) })
}

// isTied reports whether a group takes part in a split, and so may not move: each replica of the child starts from one
// of the parent.
func isTied(t *cluster.Topology, id cluster.GroupID) bool {
	parent, child, splitting := t.Newborn()
	return splitting && (id == parent || id == child)
}

// Crowded reports whether a replica of the group could move to an active node of a domain that has fewer.
func Crowded(t *cluster.Topology, id cluster.GroupID) bool {
	d, replicas := domainsOf(t), t.Group(id).Replicas
	fullest := 0
	for _, n := range replicas {
		fullest = max(fullest, d.count(replicas, n))
	}
	return fullest > 1 && slices.ContainsFunc(candidates(t, id), func(n cluster.NodeID) bool {
		return !slices.Contains(replicas, n) && d.count(replicas, n) < fullest-1
	})
}

// candidates returns the nodes that may be given a replica of the group.
func candidates(t *cluster.Topology, id cluster.GroupID) (ids []cluster.NodeID) {
	for _, n := range t.Nodes {
		if mayHold(t, n, id) {
			ids = append(ids, n.ID)
		}
	}
	return ids
}

func mayHold(t *cluster.Topology, n cluster.Node, id cluster.GroupID) bool {
	return t.Stores(n.ID) || n.State == cluster.Active && id == cluster.ControlGroup
}
