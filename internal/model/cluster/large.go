package cluster

import "slices"

const (
	// MostSmall is the most nodes that may all call the same one at once, or each call all others.
	MostSmall = 64
	// leastToSpareVoters is the size from which the control voters are a fortieth of the nodes or less.
	leastToSpareVoters = 200
)

// IsLarge reports whether the cluster has so many nodes that what each does by itself must be rationed.
func (t *Topology) IsLarge() bool { return len(t.Nodes) > MostSmall }

// Spared returns the control voters if they are to have no other work, or else nil. They then get no home replica and no slice.
func (t *Topology) Spared() []NodeID {
	if len(t.Nodes) < leastToSpareVoters {
		return nil
	}
	members := 0
	for i := range t.Nodes {
		if state := t.Nodes[i].State; state == Active || state == Dead {
			if members++; members == leastToSpareVoters {
				return t.Control.Replicas
			}
		}
	}
	return nil
}

// Stores reports whether a node should be given home replicas and slices.
func (t *Topology) Stores(id NodeID) bool {
	return t.Node(id).Stores() && (!slices.Contains(t.Control.Replicas, id) || t.Spared() == nil)
}
