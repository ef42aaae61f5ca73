package archive

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/storage/store"
)

// Another writer has taken so much that no prune leaves space for a catalogue.
func TestPrunesGoOnInAStoreThatStaysFull(t *testing.T) {
	s := newShelf(t, 1, 1, 1, 1, 1)
	s.capacity = 1
	for _, policy := range []Policy{{Backup: s.backups[0].ID}, {Backup: s.backups[4].ID}, {Keep: 2}, {Backup: s.backups[2].ID}} {
		if plan := s.mustPrune(policy); len(plan.Dropped) != 1 || len(plan.Garbage) != 2 {
			t.Errorf("%+v gave %+v", policy, plan)
		}
	}
	s.wantOnly(3)
	s.capacity = 0
	s.check(s.backUp(1, 5))
	s.wantOnly(3, 5)
}

// overQuota refuses even an empty object, as MinIO does for a bucket that has passed its quota.
type overQuota struct{ store.Store }

func (overQuota) Create(context.Context, string, int64, store.Body) error { return store.ErrFull }

func TestAPruneFreesABucketThatIsOverItsQuota(t *testing.T) {
	s := newShelf(t, 1, 1)
	before := s.objects("")
	s.Store = overQuota{s.Store}
	_, err := s.prune(Policy{Keep: 1})
	if err != nil && (!strings.Contains(err.Error(), "quota") || !slices.Equal(s.objects(""), before)) {
		t.Fatalf("got %v, and %v is left", err, s.objects(""))
	}
	knownbug.Expect(t, "quota_blocks_prune", err, `nothing was changed, since a prune must store an empty object first.*`)
}
