package holder

import "testing"

func TestAChildGetsEvenACopyThatSeemsDamaged(t *testing.T) {
	c := newTestCluster(t)
	ref, s := c.mustBuild(t, 1, 0, 1), c.stores[1]
	if err := s.Restore(t.Context(), &ref, 2); err != nil {
		t.Fatal(err)
	}
	s.mu.Lock()
	s.copies[ref.ID].damaged = true // as after a read that failed
	s.mu.Unlock()
	child := ref.ID
	child.Group++
	if err := s.Bequeath(t.Context(), ref.ID, child.Group); err != nil {
		t.Fatal(err)
	}
	if err := s.Delete(t.Context(), ref.ID); err != nil {
		t.Fatal(err)
	}
	if listing, _ := s.List(child.Group); len(listing.Damaged) != 1 || s.Has(child) {
		t.Fatalf("the child has %+v, want one copy that is marked as damaged", listing)
	}
	_ = s.verify(t.Context(), s.copies[child], inScrub)
	if !s.Has(child) {
		t.Error("the scrub does not find the child's copy sound")
	}
}
