package state

import "slices"

// The ID of a delete belongs to one group, which its hash picks. That group must grant a claim to it before any group
// erases, and is told the totals when all have. So a request that reuses an ID changes nothing, and a finished
// delete is remembered once, not in every group.

// deleteIDs are the claims that a group has granted.
type deleteIDs struct {
	byID  map[WriteID]*DeleteID
	order []*DeleteID // oldest first
	spent []uint64    // ascending
}

func (ids *deleteIDs) add(d DeleteID) {
	if ids.byID == nil {
		ids.byID = map[WriteID]*DeleteID{}
	}
	ids.byID[d.ID], ids.order = &d, append(ids.order, &d)
}

func (e *Claim) apply(s *State, _ []byte) *Result {
	ids, result := &s.deleteIDs, new(Result)
	for _, d := range e.IDs {
		if ids.byID[d.ID] == nil && ids.isSpent(d.ID) {
			result.Held = DeleteID{ID: d.ID, Digest: d.Digest} // without a Began it cannot go on
			continue
		}
		if ids.byID[d.ID] == nil {
			ids.add(DeleteID{ID: d.ID, Digest: d.Digest, Began: d.Began, Start: d.Start, End: d.End, Claimed: s.Applied})
		}
		held := ids.byID[d.ID]
		if d.Finished != 0 && held.Finished == 0 && held.Digest == d.Digest {
			held.Finished, held.Series, held.Points = s.Applied, d.Series, d.Points
		}
		result.Held = *held
	}
	for len(ids.order) > e.Keep {
		if e.Spend {
			e.Spent = append(e.Spent, ids.order[0].ID.High)
		}
		delete(ids.byID, ids.order[0].ID)
		ids.order[0], ids.order = nil, ids.order[1:]
	}
	s.spend(e.Spent)
	return result
}

// DeleteIDs returns the claims as they were at an index, oldest first.
func (s *State) DeleteIDs(index uint64) []DeleteID {
	s.mu.RLock()
	defer s.mu.RUnlock()
	all := slices.DeleteFunc(s.deleteIDs.stored(), func(d DeleteID) bool { return d.Claimed > index })
	for i := range all {
		if d := &all[i]; d.Finished > index {
			d.Finished, d.Series, d.Points = 0, 0, 0
		}
	}
	return all
}

func (ids *deleteIDs) stored() []DeleteID {
	stored := make([]DeleteID, len(ids.order))
	for i, d := range ids.order {
		stored[i] = *d
	}
	return stored
}

// DeletionCount returns how many deletes the group knows the progress of.
func (s *State) DeletionCount() int {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return len(s.deletions.order)
}

// UnclaimedIDs returns an unfinished claim for each of those that began before there were claims, oldest first.
func (s *State) UnclaimedIDs() (ids []DeleteID) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, d := range s.deletions.order {
		if d.Began == 0 {
			ids = append(ids, DeleteID{ID: d.ID, Digest: d.Digest})
		}
	}
	return ids
}
