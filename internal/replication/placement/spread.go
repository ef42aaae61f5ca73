package placement

import (
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
)

// Unspread reports whether the voters that a group has now depend on one domain more than they must. It returns the active
// nodes of the other domains, of which some are yet to relieve that one.
func Unspread(t *cluster.Topology, id cluster.GroupID, voters []cluster.NodeID) (others []cluster.NodeID, unspread bool) {
	d, replicas := domainsOf(t), t.Group(id).Replicas
	voters = slices.DeleteFunc(slices.Clone(voters), func(n cluster.NodeID) bool { return int(n) >= len(d) })
	hasHalf := func(nodes []cluster.NodeID) bool { return 2*d.fullest(nodes) >= len(nodes) }
	if !Crowded(t, id) && d.span(voters) >= d.span(replicas) && (!hasHalf(voters) || hasHalf(replicas)) {
		return nil, false
	}
	fullest := d.fullest(voters)
	return slices.DeleteFunc(candidates(t, id), func(n cluster.NodeID) bool { return d.count(voters, n) == fullest }), true
}

// fullest returns the most of the nodes that one domain has.
func (d domains) fullest(nodes []cluster.NodeID) (most int) {
	for _, n := range nodes {
		most = max(most, d.count(nodes, n))
	}
	return most
}

// Bare returns those of a file's wanted holders whose domain has no copy, if its copies span fewer domains than they should.
func (l *Layout) Bare(ref *cluster.FileRef, wanted []cluster.NodeID) []cluster.NodeID {
	live := func(nodes []cluster.NodeID) []cluster.NodeID {
		return slices.DeleteFunc(slices.Clone(nodes), func(n cluster.NodeID) bool { return int(n) > len(l.Nodes) || !l.Serves(n) })
	}
	d, has, wanted := l.Holders.domain, live(ref.Holders), live(wanted)
	if d.span(has) >= d.span(wanted) {
		return nil
	}
	return slices.DeleteFunc(wanted, func(n cluster.NodeID) bool { return d.has(has, n) })
}

// InDomainsOf returns the active nodes that share a domain with any of some.
func (l *Layout) InDomainsOf(some []cluster.NodeID) []cluster.NodeID {
	return slices.DeleteFunc(slices.Clone(l.Holders.nodes), func(n cluster.NodeID) bool { return !l.Holders.domain.has(some, n) })
}
