package cache

import (
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
)

type firstNode struct{ rpc.Network }

func (firstNode) Self() cluster.NodeID { return 1 }

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// Merges keep bringing new files, and nobody tells the cache that the old ones are gone.
func TestCopiesOfEverNewFilesLevelOffInTheHeap(t *testing.T) {
	const limit = 4 << 20
	for _, points := range []int{1, 3000} {
		var b slice.Builder
		rng := rand.New(rand.NewPCG(1, 1))
		for at := range int64(points) {
			b.Add(7, []int64{at}, []float64{rng.Float64()})
		}
		file := b.Finish()
		c, empty := newRuns(sched.Real, firstNode{}, nil, limit), liveHeap()
		for job := range uint64(10 * limit / (len(file) + 512)) {
			if c.Keep(&cluster.FileRef{ID: cluster.FileID{Job: job}}, 7, append([]byte(nil), file...)) == nil {
				t.Fatal("the run was not read")
			}
		}
		if took := liveHeap() - empty; took < limit/2 || took > limit*9/8 || c.Size() > limit {
			t.Errorf("runs of %d points take %d bytes, and count as %d; the limit is %d", points, took, c.Size(), limit)
		}
	}
}
