package promises

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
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
	t.Parallel()
	withOffloadedHistory(t, func(r *rig) {
		r.copyStoreAndGoOn()
		r.Must(r.changeOffload(r.Any(), offloadTo(otherStore)))
		r.awaitOffload(r.Any())
		r.discardColdStore()
		r.requireHistory()
	})
}

func TestACopyStandsInForALostStoreOnlyByOrderAndShowsWhatItLacks(t *testing.T) {
	t.Parallel()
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

// The heir's own disk, and at first the copy of its group's state, still name the objects.
func TestAStoreThatWasLeftIsNotNeededByAnHeir(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return simulateShape(seed, func(*sim.World) shape { return shape{nodes: 6, groups: 1, windows: 3} }, func(r *rig) {
			r.homeTuning.FloorDelay = time.Minute // so that copies of the state are rare
			r.restartCold(r.Machines...)
			r.writeHistory()
			r.Sleep(4 * time.Minute)
			r.Must(r.changeOffload(r.Any(), offloadTo(coldStore)))
			r.awaitOffload(r.Any())
			var replicas []*sim.Machine
			for _, id := range r.topology().Groups[0].Replicas {
				replicas = append(replicas, r.Machines[id-1])
			}
			heir, old := replicas[0], replicas[0].Disk.Copy()
			r.Must(r.changeOffload(r.Any(), []admin.OffloadChange{{Off: true}, offloadTo(otherStore)}[seed%2]))
			r.awaitOffload(r.Any())
			r.discardColdStore()
			replicas[1].Retire()
			replicas[2].Retire()
			heir.Kill()
			heir.Disk = old
			heir.Start()
			r.Await(recoveryLimit, func() error {
				_, err := r.override(heir, replicas[1:]...)
				return err
			})
			r.Sleep(time.Minute)
			r.requireHistory()
		})
	})
}

func TestAMoveThatIsCalledOffLeavesNothingInTheOtherStore(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return simulateShape(seed, func(*sim.World) shape { return shape{nodes: 3, groups: 1, windows: 30} }, func(r *rig) {
			r.offloadHistory()
			had := len(r.objects())
			r.Must(r.changeOffload(r.Any(), offloadTo(otherStore)))
			r.stores.Around = func(m *sim.Machine, call string) {
				if call == "Put" {
					m.Process.Sleep(3 * time.Second)
				}
			}
			for len(r.objects()) < had+8 {
				r.Sleep(time.Second)
			}
			r.Must(r.changeOffload(r.Any(), offloadTo(coldStore)))
			r.awaitOffload(r.Any())
			r.Must(r.backups.Mount(r.World.Main()).RemoveAll("/other"))
			r.Sleep(10 * time.Minute)
			r.restartCold(r.Machines...)
			r.Await(recoveryLimit, r.ready)
			r.requireHistory()
		})
	})
}
