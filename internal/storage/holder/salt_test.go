package holder

import (
	"errors"
	"os"
	"testing"

	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/cluster"
)

// unsaltedTwins returns two slices of version 4 and of one size, whose only points have the times 10 and 11.
func (c *testCluster) unsaltedTwins(t *testing.T) (refs [2]cluster.FileRef) {
	for i := range refs {
		w := c.stores[4].NewWriter(Job{Index: uint64(10 + 10*i), Copies: 2, MaxPoints: 1 << 20, Format: slice.Version4, Holders: func(cluster.Span) []cluster.NodeID { return []cluster.NodeID{1, 2} }})
		err := w.Add(t.Context(), cluster.OneWindow(0), 7, []int64{int64(10 + i)}, []float64{float64(2 + i)})
		built, closing := w.Close(t.Context())
		if err != nil || closing != nil {
			t.Fatal(err, closing)
		}
		refs[i] = built[0].Ref
	}
	return refs
}

// misdirect gives a copy the first bytes of another.
func misdirect(t *testing.T, s *Store, to, from cluster.FileRef, bytes int64) {
	own, err := os.ReadFile(s.path(s.copies[to.ID]))
	other, otherErr := os.ReadFile(s.path(s.copies[from.ID]))
	if err != nil || otherErr != nil || to.Size != from.Size {
		t.Fatalf("the slices have %d and %d bytes: %v, %v", to.Size, from.Size, err, otherErr)
	}
	copy(own, other[:bytes])
	if err := os.WriteFile(s.path(s.copies[to.ID]), own, 0o600); err != nil {
		t.Fatal(err)
	}
}

// Only the runs are misdirected, since a copied one would keep its checksums in a file that has a salt.
func TestARewriteSaltsTheRunsOfAnOlderSlice(t *testing.T) {
	c := newTestCluster(t)
	s, refs := c.stores[1], c.unsaltedTwins(t)
	for i := range refs {
		refs[i] = c.mergeAs(t, manifest.Merge{Format: slice.Version5, Gainless: true}, refs[i], 7)
	}
	misdirect(t, s, refs[0], refs[1], 24)
	if times, _, err := readAll(s, refs[0]); err == nil && times[0] != 10 {
		t.Errorf("the slice gave the times %v", times)
	}
}

func TestARewriteTakesNoBytesOfAnotherSlice(t *testing.T) {
	c := newTestCluster(t)
	s, refs := c.stores[1], c.unsaltedTwins(t)
	misdirect(t, s, refs[0], refs[1], refs[1].Size)
	_, err := s.serveMerge(t.Context(), &manifest.Merge{
		Job: 30, Holders: []cluster.NodeID{1, 2}, Copies: 2, MaxPoints: 1 << 20, Format: slice.Version5, Inputs: refs[:1],
		Series: []manifest.MergeSeries{{Series: 7, Files: []int{0}}},
	})
	if !errors.Is(err, slice.ErrDamaged) {
		t.Errorf("got %v, want damage", err)
	}
}

func TestAnUnsaltedSliceThatHoldsAnothersBytesIsNotServed(t *testing.T) {
	c := newTestCluster(t)
	s, refs := c.stores[1], c.unsaltedTwins(t)
	misdirect(t, s, refs[0], refs[1], refs[1].Size)
	times, _, shown := readAll(s, refs[0])
	if shown == nil && times[0] != 10 {
		shown = errors.New("it gave the other's point")
	}
	knownbug.Expect(t, "misplaced_block_is_served", shown, "it gave the other's point")
}
