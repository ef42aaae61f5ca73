package worker

import (
	"encoding/binary"
	"slices"
	"sort"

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
	// batchFiles is how many files a batch may have before it is given another patch. They are all open at once.
	batchFiles = 128
)

// batchKind is what the patches of a batch share.
type batchKind struct {
	holders     string // of each of a patch's files
	first, last int64
	own         int
	tests       uint32
	lone        bool
	hold        int64
}

type openBatch struct {
	wire.Batch
	size fold.Size // of the group at work
}

// place returns the index of a file, which it adds if need be.
func (b *batcher) place(in *openBatch, file *cluster.FileRef) uint32 {
	for i := len(in.Files) - 1; i >= 0; i-- { // neighbouring series mostly share theirs
		if in.Files[i].ID == file.ID {
			return uint32(i)
		}
	}
	in.Files, b.bytes = append(in.Files, *file), b.bytes+file.Msgsize()
	return uint32(len(in.Files) - 1)
}

// batcher sorts patches into batches, one group after another.
type batcher struct {
	plan    *fold.Plan
	open    map[batchKind][]slot
	all     []*openBatch
	touched []*openBatch // by the group at work
	key     []byte
	bytes   int // of all, encoded
}

// slot is the times for which a batch takes patches. Those of a kind are in order, and never overlap.
type slot struct {
	from, to int64
	batch    *openBatch
}

// batchFor returns a batch of the kind that has other patches of the same time, so that their sheets merge.
func (b *batcher) batchFor(kind batchKind, span stitch.Piece) *openBatch {
	if b.open == nil {
		b.open = map[batchKind][]slot{}
	}
	open := b.open[kind]
	at := sort.Search(len(open), func(i int) bool { return open[i].to >= span.First })
	if at == len(open) || open[at].from > span.Last {
		open = slices.Insert(open, at, slot{})
		b.open[kind] = open
	}
	s := &open[at]
	if s.batch == nil || b.full(s.batch) {
		batch := &openBatch{Batch: wire.Batch{
			First: kind.first, Last: kind.last, From: span.First, To: span.Last, Own: kind.own, Tests: kind.tests, Lone: kind.lone,
			Hold: kind.hold,
		}}
		b.all, b.bytes = append(b.all, batch), b.bytes+batch.Msgsize()
		*s = slot{span.First, span.Last, batch}
	}
	s.from, s.to = min(s.from, span.First), max(s.to, span.Last)
	if at+1 < len(open) {
		s.to = min(s.to, open[at+1].from-1)
	}
	return s.batch
}

// add takes a patch whose runs are given as indexes in files.
func (b *batcher) add(kind batchKind, files []*cluster.FileRef, patch *wire.Patch, span stitch.Piece) {
	b.key = b.key[:0]
	for _, file := range files {
		for _, id := range file.Holders {
			b.key = binary.AppendUvarint(b.key, uint64(id))
		}
		b.key = append(b.key, 0)
	}
	kind.holders = string(b.key)
	batch := b.batchFor(kind, span)
	patch.File = b.place(batch, files[0])
	for _, part := range patch.Parts {
		for i, file := range part.Runs {
			part.Runs[i] = b.place(batch, files[file])
		}
	}
	if batch.size.Stretches == 0 {
		b.touched = append(b.touched, batch)
	}
	size, work := b.plan.Stretch(span.First, span.Last, span.Count)
	batch.size.Add(b.plan.Lone(size, kind.lone))
	batch.From, batch.To, batch.Work = min(batch.From, span.First), max(batch.To, span.Last), batch.Work+work
	before := len(batch.Patches)
	batch.Patches, _ = patch.MarshalMsg(batch.Patches) // cannot fail
	b.bytes += len(batch.Patches) - before
}

func (b *batcher) full(batch *openBatch) bool {
	return len(batch.Files) >= batchFiles || batch.Work >= batchWork && batch.Work >= workPerByte*b.plan.CellBytes()*b.plan.Sheet(batch.size).Cells
}

// closeGroup returns the size of what has been added since the last call.
func (b *batcher) closeGroup() (all fold.Size) {
	for _, batch := range b.touched {
		sheet := b.plan.Sheet(batch.size)
		all.Add(sheet)
		batch.size, batch.Work = fold.Size{}, batch.Work+b.plan.SheetWork(sheet)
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
