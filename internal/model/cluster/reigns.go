package cluster

import (
	"cmp"
	"slices"
)

// Reign is the latest restart of a home group from one replica's log. No cut covers an entry of an earlier term once
// the topology has it, so the cut says for good what that log must hold.
type Reign struct {
	Group GroupID
	Term  uint64
	Heir  NodeID // who began it; two nodes may choose the same term
}

func (t *Topology) findReign(group GroupID) (at int, found bool) {
	return slices.BinarySearchFunc(t.Reigns, group, func(r Reign, g GroupID) int { return cmp.Compare(r.Group, g) })
}

// Reign returns a group's reign, whose term is zero if the group was never restarted.
func (t *Topology) Reign(group GroupID) Reign {
	if at, found := t.findReign(group); found {
		return t.Reigns[at]
	}
	return Reign{Group: group}
}

// SetReign replaces a group's reign, in a topology that is not yet published.
func (t *Topology) SetReign(r Reign) {
	at, found := t.findReign(r.Group)
	rest := t.Reigns[at:]
	if found {
		rest = rest[1:]
	}
	t.Reigns = slices.Concat(t.Reigns[:at], []Reign{r}, rest)
}

// Outdated reports whether a position is from before its group's reign, whose history may lack it.
func (t *Topology) Outdated(p Position) bool { return p.Term < t.Reign(p.Group).Term }
