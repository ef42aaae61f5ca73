package state

import "slices"

// An ID whose claim has been dropped is spent. The group keeps the first half of its hash for good, and grants it no more.

const spentBytes = 10 // with the spare room of the array

func (ids *deleteIDs) isSpent(id WriteID) bool {
	_, found := slices.BinarySearch(ids.spent, id.High)
	return found
}

// spend adds to the spent IDs, and moves each of those at most once. It spoils more.
func (s *State) spend(more []uint64) {
	ids := &s.deleteIDs
	slices.Sort(more)
	more = slices.DeleteFunc(slices.Compact(more), func(high uint64) bool { return ids.isSpent(WriteID{High: high}) })
	end := len(ids.spent) // of those that have not moved
	ids.spent = append(ids.spent, more...)
	for i, high := range slices.Backward(more) {
		at, _ := slices.BinarySearch(ids.spent[:end], high)
		copy(ids.spent[at+i+1:], ids.spent[at:end])
		ids.spent[at+i], end = high, at
	}
	s.index.bytes += spentBytes * int64(len(more))
}

// unspend drops some spent IDs, which ascend.
func (s *State) unspend(gone []uint64) {
	left := s.deleteIDs.spentBeyond(&deleteIDs{spent: gone})
	s.index.bytes -= spentBytes * int64(len(s.deleteIDs.spent)-len(left))
	s.deleteIDs.spent = left
}

func (ids *deleteIDs) spentBeyond(other *deleteIDs) (more []uint64) {
	for _, high := range ids.spent {
		if !other.isSpent(WriteID{High: high}) {
			more = append(more, high)
		}
	}
	return more
}

// SpentIDs returns the WriteID.High of each spent ID, in ascending order.
func (s *State) SpentIDs() []uint64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.Clone(s.deleteIDs.spent)
}
