package archive

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
)

func TestOnlyItsBaseVouchesForWhatABackupShares(t *testing.T) {
	const earlier, own = Upload(1), Upload(2)
	for name, c := range map[string]struct {
		named                    Upload
		ofBase                   bool
		modified, checked, began int64
		doubted                  bool
	}{
		"older than the base's start":      {earlier, true, 4, 5, 9, false},
		"as old, by a coarse clock":        {earlier, true, 5, 5, 9, true},
		"stored while the base ran":        {earlier, true, 6, 5, 9, true},
		"of a base that checked nothing":   {earlier, true, 4, 0, 9, true},
		"under a clock that has gone back": {earlier, true, 2, 5, 3, true},
		"left by a backup that failed":     {earlier, false, 4, 5, 9, true},
		"its own":                          {own, false, 10, 5, 9, false},
	} {
		blob := SliceBlob(1, &cluster.FileRef{Size: 4}, own)
		key := blob.as(c.named).Key
		v := Inventory{listed: listing{key: {Modified: time.Unix(0, c.modified)}}, ofBase: map[string]bool{key: c.ofBase}, checked: c.checked}
		if got := v.Doubts(blob, c.named, c.began, time.Time{}); got != c.doubted {
			t.Errorf("an object %s: doubted is %t", name, got)
		}
	}
}
