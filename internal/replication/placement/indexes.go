package placement

import (
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
)

// fullest is how full a move may make an index. The rest is for the new series that come while a member is away.
const fullest = 0.9

// Indexes is what the groups' indexes take, and what the nodes have for them. A node divides its memory into a share for
// each home replica and one more, so each replica that it gains makes all its indexes fuller.
//
// The rule for moves is: none makes an index over nine tenths full, unless that was as full already. Nil sets no limit.
type Indexes struct {
	Bytes  map[cluster.GroupID]int64
	Memory map[cluster.NodeID]int64 // a node that is missing has the least of the others'
}

// ShortOfMembers reports whether some member's replicas belong on the others. Only then do moves go by Indexes, as
// an even spread over all members is as good as it gets.
func ShortOfMembers(t *cluster.Topology) bool {
	return slices.ContainsFunc(t.Nodes, func(n cluster.Node) bool {
		return !n.VoterOnly && (n.State == cluster.Dead || n.State == cluster.Draining)
	})
}

// indexPlan follows a planner's moves.
type indexPlan struct {
	*Indexes
	t           *cluster.Topology
	groups      [][]cluster.GroupID // by NodeID
	leastMemory int64
}

func newIndexPlan(t *cluster.Topology, x *Indexes) *indexPlan {
	if x == nil || len(x.Memory) == 0 {
		return nil
	}
	p := &indexPlan{Indexes: x, t: t, groups: make([][]cluster.GroupID, len(t.Nodes)+1)}
	for _, memory := range x.Memory {
		if p.leastMemory == 0 || memory < p.leastMemory {
			p.leastMemory = memory
		}
	}
	for g, group := range t.Groups {
		for _, n := range group.Replicas {
			p.groups[n] = append(p.groups[n], cluster.GroupID(g))
		}
	}
	return p
}

func (p *indexPlan) move(g cluster.GroupID, from, to cluster.NodeID) {
	if p != nil && g != cluster.ControlGroup {
		p.groups[from] = slices.DeleteFunc(p.groups[from], func(other cluster.GroupID) bool { return other == g })
		p.groups[to] = append(p.groups[to], g)
	}
}

// fullness is that of a group's index on a node that has gained so many replicas.
func (p *indexPlan) fullness(g cluster.GroupID, n cluster.NodeID, gained int) float64 {
	memory, known := p.Memory[n]
	if !known {
		memory = p.leastMemory
	}
	return float64(p.Bytes[g]) * float64(len(p.groups[n])+gained+1) / float64(memory)
}

// allows reports whether the rule lets a node gain a replica of the group.
func (p *indexPlan) allows(g cluster.GroupID, n cluster.NodeID) bool {
	if p == nil || g == cluster.ControlGroup {
		return true
	}
	overfills := func(g cluster.GroupID) bool {
		most := fullest
		for _, replica := range p.t.Group(g).Replicas {
			if !p.t.Node(replica).Gone() {
				most = max(most, p.fullness(g, replica, 0))
			}
		}
		return p.fullness(g, n, 1) > most
	}
	return !overfills(g) && !slices.ContainsFunc(p.groups[n], overfills)
}

// Unplaced counts the replicas that active nodes would take if they had the memory for their indexes.
func Unplaced(t *cluster.Topology, x *Indexes) (count int) {
	if x == nil {
		return 0
	}
	t = t.Next()
	p := newPlanner(t)
	p.indexes = newIndexPlan(t, x)
	want := min(cluster.Copies, len(p.active))
	for g := range cluster.GroupID(len(t.Groups)) {
		for {
			replicas := t.Group(g).Replicas
			keep := slices.DeleteFunc(slices.Clone(replicas), func(n cluster.NodeID) bool { return !t.Stores(n) })
			if len(keep) >= want {
				break
			}
			var old cluster.NodeID
			if i := slices.IndexFunc(replicas, func(n cluster.NodeID) bool { return !t.Stores(n) }); i >= 0 {
				old = replicas[i]
			}
			if !p.replace(g, old, p.best(g, keep)) {
				count += want - len(keep)
				break
			}
		}
	}
	return count
}

// Unsettled reports whether some nodes have more replicas than they will keep: a member is dead, or a replica moves.
func Unsettled(t *cluster.Topology) bool {
	return slices.ContainsFunc(t.Nodes, func(n cluster.Node) bool { return n.State == cluster.Dead && !n.VoterOnly }) ||
		slices.ContainsFunc(t.Groups, func(g cluster.Group) bool { return len(g.Leaving) > 0 })
}

// EvenLoad returns how many home replicas a node has at most in an even spread over the members, dead or alive.
func EvenLoad(t *cluster.Topology) int {
	members := max(1, Members(t))
	return (min(cluster.Copies, members)*len(t.Groups) + members - 1) / members
}

// HomeReplicasOn counts the home groups that the node may be a member of.
func HomeReplicasOn(t *cluster.Topology, n cluster.NodeID) (count int) {
	for _, g := range t.Groups {
		if slices.Contains(g.Replicas, n) || slices.Contains(g.Leaving, n) {
			count++
		}
	}
	return count
}
