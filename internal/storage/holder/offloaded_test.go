package holder

import (
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
)

func TestAnOffloadedCopyStaysIfItHasBeenPromisedSince(t *testing.T) {
	c := newTestCluster(t)
	ref := c.mustBuild(t, 1, 0, 1)
	s := c.stores[ref.Holders[0]]
	if err := s.Restore(t.Context(), &ref, cluster.Copies); err != nil {
		t.Fatal(err)
	}
	before := s.Promises(ref.ID.Group)
	if err := s.CopyTo(t.Context(), ref.Holders[0], &ref, cluster.Copies); err != nil {
		t.Fatal(err)
	}
	if err := s.DropOffloaded(t.Context(), ref.ID, before); err != nil || !s.Has(ref.ID) {
		t.Errorf("the copy that a recall counts on is gone: %v", err)
	}
	if err := s.DropOffloaded(t.Context(), ref.ID, s.Promises(ref.ID.Group)); err != nil || s.Has(ref.ID) {
		t.Errorf("the copy stays: %v", err)
	}
}
