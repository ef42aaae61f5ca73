package archive

import (
	"errors"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/store"
)

func TestAChangedLeftoverOfAFailedBackupIsNotSharedUnread(t *testing.T) {
	const clusterID, failed, next = 1, Upload(1), Upload(2)
	s, ref := newShelf(t), cluster.FileRef{Size: 4, Checksum: xxhash.Sum64String("good")}
	s.check(s.Store.Put(t.Context(), SliceBlob(clusterID, &ref, failed).Key, ref.Size, store.InMemory([]byte("gold"))))
	v, err := TakeInventory(t.Context(), s.Store, clusterID, 0, next, "", nil)
	s.check(err)
	blob := SliceBlob(clusterID, &ref, next)
	var broken error
	if named, has := v.Find(t.Context(), blob); has && !v.Changed(blob, named, time.Time{}) {
		broken = errors.New("the changed slice is shared unread")
	}
	knownbug.Expect(t, "backup_misses_early_change", broken, "the changed slice is shared unread")
}
