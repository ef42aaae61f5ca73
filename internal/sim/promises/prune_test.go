package promises

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/backup/archive"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/storage/store"
)

// freezer is the store of a sweep that freezes at one of its changes. Once it thaws, that change is made, however late.
type freezer struct {
	store.Store
	rig            *rig
	at             func(key string) bool
	frozen, thawed bool
}

func (f *freezer) pass(key string) {
	f.frozen = f.frozen || f.at(key)
	for f.frozen && !f.thawed {
		f.rig.Sleep(time.Second)
	}
}

func (f *freezer) Put(_ context.Context, key string, size int64, body store.Body) error {
	f.pass(key)
	return f.Store.Put(context.Background(), key, size, body)
}

func (f *freezer) Delete(_ context.Context, keys ...string) error {
	for _, key := range keys {
		f.pass(key)
	}
	return f.Store.Delete(context.Background(), keys...)
}

// The objects of a dropped backup are garbage to the sweep, and just what the next backup needs.
func TestBackupsOutliveAFrozenPrune(t *testing.T) {
	for _, prefix := range []string{"condemned/", "data/"} {
		for seed := range uint64(3) {
			result := simulate(seed, []int{1, 3}, func(r *rig) { r.backUpBesideFrozenPrune(prefix) })
			if result.Err != nil {
				t.Errorf("frozen at %s, seed %d: %v", prefix, seed, result.Err)
			}
		}
	}
}

func (r *rig) backUpBesideFrozenPrune(prefix string) {
	ctx, main := context.Background(), r.World.Main()
	backUp := func() *backups.Result {
		result, err := r.act(backups.Request{Action: backups.Create}, 10*time.Minute, ignoreProgress)
		r.Must(err)
		return result
	}
	for range 20 {
		r.writeSome()
	}
	r.Must(r.on(r.Any(), time.Minute, func(ctx context.Context, n *node.Node) error { return n.Leaders.Seal(ctx) }))
	r.Sleep(time.Minute) // merges end
	in, err := store.Open(backupPlace, r.backups.Mount(main), main)
	r.Must(err)
	r.Must(in.Delete(ctx, archive.CatalogueKey(backUp().Backups[0].ID)))

	f, ended := &freezer{Store: in, rig: r, at: func(key string) bool { return strings.HasPrefix(key, prefix) }}, false
	main.Go(func() {
		_, _ = archive.Pruner{Store: f, Runtime: main, Deleted: func([]store.Object, int64) {}}.Prune(ctx, archive.Policy{Keep: 1})
		ended = true
	})
	for !f.frozen {
		r.Sleep(time.Second)
	}
	backUp()
	for f.thawed = true; !ended; {
		r.Sleep(time.Second)
	}
	r.readBackups()
	if again := backUp(); again.Files > 0 {
		r.World.Failf("the next backup uploaded %d files again", again.Files)
	}
	if lists, _ := in.List(ctx, "condemned"); len(lists) > 0 {
		r.World.Failf("a sweep that ended left %v", lists)
	}
}

func TestAPruneSparesABackupThatIsBeingRead(t *testing.T) {
	result := simulate(1, []int{1}, func(r *rig) {
		ctx, main := context.Background(), r.World.Main()
		in, err := store.Open(backupPlace, r.backups.Mount(main), main)
		r.Must(err)
		var ids []string
		for range 2 {
			r.writeSome()
			made, err := r.act(backups.Request{Action: backups.Create}, time.Minute, ignoreProgress)
			r.Must(err)
			ids = append(ids, made.Backups[0].ID)
		}
		reader, err := archive.TakeLease(ctx, in, main, archive.Use, ids[0])
		r.Must(err)
		_, err = r.act(backups.Request{Action: backups.Prune, Keep: 1}, time.Minute, ignoreProgress)
		r.Must(err)
		reader.Release()
		if _, kept := r.readBackups()[ids[0]]; !kept {
			r.World.Failf("it was dropped")
		}
	})
	if result.Err != nil {
		t.Fatal(result.Err)
	}
}

// A backup is frozen past its lease as it stores its draft or its catalogue, while prunes run. Then that one object
// arrives, and nothing more.
func TestAFrozenBackupIsWholeOrNone(t *testing.T) {
	for _, c := range []struct {
		suffix           string
		outdated, listed bool
	}{{".draft", false, false}, {".json", false, true}, {".json", true, false}} {
		result := simulate(1, []int{1}, func(r *rig) { r.freezeBackup(c.suffix, c.outdated, c.listed) })
		if result.Err != nil {
			t.Errorf("%+v: %v", c, result.Err)
		}
	}
}

// undeletable is the store of a backup that is killed before it can take anything back.
type undeletable struct{ store.Store }

func (undeletable) Delete(context.Context, ...string) error { return nil }

func (r *rig) freezeBackup(suffix string, outdated, listed bool) {
	ctx, main := context.Background(), r.World.Main()
	in, err := store.Open(backupPlace, r.backups.Mount(main), main)
	r.Must(err)
	backUp := func() string {
		for range 20 {
			r.writeSome()
		}
		made, err := r.act(backups.Request{Action: backups.Create}, time.Minute, ignoreProgress)
		r.Must(err)
		return made.Backups[0].ID
	}
	prune := func() {
		for range 2 { // the first ends the lease
			_, err := r.act(backups.Request{Action: backups.Prune, Keep: 1}, time.Minute, ignoreProgress)
			r.Must(err)
		}
	}
	last := backUp()
	c, err := archive.ReadCatalogue(ctx, in, backUp())
	r.Must(err)
	r.Must(in.Delete(ctx, archive.CatalogueKey(c.ID))) // it is now as it was after its uploads

	f, ended := &freezer{Store: undeletable{in}, rig: r, at: func(key string) bool { return strings.HasSuffix(key, suffix) }}, false
	lease, err := archive.TakeLease(ctx, f, main, archive.Use, c.ID)
	r.Must(err)
	main.Go(func() {
		_ = archive.Publish(ctx, lease, c, func(ctx context.Context, step func(context.Context) error) error { return step(ctx) })
		ended = true
	})
	r.Sleep(3 * time.Minute)
	if outdated {
		last = backUp()
	}
	prune()
	for f.thawed = true; !ended; {
		r.Sleep(time.Second)
	}
	if listed {
		last = c.ID
	}
	if _, found := r.readBackups()[c.ID]; found != listed {
		r.World.Failf("that it is listed is %v", found)
	}
	prune()
	if _, kept := r.readBackups()[last]; !kept {
		r.World.Failf("the newest whole backup is gone")
	}
	if _, err := in.Get(ctx, c.Image(0).Key); outdated && err == nil {
		r.World.Failf("its image was not freed")
	}
}
