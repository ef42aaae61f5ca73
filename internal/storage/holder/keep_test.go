package holder

import (
	"os"
	"testing"
)

func TestAKeptCopyOutlastsAnotherFileWithItsID(t *testing.T) {
	c := newTestCluster(t)
	first := c.mustBuild(t, 5, 0, 1)
	store := c.stores[1]
	path := store.path(&localCopy{id: first.ID, checksum: first.Checksum})
	store.Keep(first.ID)
	await(t, "the end of the first offer", func() bool { // an ID recurs only in a later process, which has no such offer
		builder := c.stores[4]
		builder.mu.Lock()
		defer builder.mu.Unlock()
		return len(builder.offers) == 0
	})
	if second := c.mustBuild(t, 5, 7, 1); second.ID != first.ID || !store.holds(&second) {
		t.Fatalf("the store does not hold %v in place of %v", second, first)
	}
	if info, err := os.Stat(path + keptSuffix); err != nil || info.Size() != first.Size {
		t.Fatalf("the first file is gone: %v", err)
	}
}
