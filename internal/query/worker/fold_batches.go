package worker

import (
	"fmt"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/fold"
	"github.com/shardline/shardline/internal/sampling/stitch"
)

const (
	// batchWork is enough for a task, so that the cores and the holders can share a file's series.
	batchWork = 40 * wire.ChunkWork
	// workPerByte is what must be done for each byte that a group's sheet takes, before the group goes on in another batch.
	workPerByte = 80
)

// batchKind is what the patches of a batch share.
type batchKind struct {
	file        cluster.FileID
	moreFiles   string
	first, last int64
	own         int
	tests       uint32
	lone        bool
}

type openBatch struct {
	wire.Batch
	size fold.Size // of the group at work
}

// batcher sorts patches into batches, one group after another.
type batcher struct {
	plan    *fold.Plan
	open    map[batchKind]*openBatch
	all     []*openBatch
	touched []*openBatch // by the group at work
}

func (b *batcher) add(kind batchKind, files []*cluster.FileRef, patch *wire.Patch, span stitch.Piece) {
	kind.file = files[0].ID
	for _, file := range files[1:] {
		kind.moreFiles += fmt.Sprint(file.ID, ";")
	}
	batch := b.open[kind]
	if batch == nil || b.full(batch) {
		batch = &openBatch{Batch: wire.Batch{
			First: kind.first, Last: kind.last, From: span.First, To: span.Last, Own: kind.own, Tests: kind.tests, Lone: kind.lone,
		}}
		for _, file := range files {
			batch.Files = append(batch.Files, *file)
		}
		if b.open == nil {
			b.open = map[batchKind]*openBatch{}
		}
		b.open[kind], b.all = batch, append(b.all, batch)
	}
	if batch.size.Stretches == 0 {
		b.touched = append(b.touched, batch)
	}
	size, work := b.plan.Stretch(span.First, span.Last, span.Count)
	batch.size.Add(size)
	batch.From, batch.To, batch.Work = min(batch.From, span.First), max(batch.To, span.Last), batch.Work+work
	batch.Patches, _ = patch.MarshalMsg(batch.Patches) // cannot fail
}

func (b *batcher) full(batch *openBatch) bool {
	return batch.Work >= batchWork && batch.Work >= workPerByte*b.plan.CellBytes()*b.plan.Sheet(batch.size).Cells
}

// closeGroup returns the size of what has been added since the last call.
func (b *batcher) closeGroup() (all fold.Size) {
	for _, batch := range b.touched {
		all.Add(b.plan.Sheet(batch.size))
		batch.size = fold.Size{}
	}
	b.touched = b.touched[:0]
	return all
}

func (b *batcher) finish() []wire.Batch {
	batches := make([]wire.Batch, len(b.all))
	for i, batch := range b.all {
		batches[i] = batch.Batch
	}
	return batches
}
