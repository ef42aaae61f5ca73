package worker

import (
	"math/rand/v2"
	"testing"

	"github.com/shardline/shardline/internal/sampling/stitch"
)

// A search through all batches for each patch would take far longer than a test may.
func TestEachOfVeryManyWindowsFindsItsBatch(t *testing.T) {
	const windows, series = 200_000, 30
	var b batcher
	for s := range int64(series) {
		for w := range int64(windows) {
			if got := b.batchFor(batchKind{}, stitch.Piece{First: 100*w + s, Last: 100*w + s + 50}); got != b.all[w] {
				t.Fatalf("series %d has another batch in window %d", s, w)
			}
		}
	}
}

func TestAPatchGetsABatchThatHasSomeOfItsTime(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		var b batcher
		for range 100 {
			span := stitch.Piece{First: rng.Int64N(1000)}
			span.Last = span.First + rng.Int64N(40)
			batch := b.batchFor(batchKind{}, span)
			if batch.From > span.Last || span.First > batch.To || b.batchFor(batchKind{}, span) != batch {
				t.Fatalf("%+v got the batch of [%d, %d], or then another", span, batch.From, batch.To)
			}
			batch.From, batch.To = min(batch.From, span.First), max(batch.To, span.Last)
		}
	}
}
