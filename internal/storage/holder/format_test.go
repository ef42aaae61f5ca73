package holder

import (
	"math/rand/v2"
	"testing"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/cluster"
)

func (c *testCluster) mergeAs(t *testing.T, m manifest.Merge, input cluster.FileRef, series ...uint32) cluster.FileRef {
	t.Helper()
	m.Job, m.Holders, m.Copies, m.MaxPoints, m.Inputs = input.ID.Job+m.Job+1, []cluster.NodeID{1, 2}, 2, 1<<20, []cluster.FileRef{input}
	for _, id := range series {
		m.Series = append(m.Series, manifest.MergeSeries{Series: id, Files: []int{0}})
	}
	built, err := c.stores[1].Merge(t.Context(), &m)
	if err != nil {
		t.Fatal(err)
	}
	return built[0].Ref
}

// runOf returns a file's version, and whether its run of series 7 shares a clock.
func (c *testCluster) runOf(t *testing.T, ref cluster.FileRef) (version int, shares bool) {
	t.Helper()
	err := c.stores[1].Read(t.Context(), []cluster.FileRef{ref}, func(files []*slice.File) error {
		run, err := files[0].Run(7)
		version, shares = files[0].Version(), run.SharesClock()
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return version, shares
}

// twoFields returns a file of the older format, in which series 6 and 7 have the same jittered times.
func (c *testCluster) twoFields(t *testing.T) cluster.FileRef {
	w := c.stores[4].NewWriter(Job{Index: 1, Copies: 2, MaxPoints: 1 << 20, Holders: func(cluster.Span) []cluster.NodeID { return []cluster.NodeID{1, 2} }})
	times, v := ramp(0, 1e9, 5000)
	r := rand.New(rand.NewPCG(1, 2))
	for i := range times {
		times[i] += r.Int64N(2e7)
	}
	for _, id := range []uint32{6, 7} {
		if err := w.Add(t.Context(), cluster.OneWindow(0), id, times, v); err != nil {
			t.Fatal(err)
		}
	}
	built, err := w.Close(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return built[0].Ref
}

func TestAMergeWritesTheFormatThatItIsAskedFor(t *testing.T) {
	c := newTestCluster(t)
	ref := c.twoFields(t)
	for _, step := range []struct{ asked, version, listed int }{{0, 2, 0}, {4, 4, 4}, {4, 4, 4}, {5, 5, 5}, {5, 5, 5}, {4, 4, 4}, {0, 2, 0}} {
		ref = c.mergeAs(t, manifest.Merge{Format: step.asked, Gainless: true}, ref, 6, 7)
		if version, shares := c.runOf(t, ref); version != step.version || int(ref.Format) != step.listed || shares != (version >= 4) {
			t.Fatalf("%+v gave version %d, listed as %d; it shares a clock: %v", step, version, ref.Format, shares)
		}
	}
}

// A copied clock could keep times that only the purged series had.
func TestAPurgeCopiesNoClock(t *testing.T) {
	c := newTestCluster(t)
	ref := c.mergeAs(t, manifest.Merge{Format: slice.Version4}, c.twoFields(t), 6, 7)
	if _, shares := c.runOf(t, c.mergeAs(t, manifest.Merge{Format: slice.Version4, Gainless: true}, ref, 7)); !shares {
		t.Error("an ordinary merge coded the run again")
	}
	if _, shares := c.runOf(t, c.mergeAs(t, manifest.Merge{Job: 1, Format: slice.Version4}, ref, 7)); shares {
		t.Error("a purge copied the clock")
	}
}
