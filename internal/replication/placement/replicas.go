package placement

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
)

// Defaults and limits of a new cluster.
const (
	DefaultSlice = 7 * 24 * time.Hour
	MaxGroups    = 1024
	leastGroups  = 16
)

// DefaultGroups is the number of home groups for a new cluster of so many nodes.
func DefaultGroups(nodes int) int { return max(leastGroups, groupsFor(nodes)) }

func groupsFor(nodes int) int { return min(2*nodes, MaxGroups) }

// NewTopology lays out a new cluster. It numbers the nodes in the order given.
func NewTopology(clusterID uint64, nodes []cluster.Node, groups int, slice time.Duration) *cluster.Topology {
	t := &cluster.Topology{
		ClusterID: clusterID, Version: 1, SliceNanos: int64(slice),
		Nodes: slices.Clone(nodes), Groups: make([]cluster.Group, groups),
		FirstGroups: groups,
	}
	for i := range t.Nodes {
		t.Nodes[i].ID, t.Nodes[i].Newest = cluster.NodeID(i+1), cmp.Or(nodes[i].Newest, cluster.NewestVersion)
	}
	t.ClusterVersion, t.FixedGroups = t.Common(), groups != DefaultGroups(len(activeNodes(t)))
	if !t.Has(cluster.Version7) {
		t.SharedBefore = slices.Repeat([]int64{math.MaxInt64}, groups)
	}
	p := newPlanner(t)
	for _, g := range t.GroupIDs() {
		for range p.places(g) {
			p.replace(g, 0, p.best(g, t.Group(g).Replicas))
		}
		if g == cluster.ControlGroup {
			p = newPlanner(t) // its voters may be spared
		}
	}
	for moved := true; moved; {
		moved = false
		for g := range cluster.GroupID(groups) {
			moved = p.even(g, 0) || moved
			t.Groups[g].Leaving = nil
		}
	}
	p.evenLeaders()
	return t
}

// Rebalance changes an unpublished topology by one step towards copies on active nodes, in different
// domains, evenly spread. It moves one replica of a group at a time, and only if indexes and movable allow.
// Urgent moves come first. It reports whether it changed anything. The replicas of dead nodes are replaced as paced allows,
// and other moves begin only once none of those waits, up to a limit for all.
func Rebalance(t *cluster.Topology, indexes *Indexes, paced *Rebuilds, limit int, movable func(cluster.GroupID) bool) bool {
	p := newPlanner(t)
	p.indexes = newIndexPlan(t, indexes)
	moved := map[cluster.GroupID]bool{}
	for _, g := range p.leastSafeFirst() {
		if !isTied(t, g) && movable(g) && p.rebuild(g, paced) {
			moved[g] = true
		}
	}
	if paced != nil && paced.Waiting {
		return len(moved) > 0
	}
	steps := []func(cluster.GroupID) bool{p.trim, p.repair, p.separate, p.gather}
	// The heaviest nodes give first, or a node that gave would have to be filled again.
	for level := slices.Max(p.load); level >= p.lightest()+2; level-- {
		steps = append(steps, func(g cluster.GroupID) bool { return p.even(g, level) })
	}
	for _, step := range steps {
		for _, g := range t.GroupIDs() {
			if len(moved) < limit && !moved[g] && !isTied(t, g) && movable(g) && step(g) {
				moved[g] = true
			}
		}
	}
	return len(moved) > 0 || p.evenLeaders()
}

type planner struct {
	t        *cluster.Topology
	active   []cluster.NodeID
	domain   domains
	load     []int // replicas, by NodeID
	inDomain []int // replicas, by domain
	size     []int // active nodes, by domain
	indexes  *indexPlan
}

func newPlanner(t *cluster.Topology) *planner {
	n := len(t.Nodes) + 1
	p := &planner{t, activeNodes(t), domainsOf(t), make([]int, n), make([]int, n), make([]int, n), nil}
	for _, g := range t.GroupIDs() {
		for _, id := range t.Group(g).Replicas {
			p.count(id, 1)
		}
	}
	for _, id := range p.active {
		p.size[p.domain[id]]++
	}
	return p
}

func (p *planner) count(n cluster.NodeID, change int) {
	p.load[n] += change
	p.inDomain[p.domain[n]] += change
}

func (p *planner) isActive(n cluster.NodeID) bool { return p.t.Node(n).State == cluster.Active }

// best returns the node to put beside keep, or zero: in the domain that has the fewest of them, then still leaving the
// group, then in its trio, then holding no points, then lightly loaded, then sharing the most groups with keep already, then in a lightly
// loaded domain. Nodes that share a group exchange pulses, so few partners make an idle node cheap. They also make it unlikely that two failures hit one group.
func (p *planner) best(g cluster.GroupID, keep []cluster.NodeID) cluster.NodeID {
	var best cluster.NodeID
	var bestCost [5]int
	group, shared := p.t.Group(g), make([]int, len(p.load))
	for _, other := range p.t.Groups {
		for _, k := range keep {
			if slices.Contains(other.Replicas, k) {
				for _, n := range other.Replicas {
					shared[n]++
				}
			}
		}
	}
	nodes, trio := p.active, trioOf(p.t, p.domain, g)
	if g == cluster.ControlGroup {
		nodes = candidates(p.t, g)
	}
	for _, n := range nodes {
		if slices.Contains(group.Replicas, n) {
			continue
		}
		d := p.domain[n]
		cost := [5]int{p.domain.count(keep, n), p.load[n], -shared[n], p.inDomain[d] * 16 / max(p.size[d], 1), int(hash(uint64(g), uint64(n)) >> 33)}
		if slices.Contains(group.Leaving, n) {
			cost[1] = -3
		} else if slices.Contains(trio, n) {
			cost[1] = -2
		} else if p.t.Node(n).VoterOnly {
			cost[1] = -1
		}
		better := best == 0 || slices.Compare(cost[:], bestCost[:]) < 0
		if better && (slices.Contains(group.Leaving, n) || p.indexes.allows(g, n)) {
			best, bestCost = n, cost
		}
	}
	return best
}

// replace moves a replica from old to n, or adds one if old is zero. The newcomer comes last, since it
// cannot lead until it has caught up.
func (p *planner) replace(id cluster.GroupID, old, n cluster.NodeID) bool {
	if n == 0 {
		return false
	}
	g := p.t.Group(id)
	g.Replicas = append(without(g.Replicas, old), n)
	p.count(n, 1)
	p.indexes.move(id, old, n)
	if slices.Contains(g.Leaving, n) { // its move is taken back
		g.Leaving = without(g.Leaving, n)
	}
	if old != 0 {
		g.Leaving = append(slices.Clone(g.Leaving), old)
		p.count(old, -1)
	}
	p.t.SetGroup(id, g)
	return true
}

func without(nodes []cluster.NodeID, n cluster.NodeID) []cluster.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(m cluster.NodeID) bool { return m == n })
}

// repair adds a missing replica, or replaces one on a draining node or a spared voter. During another move it only takes that one back.
func (p *planner) repair(id cluster.GroupID) bool {
	g := p.t.Group(id)
	if len(g.Replicas) < p.places(id) && len(g.Leaving) == 0 && p.replace(id, 0, p.best(id, g.Replicas)) {
		return true
	}
	return slices.ContainsFunc(g.Replicas, func(old cluster.NodeID) bool {
		if p.t.Node(old).State != cluster.Draining && (id == cluster.ControlGroup || !p.isActive(old) || p.t.Stores(old)) {
			return false
		}
		n := p.best(id, without(g.Replicas, old))
		return (len(g.Leaving) == 0 || slices.Contains(g.Leaving, n)) && p.replace(id, old, n)
	})
}

// separate moves a replica to a domain that has fewer, or a control voter to a node that holds no points.
func (p *planner) separate(id cluster.GroupID) bool {
	g := p.t.Group(id)
	if len(g.Leaving) > 0 {
		return false
	}
	for _, old := range slices.Backward(g.Replicas) {
		keep := without(g.Replicas, old)
		if !p.domain.has(keep, old) && id != cluster.ControlGroup {
			continue
		}
		n := p.best(id, keep)
		gain := p.domain.count(keep, old) - p.domain.count(keep, n)
		if n != 0 && (gain > 0 || gain == 0 && p.t.Node(n).VoterOnly && !p.t.Node(old).VoterOnly) {
			return p.replace(id, old, n)
		}
	}
	return false
}

// lightest returns the fewest replicas that an active node has.
func (p *planner) lightest() int {
	least := len(p.t.Groups)
	for _, n := range p.active {
		least = min(least, p.load[n])
	}
	return least
}

// even moves a replica from a node that has at least level, to one that has at least two fewer.
func (p *planner) even(id cluster.GroupID, level int) bool {
	g := p.t.Group(id)
	if len(g.Leaving) > 0 || id == cluster.ControlGroup || CellCount(p.t) > 0 { // every chart would feel the control group's move
		return false
	}
	heaviest := slices.Clone(g.Replicas)
	slices.Reverse(heaviest) // on a tie, spare the leader
	slices.SortStableFunc(heaviest, func(a, b cluster.NodeID) int { return p.load[b] - p.load[a] })
	for _, old := range heaviest {
		if p.load[old] < level {
			break
		}
		keep := without(g.Replicas, old)
		n := p.best(id, keep)
		if n != 0 && p.load[old] >= p.load[n]+2 && p.domain.span(append(keep, n)) >= p.domain.span(g.Replicas) {
			return p.replace(id, old, n)
		}
	}
	return false
}

// evenLeaders reorders replicas until no preferred leader is inactive, or leads two more groups than
// another replica of its group.
func (p *planner) evenLeaders() (changed bool) {
	leads := make([]int, len(p.load))
	for _, g := range p.t.GroupIDs() {
		leads[p.t.Group(g).Replicas[0]]++
	}
	for again := true; again; {
		again = false
		for _, id := range p.t.GroupIDs() {
			g := p.t.Group(id)
			old := g.Replicas[0]
			if len(g.Leaving) > 0 || id == cluster.ControlGroup && p.t.Node(old).Stores() {
				continue
			}
			for _, n := range g.Replicas[1:] {
				if p.leadsBetter(n, old, leads) {
					g.Replicas = append([]cluster.NodeID{n}, without(g.Replicas, n)...)
					p.t.SetGroup(id, g)
					leads[old]--
					leads[n]++
					changed, again = true, true
					break
				}
			}
		}
	}
	return changed
}

// leadsBetter reports whether n should lead in place of old. A node that holds no points may be a small one.
func (p *planner) leadsBetter(n, old cluster.NodeID, leads []int) bool {
	if !p.t.Node(n).Stores() {
		return p.isActive(n) && !p.isActive(old)
	}
	return !p.t.Node(old).Stores() || leads[old] >= leads[n]+2
}
