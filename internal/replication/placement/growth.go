package placement

import (
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
)

// WantedGroups returns how many groups the cluster is growing to, or has.
//
// It doubles them when a new cluster of its size would have half as many again. It finishes a doubling whatever
// becomes of its nodes, since groups of two sizes load them unevenly.
func WantedGroups(t *cluster.Topology) int {
	homes := t.Homes()
	// An older release did not record that the number was chosen, but never chose so few by itself.
	if t.FixedGroups || t.FirstGroups == 0 && homes.Count < leastGroups || homes.Count == MaxGroups {
		return homes.Count
	}
	wanted, usual := homes.Modulus(), groupsFor(len(activeNodes(t))+len(t.Spared()))
	for wanted < homes.Count || 3*wanted <= 2*usual && 2*wanted <= MaxGroups {
		wanted *= 2
	}
	return wanted
}

// NextParent returns the group that should split now, if any.
func NextParent(t *cluster.Topology) (parent cluster.GroupID, ok bool) {
	homes := t.Homes()
	if t.Splitting || t.Restore.Unfinished || WantedGroups(t) == homes.Count {
		return 0, false
	}
	parent = homes.ParentOf(cluster.GroupID(homes.Count))
	g := t.Groups[parent]
	inactive := func(n cluster.NodeID) bool { return t.Node(n).State != cluster.Active }
	return parent, len(g.Leaving) == 0 && !slices.ContainsFunc(g.Replicas, inactive)
}

// RoomToSplit reports whether a group may split whose index has that share of its memory in use.
//
// A node divides its memory evenly, so one more replica takes up to a third from each of the others, while a parent and
// its child both keep all series until their files are rewritten. A fuller group would then refuse new series.
// It waits for more nodes, unless there are enough for the child to have its own.
func RoomToSplit(t *cluster.Topology, fullness float64) bool {
	return 3*fullness <= 2 || len(activeNodes(t)) >= cluster.Copies*(len(t.Groups)+2)
}

// BeginSplit adds a group's child to an unpublished topology, on the same nodes. Neither moves until the split has ended.
func BeginSplit(t *cluster.Topology, parent cluster.GroupID) {
	t.FirstGroups, t.Splitting = t.Homes().First, true
	if len(t.SharedBefore) == len(t.Groups) {
		t.SharedBefore = append(slices.Clip(t.SharedBefore), t.SharedBefore[parent])
	}
	if CellCount(t) > 0 {
		t.Cells.TrioOf = append(slices.Clip(t.Cells.TrioOf), t.Cells.TrioOf[parent])
	}
	t.Groups = append(t.Groups, cluster.Group{Replicas: t.Groups[parent].Replicas})
}
