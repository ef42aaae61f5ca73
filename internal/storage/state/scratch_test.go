package state

import (
	"runtime"
	"testing"

	"github.com/shardline/shardline/internal/format/batch"
)

// A constant packs to almost nothing, so its entries are small. The second has replays, which are sifted point by point.
func TestAStateKeepsNoMemoryForItsLongestColumn(t *testing.T) {
	const points = 500_000
	entries := make([][]byte, 2)
	for k := range entries {
		times := make([]int64, points)
		for i := range times {
			times[i] = int64(i + k*(points-10))
		}
		var b batch.Builder
		b.AddColumn("", "setpoint", times, make([]float64, points), 1)
		entries[k] = Encode(&Write{ID: WriteID{Low: uint64(1 + k)}}, b.Split(1)[0].Data)
	}
	s, empty := New(0), liveHeap()
	for _, entry := range entries {
		s.Apply(s.Applied+1, 1, entry)
	}
	if stats, took := s.Stats(), liveHeap()-empty; stats.HeadPoints != 2*points-10 || took > 2*stats.HeadBytes+keptScratchBytes {
		t.Errorf("%d points of %d bytes take %d", stats.HeadPoints, stats.HeadBytes, took)
	}
	runtime.KeepAlive(s)
}
