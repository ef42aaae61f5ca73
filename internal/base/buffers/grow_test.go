package buffers_test

import (
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/base/buffers"
)

func TestGrowAndAppendKeepEveryItem(t *testing.T) {
	const step = 32 << 10 // items
	all := make([]int64, 8*step)
	for i := range all {
		all[i] = int64(i + 1)
	}
	sizes := []int{0, 1, step - 1, step, step + 1, 3*step + 7}
	for _, have := range sizes {
		for _, more := range sizes {
			if got := buffers.Append(slices.Clone(all[:have]), all[have:have+more]); !slices.Equal(got, all[:have+more]) {
				t.Errorf("Append of %d to %d gave other items", more, have)
			}
			// Callers reuse what lies past the length, as slices.Grow lets them.
			got := buffers.Grow(all[:have/2:have], more)
			if len(got) != have/2 || cap(got) < have/2+more || !slices.Equal(got[:have], all[:have]) {
				t.Errorf("Grow of %d by %d gave length %d, capacity %d, or other items", have/2, more, len(got), cap(got))
			}
		}
	}
}
