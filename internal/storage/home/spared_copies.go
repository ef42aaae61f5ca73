package home

import (
	"context"
	"slices"

	"github.com/shardline/shardline/internal/model/retention"
)

// CopyReader returns a series' last point in [first, last] of an offloaded run, from another copy of its slice than the offload
// store's. It may be called for several slices at once.
type CopyReader func(ctx context.Context, id uint32, run Run, first, last int64) (retention.Value, error)

// readCopies is readStretchEnds for searches that have a CopyReader.
func readCopies(ctx context.Context, searches []*lastSearch) error {
	for _, search := range searches {
		next := search.left[0]
		run := search.runs[slices.IndexFunc(search.runs, func(r Run) bool { return r.File == next.file })]
		value, err := search.copies(ctx, search.of.ID, run, next.first, next.last)
		if err != nil {
			return err
		}
		if value.Outlasts(search.found) {
			search.found, search.copied = value, value
		}
	}
	return nil
}
