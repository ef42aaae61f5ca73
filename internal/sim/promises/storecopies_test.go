package promises

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sim"
)

// copyStoreAndGoOn leaves otherStore as a copy of coldStore that lacks its latest objects.
func (r *rig) copyStoreAndGoOn() {
	r.Await(sweepLimit, r.swept)
	files := r.storedFiles()
	for _, name := range slices.Sorted(maps.Keys(files)) {
		r.storeFile(strings.Replace(name, "/cold/", "/other/", 1), files[name])
	}
	r.Must(r.write(r.Any(), []point{{key{r.someSeries(), sim.Epoch.Add(time.Millisecond - history).UnixNano()}, 1}}))
	r.awaitOffload(r.Any())
}

func (r *rig) discardColdStore() { r.Must(r.backups.Mount(r.World.Main()).RemoveAll("/cold")) }

func TestMovingToACopyOfTheStoreBringsWhatTheCopyLacks(t *testing.T) {
	withOffloadedHistory(t, func(r *rig) {
		r.copyStoreAndGoOn()
		r.Must(r.changeOffload(r.Any(), offloadTo(otherStore)))
		r.awaitOffload(r.Any())
		r.discardColdStore()
		r.requireHistory()
	})
}

func TestACopyStandsInForALostStoreOnlyByOrderAndShowsWhatItLacks(t *testing.T) {
	withOffloadedHistory(t, func(r *rig) {
		r.copyStoreAndGoOn()
		r.discardColdStore()
		change := offloadTo(otherStore)
		if err := r.changeOffload(r.Any(), change); !cluster.Is(err, cluster.BadRequest) {
			r.World.Failf("the copy passed for the store: %v", err)
		}
		change.TakeOver, change.DeleteAfter = true, new(24*time.Hour)
		r.Must(r.changeOffload(r.Any(), change))
		r.Sleep(20 * time.Second)
		if err := r.settled(); err == nil || !strings.Contains(err.Error(), "has lost") {
			r.World.Failf("the status is %v", err)
		}
	})
}
