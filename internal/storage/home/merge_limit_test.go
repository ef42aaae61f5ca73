package home

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
)

func TestAMergeOfTextHasTimeForItsBytes(t *testing.T) {
	const records, recordBytes, files, diskBytesPerSecond = 1_250_000, 4000, 100, 100_000_000
	merge := new(manifest.Merge)
	for range files {
		merge.Inputs = append(merge.Inputs, cluster.FileRef{Size: records * recordBytes / files})
	}
	if limit, needed := timeLimit(merge, records), records*recordBytes/diskBytesPerSecond*time.Second; limit < needed {
		t.Errorf("it is given up after %v, and the disk needs %v", limit, needed)
	}
}
