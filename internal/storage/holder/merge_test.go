package holder

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/cluster"
)

// rewrite has node 1 merge one file.
func (c *testCluster) rewrite(t *testing.T, job uint64, ref cluster.FileRef, series manifest.MergeSeries, sift bool) (manifest.Built, error) {
	series.Series, series.Files = 7, []int{0}
	built, err := c.stores[1].Merge(t.Context(), &manifest.Merge{
		Job: job, Holders: []cluster.NodeID{1, 2}, Copies: 2, MaxPoints: 1 << 20, Sift: sift, Cores: 2,
		Inputs: []cluster.FileRef{ref}, Series: []manifest.MergeSeries{series},
	})
	if err != nil {
		return manifest.Built{}, err
	}
	return built[0], nil
}

func TestAWholeRunIsCopiedWithItsTier(t *testing.T) {
	c := newTestCluster(t)
	sifted, err := c.rewrite(t, 2, c.mustBuild(t, 1, 0, 1), manifest.MergeSeries{}, true)
	if err != nil {
		t.Fatal(err)
	}
	again, err := c.rewrite(t, 3, sifted.Ref, manifest.MergeSeries{}, false)
	if err != nil || again.Ref.Checksum != sifted.Ref.Checksum || again.Ref.Stage != cluster.Finished || again.Runs[0] != sifted.Runs[0] {
		t.Fatalf("%+v became %+v: %v", sifted, again, err)
	}
	cut, err := c.rewrite(t, 4, sifted.Ref, manifest.MergeSeries{KeepFrom: 1}, false)
	if err != nil || cut.Ref.Stage != cluster.LacksTiers || cut.Runs[0].First != 1 {
		t.Fatalf("without its first point it became %+v: %v", cut, err)
	}
}

func TestAMergeCopiesNoDamage(t *testing.T) {
	c := newTestCluster(t)
	ref := c.mustBuild(t, 1, 0, 1)
	path := c.stores[1].path(c.stores[1].copies[ref.ID])
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	copy(data[len(data)/2:], bytes.Repeat([]byte{0x55}, 8))
	if err := os.WriteFile(path, data, 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := c.rewrite(t, 2, ref, manifest.MergeSeries{}, false); !errors.Is(err, slice.ErrDamaged) {
		t.Fatalf("a merge of a damaged file gave %v", err)
	}
}
