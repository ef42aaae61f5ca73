package promises

import (
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/backup/archive"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/storage/store"
)

func TestBackupsMendRotWithinTheScrubPeriod(t *testing.T) {
	t.Parallel()
	for _, steps := range []int64{1, 6} {
		onThreeNodes(t, func(r *rig) {
			r.sealedBackup()
			r.mustBackUp() // which reads the uploads back
			r.bendStores(bentStore{list: withOldSlices}, r.Machines...)
			r.changeSlices()
			if result := r.mustBackUp(); result.Files > 0 {
				r.World.Failf("the rot shows in the listing, or all is read at each backup")
			}
			runner := r.Machines[0]
			for step := range steps {
				runner.Process.Skew = time.Duration(int64(archive.ScrubPeriod) * (step + 1) / steps)
				_, err := r.try(runner, backups.Request{Action: backups.Create})
				runner.Process.Skew = 0
				r.Must(err)
			}
			r.mustHaveProblems(backups.Verify, 0)
		})
	}
}

// withOldSlices hides every change of a slice from a listing.
func withOldSlices(objects []store.Object) []store.Object {
	for i, o := range objects {
		if strings.HasSuffix(o.Key, ".slice") {
			objects[i].Modified = time.Unix(0, 0)
		}
	}
	return objects
}
