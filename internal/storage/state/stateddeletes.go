package state

import (
	"bytes"
	"slices"
)

// StatedDeleteBytes bounds what a replica remembers of the deletes that its bars state.
const StatedDeleteBytes = 128 << 10

// statedBars are the latest bars that this replica has applied itself, oldest first. Replicas need not agree on them,
// so they are in no checkpoint.
type statedBars struct {
	list  []statedBar
	bytes int
}

type statedBar struct {
	index, before uint64 // its own, and that of the bar before it
	stated        []byte // the rest of its entry
}

func (b *statedBars) add(index, before uint64, stated []byte) {
	if len(stated) == 0 {
		return
	}
	b.list, b.bytes = append(b.list, statedBar{index, before, bytes.Clone(stated)}), b.bytes+len(stated)
	for b.bytes > StatedDeleteBytes {
		b.bytes -= len(b.list[0].stated)
		b.list = slices.Delete(b.list, 0, 1)
	}
}

// StatedDeletes returns what the bars from an index up to the bar at last say of their deletes, and whether that is all.
func (s *State) StatedDeletes(first, last uint64) (stated [][]byte, known bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, bar := range slices.Backward(s.bars.list) {
		if bar.index == last && last >= first {
			stated, last = append(stated, bar.stated), bar.before
		}
	}
	return stated, last == 0 || last < first
}
