package exec

import (
	"fmt"
	"sync/atomic"

	"github.com/shardline/shardline/internal/sql/value"
)

// Budget is the memory that all statements of a process may hold together, or one connection's share of that.
// It is safe for concurrent use.
type Budget struct {
	limit int64
	used  atomic.Int64
	whole *Budget // of which this is a share
	// forCursor is set while what a share takes may be kept for long.
	forCursor atomic.Bool
}

// NewBudget makes a budget of so many bytes.
func NewBudget(bytes int64) *Budget { return &Budget{limit: bytes} }

// Share returns one connection's. The last sixteenth of the budget is only for shares that hold little, and not for cursors.
// So neither one reader nor many idle ones shut out the others.
func (b *Budget) Share() *Budget { return &Budget{limit: b.limit, whole: b} }

// ForCursor says that what a share takes until done is called may be kept while its client is idle.
func (b *Budget) ForCursor() (done func()) {
	before := b.forCursor.Swap(true)
	return func() { b.forCursor.Store(before) }
}

// Take fails with OutOfMemory if so many bytes are not left.
func (b *Budget) Take(bytes int) error {
	if bytes == 0 {
		return nil
	}
	used, limit := b.used.Add(int64(bytes)), b.limit
	if b.whole != nil {
		if isLittle := used <= max(1<<20, limit/256); !isLittle || b.forCursor.Load() {
			limit -= limit / 16
		}
		used = b.whole.used.Add(int64(bytes))
	}
	if used <= limit {
		return nil
	}
	b.Give(bytes)
	return &value.Error{
		Code:    value.OutOfMemory,
		Message: fmt.Sprintf("out of memory: the statements that are running may hold %d MiB together", b.limit>>20),
		Hint:    "Sort, group or join fewer rows, or close cursors.",
	}
}

// Give returns what Take took.
func (b *Budget) Give(bytes int) {
	if b.used.Add(-int64(bytes)); b.whole != nil {
		b.whole.Give(bytes)
	}
}

// Used is how many bytes are taken.
func (b *Budget) Used() int64 { return b.used.Load() }

// PageBytes is how much to read from the cluster at a time. It falls as the square of what is left, so that even hundreds
// of idle cursors, which each keep a page, leave room for more.
func (b *Budget) PageBytes() int {
	if b.whole != nil {
		return b.whole.PageBytes()
	}
	const least, most = 64 << 10, 1 << 30
	left := float64(max(0, b.limit-b.Used()))
	return int(max(least, min(most, left*left/float64(b.limit)/32)))
}
