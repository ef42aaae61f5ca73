package promises

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/storage/offload"
)

func (r *rig) requireStatusNames(object string) {
	if err := r.settled(); err == nil || !strings.Contains(err.Error(), strings.TrimPrefix(object, "/cold/")) {
		r.World.Failf("the status is %v, though %s is not sound", err, object)
	}
}

func TestTheStatusNamesAnObjectThatIsDamagedUntilItIsMendedOrDead(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(string) string{
		"emptied": func(string) string { return "" },
		"cut":     func(data string) string { return data[:len(data)-1] },
		"changed": func(data string) string { return string([]byte{^data[0]}) + data[1:] },
	} {
		t.Run(name, func(t *testing.T) {
			withOffloadedHistory(t, func(r *rig) {
				r.Sleep(2 * time.Minute) // until nothing is left to merge
				r.Await(sweepLimit, r.swept)
				object := r.objects()[0]
				data := r.storedFiles()[object]
				for _, end := range []func(){func() { r.storeFile(object, data) }, func() { r.deleteAllVia(r.Any()) }} {
					r.restartCold(r.Machines...)
					r.storeFile(object, spoil(data))
					if len(spoil(data)) == len(data) && r.read(r.Any(), r.Any(), 0) == nil { // no listing can show that
						r.World.Failf("the read needed no object")
					}
					r.Sleep(2 * offload.LeastDeleteAfter)
					r.requireStatusNames(object)
					end()
					r.Await(sweepLimit, r.settled)
				}
			})
		})
	}
}

func TestTheStatusNamesALostObjectThatOnlyAChildNeeds(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 1, func(seed uint64) sim.Result {
		return simulateShape(seed, func(*sim.World) shape { return shape{nodes: 3, groups: 1, windows: 2} }, func(r *rig) {
			moving := slices.IndexFunc(r.ledger.series, func(s series.Series) bool { return cluster.HomeOf(s.Device, 2) == 1 })
			r.Must(r.write(r.Any(), []point{{key{r.ledger.series[moving], sim.Epoch.Add(-history).UnixNano()}, 1}}))
			r.Must(r.changeOffload(r.Any(), offloadTo(coldStore)))
			r.awaitOffload(r.Any())
			r.Must(r.fixGroups(false))
			r.awaitSplit()
			r.Must(r.fixGroups(true))
			r.Sleep(sweepLimit)
			object := r.objects()[0]
			r.Must(r.backups.Mount(r.World.Main()).Remove(object))
			r.Sleep(offload.LeastDeleteAfter)
			r.requireStatusNames(object)
		})
	})
}

// entries returns the paths of those in the ledger of the only store, from number 0.
func (r *rig) entries() []string {
	return slices.DeleteFunc(r.backups.Files(), func(name string) bool { return path.Ext(name) != ".catalogue" })
}

func TestAFullOffloadStoreIsFreedUnlessACopyOfTheClusterSpeaks(t *testing.T) {
	t.Parallel()
	withOffloadedHistory(t, func(r *rig) {
		r.Await(sweepLimit, r.swept)
		before := r.objects()
		r.backups.Full = true
		r.deleteAllVia(r.Any())
		for range 8 {
			entries := r.entries()
			r.storeFile(fmt.Sprintf("%s/%010d.catalogue", path.Dir(entries[0]), len(entries)), "")
			if r.Sleep(offload.LeastDeleteAfter / 2); len(r.entries()) == len(entries)+1 {
				r.World.Failf("the copy's entry got no answer")
			}
		}
		r.requireObjects(before)
		r.Await(sweepLimit, r.storeIsEmpty)
		r.backups.Full = false
		r.storeHistory()
		r.awaitOffload(r.Any())
		r.Await(recoveryLimit, r.settled)
	})
}

func TestAFormerStoreThatIsGoneBlocksNoTakeOver(t *testing.T) {
	t.Parallel()
	withOffloadedHistory(t, func(r *rig) {
		r.Must(r.changeOffload(r.Any(), offloadTo(otherStore)))
		r.awaitOffload(r.Any())
		r.discardColdStore()
		r.storeFile("/cold", "") // so that nothing can be made there
		if len(r.topology().Offload.Stores) != 2 {
			r.World.Failf("the former store is forgotten already")
		}
		r.Must(r.changeOffload(r.Any(), admin.OffloadChange{TakeOver: true}))
		r.requireHistory()
	})
}

func TestARefusedTakeOverLeavesTheStoreAsItWas(t *testing.T) {
	t.Parallel()
	onThreeNodes(t, func(r *rig) {
		r.Must(r.changeOffload(r.Any(), offloadTo(coldStore)))
		shared, before := r.backups, r.storedFiles()
		r.backups = shared.Copy()
		r.restartCold(r.Machines[0])
		r.backups = shared
		err := r.changeOffload(r.Machines[1], admin.OffloadChange{TakeOver: true})
		if !cluster.Is(err, cluster.BadRequest) || !maps.Equal(r.storedFiles(), before) {
			r.World.Failf("got %v, and the store has %q", err, r.backups.Files())
		}
	})
}

func TestBackupsAroundTheOffloadStoreGoOnButNoneBegin(t *testing.T) {
	t.Parallel()
	onThreeNodes(t, func(r *rig) {
		r.Must(r.changeOffload(r.Any(), offloadTo(backupPlace.URL+"/cold")))
		if _, err := r.try(r.Any(), backups.Request{Action: backups.Create}); !cluster.Is(err, cluster.BadRequest) {
			r.World.Failf("the first backup got %v", err)
		}
		r.storeFile("/backups/backups/0000000000.catalogue", "") // as release 0.6.0 has left it
		r.mustHaveProblems(backups.Create, 0)
		r.Must(r.changeOffload(r.Any(), admin.OffloadChange{TakeOver: true}))
	})
}
