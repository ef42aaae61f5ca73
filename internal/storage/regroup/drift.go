package regroup

import (
	"math"
	"time"

	"github.com/shardline/shardline/internal/replication/placement"
)

// A backfill fills one farm after another, and its files and those of a transfer change their size as they are merged and
// finished. To even that out would move devices to and fro. So bytes count only once the groups' have changed by less
// than mostDrift of all for steadyAfter, and less than mostUnfinished of them are yet to be rewritten.
const (
	mostDrift, mostUnfinished = 0.02, 0.05
	steadyAfter               = 30 * time.Second
)

// drift has each group's bytes as they were when they were last not steady.
type drift struct {
	bytes []float64
	since time.Duration
}

func (d *drift) steady(now time.Duration, chunks [][]placement.Chunk, unfinished int64) bool {
	bytes := make([]float64, len(chunks))
	var total, change float64
	for g := range chunks {
		for _, c := range chunks[g] {
			bytes[g] += c.Load[placement.Bytes]
		}
		if total += bytes[g]; g < len(d.bytes) {
			change += math.Abs(bytes[g] - d.bytes[g])
		}
	}
	if len(bytes) != len(d.bytes) || change > mostDrift*total || float64(unfinished) > mostUnfinished*total {
		d.bytes, d.since = bytes, now
	}
	return now-d.since >= steadyAfter
}
