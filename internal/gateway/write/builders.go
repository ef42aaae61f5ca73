package write

import (
	"time"

	"github.com/shardline/shardline/internal/format/batch"
)

const (
	// keptBuilderBytes is the size of the largest Builder that is used again, since a small write would not account for it.
	keptBuilderBytes = 8 << 20
	// keptBuilderTime outlasts the pause between the ticks on which many senders flush.
	keptBuilderTime = 12 * time.Second
)

// Borrow returns an empty Builder.
func (l *Line) Borrow() *batch.Builder {
	if b := l.builders.Take(0); b != nil {
		return b
	}
	return new(batch.Builder)
}

// Return takes back one that nothing uses any more.
func (l *Line) Return(b *batch.Builder) {
	if bytes := b.Capacity(); bytes <= keptBuilderBytes {
		b.Reset()
		l.builders.Keep(0, b, bytes)
	}
}
