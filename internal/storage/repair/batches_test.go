package repair

import (
	"math/rand/v2"
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/state"
)

// After each entry, all of a window's slices that go together have moved, or none. No other file waits for them.
func TestNoMovePartsTheSlicesOfAWindow(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		files := make([]state.FileInfo, rng.IntN(400))
		together, fails, stuck := map[cluster.FileID]bool{}, map[cluster.FileID]bool{}, map[int64]bool{}
		for i := range files {
			id, window := cluster.FileID{Job: uint64(i)}, rng.Int64N(8)
			files[i] = state.FileInfo{Ref: &cluster.FileRef{ID: id, Size: rng.Int64N(moveBytes / 8)}, Window: window}
			together[id], fails[id] = rng.IntN(3) > 0, rng.IntN(50) == 0
			stuck[window] = stuck[window] || together[id] && fails[id]
		}
		movedBy, entry := map[cluster.FileID]int{}, 0
		for batch := range inBatches(files, together) {
			entry++
			holders := make([][]cluster.NodeID, len(batch))
			for i, f := range batch {
				if !fails[f.Ref.ID] {
					holders[i] = []cluster.NodeID{4, 5, 6}
				}
			}
			holdBack(batch, holders, together)
			for i, f := range batch {
				if holders[i] != nil {
					movedBy[f.Ref.ID] = entry
				}
			}
		}
		entryOf := map[int64]int{}
		for _, f := range files {
			id := f.Ref.ID
			if stays := fails[id] || together[id] && stuck[f.Window]; stays != (movedBy[id] == 0) {
				t.Fatalf("file %v should stay: %t; its entry is %d", id, stays, movedBy[id])
			}
			if !together[id] {
				continue
			}
			if other, seen := entryOf[f.Window]; seen && other != movedBy[id] {
				t.Fatalf("window %d moves in the entries %d and %d", f.Window, other, movedBy[id])
			}
			entryOf[f.Window] = movedBy[id]
		}
	}
}
