package promises

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/storage/store"
)

// readOnlyStore is a store as a key that may only read and list sees it.
type readOnlyStore struct{ store.Store }

func (readOnlyStore) Put(context.Context, string, int64, store.Body) error {
	return cluster.Errorf(cluster.BadRequest, "access denied")
}

func (s readOnlyStore) Create(ctx context.Context, key string, size int64, body store.Body) error {
	return s.Put(ctx, key, size, body)
}

// heldRestore begins a restore that cannot write to the store. It reads no file until finish is called.
func (r *rig) heldRestore(m *sim.Machine, id string) (finish func() error) {
	service := r.nodes[m.Process].Backups
	service.Open = func(at backups.Location) (store.Store, error) {
		in, err := store.Open(at, r.backups.Mount(m.Process), m.Process)
		return readOnlyStore{in}, err
	}
	var held, released, ended bool
	var failure error
	m.Process.Go(func() {
		req := &backups.Request{Action: backups.Restore, Store: backupPlace, Backup: id, Selectors: []string{anySeries}}
		result, err := service.Do(context.Background(), req, func(p backups.Progress) {
			for held = held || p.Attempt != ""; held && !released; {
				m.Process.Sleep(100 * time.Millisecond)
			}
		})
		if failure, ended = err, true; err == nil && result.ProblemCount > 0 {
			failure = errors.New(result.Problems[0])
		}
	})
	r.awaitTrue(&held)
	return func() error {
		released = true
		r.awaitTrue(&ended)
		return failure
	}
}

func (r *rig) mustPrune(m *sim.Machine, req backups.Request, dropped int, frees bool) {
	req.Action = backups.Prune
	result, err := r.try(m, req)
	if r.Must(err); len(result.Backups) != dropped || result.Files > 0 != frees {
		r.World.Failf("%+v dropped %d backups and %d files", req, len(result.Backups), result.Files)
	}
}

func TestAPruneSparesTheBackupOfAReadOnlyRestore(t *testing.T) {
	t.Parallel()
	onThreeNodes(t, func(r *rig) {
		id, pruner := r.writeAndBackUp(), r.Machines[1]
		r.writeAndBackUp()
		finish := r.heldRestore(r.Machines[0], id)
		r.mustPrune(pruner, backups.Request{Keep: 1, DryRun: true}, 0, false)
		r.mustPrune(pruner, backups.Request{Keep: 1}, 0, false)
		r.Sleep(10 * time.Minute)
		r.mustPrune(pruner, backups.Request{Keep: 1}, 0, false)
		r.Must(finish())
		r.mustPrune(pruner, backups.Request{Keep: 1}, 1, true)
	})
}

// The prune names the backup, or does not hear of the restore, as it would not of another cluster's.
func TestARestoreThatAPruneOvertakesSaysSo(t *testing.T) {
	t.Parallel()
	for _, named := range []bool{false, true} {
		onThreeNodes(t, func(r *rig) {
			id := r.writeAndBackUp()
			r.writeAndBackUp()
			finish, prune := r.heldRestore(r.Machines[0], id), backups.Request{Backup: id}
			if !named {
				r.hearNoReaders()
				prune = backups.Request{Keep: 1}
			}
			r.mustPrune(r.Machines[1], prune, 1, true)
			if err := finish(); cluster.Is(err, cluster.Unavailable) || !strings.Contains(fmt.Sprint(err), "a prune dropped it") {
				r.World.Failf("the restore ended with %v", err)
			}
		})
	}
}

// frozenStore answers no write.
type frozenStore struct {
	store.Store
	rt sched.Runtime
}

func (s frozenStore) Put(ctx context.Context, _ string, _ int64, _ store.Body) error {
	return s.rt.Wait(ctx, nil, sched.Forever)
}

func (s frozenStore) Create(ctx context.Context, key string, size int64, body store.Body) error {
	return s.Put(ctx, key, size, body)
}

func TestAStoreWhoseWritesHangIsRestoredFrom(t *testing.T) {
	t.Parallel()
	onThreeNodes(t, func(r *rig) {
		id, m := r.writeAndBackUp(), r.Machines[0]
		r.nodes[m.Process].Backups.Open = func(at backups.Location) (store.Store, error) {
			in, err := store.Open(at, r.backups.Mount(m.Process), m.Process)
			return frozenStore{in, m.Process}, err
		}
		_, err := r.try(m, backups.Request{Action: backups.Restore, Backup: id, Selectors: []string{anySeries}})
		r.Must(err)
	})
}

func TestAKilledRestoreHoldsUpNoPrune(t *testing.T) {
	t.Parallel()
	onThreeNodes(t, func(r *rig) {
		id := r.writeAndBackUp()
		r.writeAndBackUp()
		r.heldRestore(r.Machines[0], id)
		r.Machines[0].Process.Kill()
		r.Sleep(10 * time.Second)
		r.mustPrune(r.Machines[1], backups.Request{Keep: 1}, 1, true)
	})
}

func TestAPruneSparesTheBackupOfARestoreThatWaitsForANode(t *testing.T) {
	t.Parallel()
	onThreeNodes(t, func(r *rig) {
		id, m := r.writeAndBackUp(), r.Machines[0]
		r.writeAndBackUp()
		r.Machines[2].Process.Pause()
		defer r.Machines[2].Process.Resume()
		m.Process.Go(func() {
			req := &backups.Request{Action: backups.Restore, Store: backupPlace, Backup: id, Selectors: []string{anySeries}}
			_, _ = r.nodes[m.Process].Backups.Do(context.Background(), req, func(p backups.Progress) {
				if p.Phase == "restoring" {
					m.Process.Sleep(time.Minute)
				}
			})
		})
		r.Sleep(200 * time.Millisecond)
		r.mustPrune(r.Machines[1], backups.Request{Keep: 1}, 0, false)
	})
}

// hidingStore lists no backup and no catalogue.
type hidingStore struct{ store.Store }

func (s hidingStore) List(ctx context.Context, dir string) ([]store.Object, error) {
	objects, err := s.Store.List(ctx, dir)
	return slices.DeleteFunc(objects, func(o store.Object) bool { return strings.HasPrefix(o.Key, "backups/") }), err
}

func TestBackupsThatNoListingShowsAreFoundAndSpared(t *testing.T) {
	t.Parallel()
	onThreeNodes(t, func(r *rig) {
		r.wrapStores(func(in store.Store, _ *sim.Process) store.Store { return hidingStore{in} })
		r.writeAndBackUp()
		kept := []string{r.writeAndBackUp(), r.writeAndBackUp()}
		r.mustPrune(r.Any(), backups.Request{Keep: 2}, 1, true)
		for _, id := range kept {
			result, err := r.try(r.Any(), backups.Request{Action: backups.Verify, Backup: id})
			if r.Must(err); result.ProblemCount > 0 {
				r.World.Failf("backup %s has the problems %q", id, result.Problems)
			}
		}
	})
}
