package archive

import (
	"context"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/storage/store"
)

func TestSweepWaitsForALeaseUntilItLapses(t *testing.T) {
	w := sim.NewWorld(1)
	err := w.Run(func() {
		ctx, p := context.Background(), w.Main()
		require := func(ok bool, what string) {
			if !ok {
				w.Failf("%s", what)
				p.Sleep(0)
			}
		}
		in, _ := store.Open(backups.Location{URL: "file:///b"}, w.NewDisk().Mount(p), p)
		sweep := func() (deleted int) {
			_, err := Pruner{Store: in, Runtime: p, Deleted: func(objects []store.Object, _ int64) { deleted += len(objects) }}.Prune(ctx, Policy{Keep: 1})
			require(err == nil, "a sweep failed")
			return deleted
		}
		lease, err := TakeLease(ctx, in, p, Use, "")
		require(err == nil && Put(ctx, in, ImageBlob(1, 0, &Group{}).Key, []byte{1}) == nil && Put(ctx, in, "data/notes.txt", []byte{1}) == nil, "a put failed")
		for range 10 {
			p.Sleep(LeaseLife - time.Second)
			require(sweep() == 0, "a sweep took what a running backup has uploaded")
			require(lease.Renew(ctx) == nil, "a lease was lost early")
		}
		p.Sleep(LeaseLife + time.Second)
		require(sweep() == 1, "a sweep left garbage, or took a stranger's file")
		for range 2 {
			require(Lost(lease.Renew(ctx)), "a backup went on after a sweep")
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}
