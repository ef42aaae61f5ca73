package repair

import (
	"iter"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/state"
)

// A query merges overlapping runs on one node, and must copy them if their slices share no holder. So those slices of a window
// that leave all their holders go together: one Move entry has all of them, or none.

// A Move entry is closed at this many files or bytes, so that little work is lost with a leader.
const (
	moveFiles = 64
	moveBytes = 256 << 20
)

// inBatches cuts files into those of one Move entry each. Those that go together follow the first of their window.
func inBatches(files []state.FileInfo, together map[cluster.FileID]bool) iter.Seq[[]state.FileInfo] {
	return func(yield func([]state.FileInfo) bool) {
		windows := map[int64][]state.FileInfo{}
		for _, f := range files {
			if together[f.Ref.ID] {
				windows[f.Window] = append(windows[f.Window], f)
			}
		}
		var (
			batch []state.FileInfo
			bytes int64
		)
		for _, f := range files {
			more := []state.FileInfo{f}
			if together[f.Ref.ID] {
				more = windows[f.Window]
				delete(windows, f.Window)
			}
			batch, bytes = append(batch, more...), bytes+bytesToCopy(more)
			if len(batch) < moveFiles && bytes < moveBytes {
				continue
			}
			if !yield(batch) {
				return
			}
			batch, bytes = nil, 0
		}
		if len(batch) > 0 {
			yield(batch)
		}
	}
}

func bytesToCopy(files []state.FileInfo) (bytes int64) {
	for _, f := range files {
		if !f.Ref.Offloaded() {
			bytes += f.Ref.Size
		}
	}
	return bytes
}

// holdBack takes the new holders from the files that go together with one that has got none. Their copies stay for the next pass.
func holdBack(batch []state.FileInfo, holders [][]cluster.NodeID, together map[cluster.FileID]bool) {
	failed := map[int64]bool{}
	for i, f := range batch {
		if together[f.Ref.ID] && holders[i] == nil {
			failed[f.Window] = true
		}
	}
	for i, f := range batch {
		if together[f.Ref.ID] && failed[f.Window] {
			holders[i] = nil
		}
	}
}
