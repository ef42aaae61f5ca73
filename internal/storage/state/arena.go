package state

import (
	"github.com/shardline/shardline/internal/storage/head"
)

// Arena is memory that one Read after another can use. Its zero value is ready.
type Arena struct {
	unsealed head.Selection
	views    []View
	own      []run
	runs     []Run
	t        []int64
	v        []float64
}

// Bytes returns about how much memory it holds.
func (r *Arena) Bytes() int {
	return 8*(cap(r.t)+cap(r.v)) + r.unsealed.Bytes() + 32*(cap(r.runs)+cap(r.own)) + 184*cap(r.views)
}

// spare returns an empty slice with room for n items, from the end of a block. A block that is too small is replaced.
func spare[T any](block *[]T, n int) []T {
	const longest = 64 << 10 // items, unless one slice needs more
	if len(*block)+n > cap(*block) {
		*block = make([]T, 0, max(n, min(2*cap(*block), longest)))
	}
	from := len(*block)
	*block = (*block)[:from+n]
	return (*block)[from : from : from+n]
}
