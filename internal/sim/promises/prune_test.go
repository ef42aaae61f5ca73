package promises

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/storage/store"
)

// freezer holds up the first change to a store whose key has some ending. Once it thaws, that change is made, however late.
type freezer struct {
	call, ending   string
	frozen, thawed bool
}

type freezingStore struct {
	store.Store
	*freezer
	process *sim.Process
}

func (s freezingStore) pass(call, key string) {
	if s.frozen || call != s.call || !strings.HasSuffix(key, s.ending) || strings.HasSuffix(key, "0000000000.catalogue") {
		return
	}
	for s.frozen = true; !s.thawed; {
		s.process.Sleep(time.Second)
	}
}

func (s freezingStore) Put(_ context.Context, key string, size int64, body store.Body) error {
	s.pass("put", key)
	return s.Store.Put(context.Background(), key, size, body)
}

func (s freezingStore) Create(_ context.Context, key string, size int64, body store.Body) error {
	s.pass("create", key)
	return s.Store.Create(context.Background(), key, size, body)
}

func (s freezingStore) Delete(_ context.Context, keys ...string) error {
	for _, key := range keys {
		s.pass("delete", key)
	}
	return s.Store.Delete(context.Background(), keys...)
}

// wrapStores has every node reach the store through wrap.
func (r *rig) wrapStores(wrap func(store.Store, *sim.Process) store.Store) {
	for _, m := range r.Machines {
		r.nodes[m.Process].Backups.Open = func(at backups.Location) (store.Store, error) {
			in, err := store.Open(at, r.backups.Mount(m.Process), m.Process)
			return wrap(in, m.Process), err
		}
	}
}

// freeze begins an action, and returns once that has stood still for longer than anything waits.
func (r *rig) freeze(req backups.Request, call, ending string) (thaw func() (*backups.Result, error)) {
	f, m := &freezer{call: call, ending: ending}, r.Any()
	r.wrapStores(func(in store.Store, p *sim.Process) store.Store { return freezingStore{in, f, p} })
	var (
		result *backups.Result
		err    error
		ended  bool
	)
	req.Store = backupPlace
	m.Process.Go(func() {
		result, err = r.nodes[m.Process].Backups.Do(context.Background(), &req, ignoreProgress)
		ended = true
	})
	r.awaitTrue(&f.frozen)
	r.Sleep(3 * time.Minute)
	return func() (*backups.Result, error) {
		f.thawed = true
		r.awaitTrue(&ended)
		return result, err
	}
}

func (r *rig) awaitTrue(done *bool) {
	r.Await(time.Minute, func() error {
		if !*done {
			return errors.New("the action has not come so far")
		}
		return nil
	})
}

func (r *rig) mustBackUp() *backups.Result {
	result, err := r.act(backups.Request{Action: backups.Create}, 10*time.Minute, ignoreProgress)
	r.Must(err)
	return result
}

// The objects of a dropped backup are garbage to the prune, and just what the next backup needs.
func TestBackupsOutliveAFrozenPrune(t *testing.T) {
	t.Parallel()
	for _, at := range [][2]string{{"create", ".catalogue"}, {"delete", ".json"}, {"delete", ".slice"}} {
		for seed := range uint64(3) {
			result := simulate(seed, []int{1, 3}, func(r *rig) { r.backUpBesideFrozenPrune(at[0], at[1]) })
			if result.Err != nil {
				t.Errorf("frozen at %s, seed %d: %v", at, seed, result.Err)
			}
		}
	}
}

func (r *rig) backUpBesideFrozenPrune(call, ending string) {
	for range 20 {
		r.writeSome()
	}
	r.Must(r.on(r.Any(), time.Minute, func(ctx context.Context, n *node.Node) error { return n.Leaders.Seal(ctx) }))
	r.Sleep(time.Minute) // merges end
	thaw := r.freeze(backups.Request{Action: backups.Prune, Backup: r.mustBackUp().Backups[0].ID}, call, ending)
	made := r.mustBackUp().Backups[0].ID
	_, err := thaw()
	r.Must(err)
	if all := r.readBackups(); len(all) != 1 || all[made] == nil {
		r.World.Failf("the store has %d backups", len(all))
	}
	if again := r.mustBackUp(); again.Files > 0 {
		r.World.Failf("the next backup uploaded %d files again", again.Files)
	}
}

// hearNoReaders keeps prunes from learning what else is under way.
func (r *rig) hearNoReaders() {
	for _, m := range r.Machines {
		m.Net.Handle("backup.Readers", func(context.Context, cluster.NodeID, []byte) ([]byte, error) { return nil, errNoAnswer })
	}
}

// A backup is frozen as it stores its own object or its catalogue, while prunes run that may not hear of it.
func TestAFrozenBackupIsWholeOrNone(t *testing.T) {
	t.Parallel()
	for _, at := range [][2]string{{"put", ".json"}, {"create", ".catalogue"}} {
		for variant := range 4 {
			result := simulate(1, []int{1}, func(r *rig) { r.freezeBackup(at[0], at[1], variant&1 > 0, variant&2 > 0) })
			if result.Err != nil {
				t.Errorf("frozen at %s, variant %d: %v", at, variant, result.Err)
			}
		}
	}
}

func (r *rig) freezeBackup(call, ending string, heard, outdated bool) {
	r.writeAndBackUp()
	for range 20 {
		r.writeSome()
	}
	if !heard {
		r.hearNoReaders()
	}
	thaw := r.freeze(backups.Request{Action: backups.Create}, call, ending)
	if outdated {
		r.writeAndBackUp()
	}
	prune := backups.Request{Action: backups.Prune, Keep: 1}
	pruned, err := r.try(r.Any(), prune)
	if r.Must(err); pruned.Files > 0 == heard {
		r.World.Failf("the prune deleted %d files", pruned.Files)
	}
	made, err := thaw()
	if r.Must(err); r.readBackups()[made.Backups[0].ID] == nil {
		r.World.Failf("the backup is not listed")
	}
	_, err = r.try(r.Any(), prune)
	r.Must(err)
	if objects := strings.Count(fmt.Sprint(r.backups.Files()), ".json"); len(r.readBackups()) != 1 || objects != 1 {
		r.World.Failf("%v is left", r.backups.Files())
	}
}
