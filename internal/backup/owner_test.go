package backup

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/backup/archive"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/store"
)

func TestACopyFromBeforeTheUpgradeDoesNotGetTheOriginalsBackups(t *testing.T) {
	in, _ := store.Open(backups.Location{URL: "file:///b"}, vfs.NewMem(), sched.Real)
	var ids []string
	for range 2 {
		ids = append(ids, archive.NewID(time.Unix(0, 0), 0, ids))
		b := archive.Backup{ID: ids[len(ids)-1], ClusterID: 7, Slice: 1, Groups: []archive.Group{{ImageBytes: 1}}, Remembered: true}
		if err := b.Put(t.Context(), in); err != nil {
			t.Fatal(err)
		}
	}
	c, err := archive.Open(t.Context(), in)
	if err != nil {
		t.Fatal(err)
	}
	for own := range 3 {
		if got := made(t.Context(), &cluster.Topology{OwnBackups: ids[:own]}, c, "7"); got != (own == len(ids)) {
			t.Errorf("that a cluster which knows %d of the backups made them is %v", own, got)
		}
	}
}
