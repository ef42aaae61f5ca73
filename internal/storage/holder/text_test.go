package holder

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/cluster"
)

// A file is built in memory, so its bound is also that of a merge's memory.
func TestAMergeKeepsFilesOfTextToTheirSize(t *testing.T) {
	const maxPoints, devices = 1000, 20
	c, rng, holders := newTestCluster(t), rand.NewChaCha8([32]byte{}), []cluster.NodeID{1, 2}
	w := c.stores[4].NewWriter(Job{Index: 1, Copies: 2, MaxPoints: maxPoints, Format: slice.Version4, Holders: func(cluster.Span) []cluster.NodeID { return holders }})
	for series := range uint32(devices) {
		times, _ := ramp(0, 1, 20)
		records := make([]string, len(times))
		for i := range records {
			noise := make([]byte, 1000)
			_, _ = rng.Read(noise) // it cannot fail
			records[i] = fmt.Sprintf("%x", noise)
		}
		if err := w.AddText(t.Context(), cluster.OneWindow(0), false, series, times, records); err != nil {
			t.Fatal(err)
		}
	}
	sealed, err := w.Close(t.Context())
	if err != nil || len(sealed) < devices/2 {
		t.Fatalf("%d files were built: %v", len(sealed), err)
	}
	merge := &manifest.Merge{Job: 2, Holders: holders, Copies: 2, MaxPoints: maxPoints, Format: slice.Version4}
	for i, f := range sealed {
		merge.Inputs = append(merge.Inputs, f.Ref)
		for _, run := range f.Runs {
			merge.Series = append(merge.Series, manifest.MergeSeries{Series: run.Series, Files: []int{i}})
		}
	}
	merged, err := c.stores[1].Merge(t.Context(), merge)
	if err != nil {
		t.Fatal(err)
	}
	var broken error
	if len(merged) < len(sealed)/2 {
		broken = fmt.Errorf("%d full files became %d", len(sealed), len(merged))
	}
	knownbug.Expect(t, "merges_count_text_by_points", broken, `[12]\d full files became 1`)
}
