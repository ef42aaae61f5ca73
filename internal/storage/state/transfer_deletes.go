package state

import (
	"slices"

	"github.com/shardline/shardline/internal/model/series"
)

// A delete visits each device once, and its progress in a group is one key. That cannot describe devices which come
// from a group where the delete is at another point. So the taker then begins that delete again, and passes over
// the devices that either group has visited.

// maxVisited bounds a group's Visited, at about 3 MB. Beyond it, the oldest deletes are forgotten.
const maxVisited = 16 << 10

func (v *Visited) has(device series.Device) bool {
	return (v.Next == "" || device < v.Next) && v.Homes.Of(device) == v.Group
}

// sameHome reports whether both are of one group between the same two moves, or both nil.
func (v *Visited) sameHome(other *Visited) bool {
	return v == other || v != nil && other != nil && v.Group == other.Group && v.Homes.Generation() == other.Homes.Generation()
}

func (v *Visited) same(other Visited) bool { return v.sameHome(&other) && v.Next == other.Next }

func wasVisited(visited []Visited, device series.Device) bool {
	return slices.ContainsFunc(visited, func(v Visited) bool { return v.has(device) })
}

// progressOf describes a delete under the homes from before the open round.
func (s *State) progressOf(d *Deletion) Progress {
	p := Progress{ID: d.ID, Digest: d.Digest, Began: d.Began, Done: d.Done, Visited: s.transfers.visited[d.ID]}
	if d.Next != "" {
		p.Visited = append(slices.Clip(p.Visited), Visited{s.group, s.openTransit().Round.Before, d.Next})
	}
	return p
}

// DeleteProgress returns a Ready's list for a group that has halted in a try of a round, and otherwise nil. The first
// entry is no delete: its Visited stands for that of all which are Done.
func (s *State) DeleteProgress(round uint64, try uint32) []Progress {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if !s.Halted || s.Round != round || s.openTransit().HaltTry != try {
		return nil
	}
	all := []Progress{{Visited: []Visited{{Group: s.group, Homes: s.openTransit().Round.Before}}}}
	for _, d := range s.deletions.order {
		all = append(all, s.progressOf(d))
	}
	return all
}

// inheritDeletes rewinds the deletes that this group or any giver has not finished.
func (s *State) inheritDeletes(t *Transit) {
	finished, theirs := map[WriteID]int{}, map[WriteID][]Visited{}
	for _, list := range t.Deletes {
		for _, p := range list[1:] {
			theirs[p.ID] = append(theirs[p.ID], p.Visited...)
			if p.Done {
				finished[p.ID]++
				theirs[p.ID] = append(theirs[p.ID], list[0].Visited...)
			}
			if s.deletions.byID[p.ID] == nil && !s.mayHaveLost(p.Began) {
				// A group that had no keys has nothing to visit.
				s.deletions.add(&Deletion{ID: p.ID, Digest: p.Digest, Began: p.Began, Index: s.Applied, Done: t.Round.Before.Lacks(s.group)})
			}
		}
	}
	if s.transfers.visited == nil {
		s.transfers.visited = map[WriteID][]Visited{}
	}
	count := 0
	for _, d := range s.deletions.order {
		if d.Done && finished[d.ID] == len(t.Deletes) {
			continue
		}
		visited := slices.Clone(s.progressOf(d).Visited)
		if d.Done {
			visited = append(visited, Visited{Group: s.group, Homes: t.Round.Before})
		}
		for _, v := range theirs[d.ID] {
			if !slices.ContainsFunc(visited, func(w Visited) bool { return w.sameHome(&v) }) {
				visited = append(visited, v)
			}
		}
		d.Next, d.Done, s.transfers.visited[d.ID], count = "", false, visited, count+len(visited)
	}
	for count > maxVisited {
		count -= len(s.transfers.visited[s.deletions.order[0].ID])
		s.forgetOldestDelete()
	}
}

// Unvisited returns those of some devices that a delete has not visited in any group.
func (s *State) Unvisited(id WriteID, devices []series.Device) []series.Device {
	s.mu.RLock()
	visited := s.transfers.visited[id]
	s.mu.RUnlock()
	return slices.DeleteFunc(devices, func(device series.Device) bool { return wasVisited(visited, device) })
}
