package home_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/registry"
)

// put stores bytes that do not compress in the registry, or with none removes an item.
func (r *rig) put(space registry.Space, key, bytes int) error {
	value := make([]byte, bytes)
	for i := range value {
		value[i] = byte(r.world.Rand.Uint32())
	}
	ctx, cancel := r.process.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_, err := r.Leaders.Put(ctx, registry.NewPut(space, registry.Change{Key: fmt.Sprint(key), Value: value}))
	return err
}

// fillDisk also fills the space that seals and merges give back.
func (r *rig) fillDisk() {
	for range 2 {
		for r.noise(r.now(), 2_000) == nil {
			r.process.Sleep(20 * time.Millisecond)
		}
		r.process.Sleep(10 * time.Minute)
	}
}

func TestReadersCannotUseUpTheReserve(t *testing.T) {
	for _, space := range []registry.Space{registry.Boards, registry.Exports} {
		onOneNode(t, func(r *rig) {
			r.disk.Capacity = 6 << 20
			process := r.process
			r.must(r.put(registry.Boards, -1, 100))
			r.fillDisk()
			for key := range 100 {
				err := r.put(space, key, 64<<10)
				r.require(err == nil || namesDisk(err, cluster.Overloaded), "item %d of table %d: %v", key, space, err)
				r.process.Sleep(time.Second)
			}
			r.must(r.put(registry.Boards, -1, 0))
			r.must(r.put(registry.Grants, 0, 100))
			r.must(r.put(registry.Changes, 0, 100))
			r.keepOnly(time.Second)
			r.process.Sleep(2 * time.Minute)
			r.must(r.noise(r.now(), 2_000))
			r.require(r.process == process, "the node restarted")
		})
	}
}

func TestTheReserveHoldsACheckpointOfTheRegistry(t *testing.T) {
	onOneNode(t, func(r *rig) {
		r.disk.Capacity = 32 << 20
		for key := range 80 {
			r.must(r.put(registry.Grants, key, 64<<10))
		}
		r.process.Sleep(10 * time.Minute)
		reserve := r.metric("shardline_disk_reserve_bytes")
		r.require(reserve >= diskReserve+5<<20, "the reserve is %v bytes", reserve)
	})
}
