package cluster

import "math/bits"

//msgp:vartuple Homes Split

// Homes says which group is each device's home, in a cluster that was born with First groups and now has Count.
//
// Groups split in the order of their numbers. Each keeps the devices that twice the modulus leaves in it, and a
// child takes the others. With First = 4 and Count = 6:
//
//	group      0  1  2  3  4  5
//	modulus    8  8  4  4  8  8      0 and 1 have split into 4 and 5; 2 is next
//
// A cut has an index for each group that has been born, so its length is the Count of its snapshot.
type Homes struct {
	First, Count int
	// Placed, if not nil, says where devices are in place of the hash. A child is then born empty.
	Placed *Placement
}

// ByHash returns the Homes of so many groups that have never split.
func ByHash(groups int) Homes { return Homes{First: groups, Count: groups} }

// Modulus returns the largest one that all groups have reached.
func (h Homes) Modulus() int { return h.First << (bits.Len(uint(h.Count/h.First)) - 1) }

// Even reports whether all groups have the same modulus. HomeOf with Count then gives each device's home.
func (h Homes) Even() bool { return h.Modulus() == h.Count }

// Of returns a device's home.
func (h Homes) Of(device string) GroupID {
	if h.Placed != nil {
		return h.Placed.homeOf(device)
	}
	if h.First == h.Count {
		return HomeOf(device, h.Count)
	}
	modulus := h.Modulus()
	group := HomeOf(device, 2*modulus)
	if int(group) >= h.Count {
		group -= GroupID(modulus)
	}
	return group
}

// OfParts returns the Homes by which a write is divided. All its parts have one modulus, and those of groups that have
// split since are divided again.
func (h Homes) OfParts() Homes {
	if h.Placed != nil {
		return h
	}
	return ByHash(h.Modulus())
}

// Lineage returns the groups that may have been a device's home since the cluster's birth.
func (h Homes) Lineage(device string) []GroupID {
	if h.Placed != nil {
		groups := make([]GroupID, h.Count)
		for g := range groups {
			groups[g] = GroupID(g)
		}
		return groups
	}
	groups := []GroupID{HomeOf(device, h.First)}
	for modulus := h.First; modulus < h.Count; modulus *= 2 {
		if g := HomeOf(device, 2*modulus); int(g) >= modulus && int(g) < h.Count {
			groups = append(groups, g)
		}
	}
	return groups
}

// ParentOf returns the group that splits to make another, which must not be one of the first.
func (h Homes) ParentOf(child GroupID) GroupID {
	return child - GroupID(Homes{First: h.First, Count: int(child)}.Modulus())
}

// Split is the birth of a group. The child's log goes on from the parent's entry at Index.
type Split struct {
	Parent, Child GroupID
	Index         uint64
}

// Homes describes all groups of the topology. While it is Splitting, the last may not have been born.
func (t *Topology) Homes() Homes { return t.HomesAt(len(t.Groups)) }

// HomesAt describes the groups of a cut of that length.
func (t *Topology) HomesAt(length int) Homes {
	first := t.FirstGroups
	if first == 0 {
		first = len(t.Groups)
	}
	homes := Homes{First: first, Count: max(first, length)}
	if t.Cells != nil {
		homes.Placed = t.Cells.Placement
	}
	return homes
}

// Newborn returns the groups of the split that is under way, if there is one.
func (t *Topology) Newborn() (parent, child GroupID, ok bool) {
	if !t.Splitting {
		return 0, 0, false
	}
	child = GroupID(len(t.Groups) - 1)
	return t.Homes().ParentOf(child), child, true
}
