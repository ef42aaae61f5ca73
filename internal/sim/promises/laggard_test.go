package promises

import (
	"context"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

// overrideWithALaggard has slices merged while one replica is away, or after its disk was copied. That replica is then
// the heir. It returns an error if its manifest names a slice that no survivor has.
func (r *rig) overrideWithALaggard(oldDisk bool) error {
	r.deadAfter = time.Hour
	for _, m := range r.Machines {
		putBack(m, m.Disk)
		r.Await(recoveryLimit, r.settled)
	}
	replicas := r.topology().Groups[0].Replicas
	heir, lost := r.Machines[replicas[0]-1], []*sim.Machine{r.Machines[replicas[1]-1], r.Machines[replicas[2]-1]}
	disk := heir.Disk.Copy()
	if !oldDisk {
		heir.Kill()
	}
	for range 10 {
		for range 20 {
			_ = r.write(lost[0], r.newPoints())
		}
		r.Must(r.on(lost[0], time.Minute, func(ctx context.Context, n *node.Node) error { return n.Leaders.Seal(ctx) }))
	}
	r.Sleep(10 * time.Minute)
	for _, m := range lost {
		m.Retire()
	}
	putBack(heir, disk)
	r.Sleep(5 * time.Second)
	_, err := r.override(heir, lost...)
	r.Must(err)
	r.Sleep(time.Minute)
	list, _ := r.nodes[heir.Process].Home.LocalFiles(0, math.MaxUint64)
	if len(list.Files) == 0 {
		r.World.Failf("the heir has no manifest")
	}
	holders := r.sliceHolders()
	for _, f := range list.Files {
		if path := fmt.Sprintf("/data/slices/%v-%x.slice", f.Ref.ID, f.Ref.Checksum); !slices.ContainsFunc(holders[path], func(m *sim.Machine) bool {
			return !slices.Contains(lost, m)
		}) {
			return fmt.Errorf("no survivor has %s", path)
		}
	}
	return nil
}

func TestAnHeirThatWasAwayFindsItsSlices(t *testing.T) {
	sim.Seeds(t, 3, func(seed uint64) sim.Result {
		return simulateSealed(seed, func(r *rig) { r.Must(r.overrideWithALaggard(false)) })
	})
}

func TestAnHeirOnAnOldDiskFindsItsSlices(t *testing.T) {
	sim.Seeds(t, 6, func(seed uint64) sim.Result {
		return simulateSealed(seed, func(r *rig) { r.Must(r.overrideWithALaggard(true)) })
	})
}
