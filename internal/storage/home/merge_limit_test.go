package home

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
)

func TestAMergeOfTextHasTimeForItsBytes(t *testing.T) {
	const records, recordBytes, files, diskBytesPerSecond = 1_250_000, 4000, 100, 100_000_000
	merge := new(manifest.Merge)
	for range files {
		merge.Inputs = append(merge.Inputs, cluster.FileRef{Size: records * recordBytes / files})
	}
	var broken error
	if limit, needed := timeLimit(merge, records), records*recordBytes/diskBytesPerSecond*time.Second; limit < needed {
		broken = fmt.Errorf("it is given up after %v, and the disk needs %v", limit, needed)
	}
	knownbug.Expect(t, "merges_count_text_by_points", broken, `it is given up after 31\.25s, and the disk needs 50s`)
}
