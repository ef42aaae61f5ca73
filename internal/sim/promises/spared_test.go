package promises

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/backup/archive"
	"github.com/shardline/shardline/internal/base/knownbug"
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
	await := func(done *bool) {
		r.Await(time.Minute, func() error {
			if !*done {
				return errors.New("the restore has not come so far")
			}
			return nil
		})
	}
	await(&held)
	return func() error {
		released = true
		await(&ended)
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
	onThreeNodes(t, func(r *rig) {
		id, pruner := r.writeAndBackUp(), r.Machines[1]
		r.writeAndBackUp()
		finish := r.heldRestore(r.Machines[0], id)
		r.mustPrune(pruner, backups.Request{Keep: 1, DryRun: true}, 0, false)
		r.mustPrune(pruner, backups.Request{Keep: 1}, 0, false)
		r.Sleep(archive.LeaseLife + time.Second)
		r.mustPrune(pruner, backups.Request{Keep: 1}, 0, false)
		r.mustPrune(pruner, backups.Request{Backup: id}, 1, false) // as with a lease, its files stay
		r.mustPrune(pruner, backups.Request{Keep: 1}, 0, false)
		r.Must(finish())
		r.mustPrune(pruner, backups.Request{Keep: 1}, 0, true)
	})
}

func TestAPruneThatHearsTooFewNodesIsRefused(t *testing.T) {
	onThreeNodes(t, func(r *rig) {
		id, pruner := r.writeAndBackUp(), r.Machines[1]
		r.writeAndBackUp()
		for _, m := range r.Machines {
			m.Net.Handle("backup.Readers", func(context.Context, cluster.NodeID, []byte) ([]byte, error) { return nil, errNoAnswer })
		}
		finish := r.heldRestore(r.Machines[0], id)
		if _, err := r.try(pruner, backups.Request{Action: backups.Prune, Keep: 1}); !cluster.Is(err, cluster.Overloaded) {
			r.World.Failf("the prune ended with %v", err)
		}
		r.Must(finish())
	})
}

// frozenStore answers no write.
type frozenStore struct {
	store.Store
	rt sched.Runtime
}

func (s frozenStore) Put(ctx context.Context, _ string, _ int64, _ store.Body) error {
	return s.rt.Wait(ctx, nil, sched.Forever)
}

func TestAStoreWhoseWritesHangIsRestoredFrom(t *testing.T) {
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

func TestTheLeaseOfAKilledReadOnlyRestoreLapses(t *testing.T) {
	onThreeNodes(t, func(r *rig) {
		id, pruner := r.writeAndBackUp(), r.Machines[1]
		r.writeAndBackUp()
		r.heldRestore(r.Machines[0], id)
		r.Machines[0].Process.Kill()
		r.Sleep(10 * time.Second)
		r.mustPrune(pruner, backups.Request{Keep: 1}, 0, false)
		r.Sleep(archive.LeaseLife)
		r.mustPrune(pruner, backups.Request{Keep: 1}, 1, true)
	})
}

func TestAnotherClustersPruneSparesTheBackupOfAReadOnlyRestore(t *testing.T) {
	var broken error
	result := simulate(1, []int{3}, func(r *rig) {
		id, p := r.writeAndBackUp(), r.World.Main()
		r.writeAndBackUp()
		finish := r.heldRestore(r.Machines[0], id)
		in, err := store.Open(backupPlace, r.backups.Mount(p), p)
		r.Must(err)
		stranger := archive.Pruner{Store: in, Runtime: p, Deleted: func([]store.Object, int64) {}}
		_, err = stranger.Prune(context.Background(), archive.Policy{Keep: 1})
		r.Must(err)
		broken = finish()
	})
	if result.Err != nil {
		t.Fatal(result.Err)
	}
	knownbug.Expect(t, "prune_takes_backup_of_readonly_restore", broken)
}

func TestAPruneSparesTheBackupOfARestoreThatWaitsForANode(t *testing.T) {
	onThreeNodes(t, func(r *rig) {
		id, p, m := r.writeAndBackUp(), r.World.Main(), r.Machines[0]
		r.writeAndBackUp()
		r.Machines[2].Process.Pause()
		defer r.Machines[2].Process.Resume()
		m.Process.Go(func() {
			req := &backups.Request{Action: backups.Restore, Store: backupPlace, Backup: id, Selectors: []string{anySeries}}
			_, _ = r.nodes[m.Process].Backups.Do(context.Background(), req, func(backups.Progress) {})
		})
		r.Sleep(200 * time.Millisecond)
		in, err := store.Open(backupPlace, r.backups.Mount(p), p)
		r.Must(err)
		stranger := archive.Pruner{Store: in, Runtime: p, Deleted: func([]store.Object, int64) {}}
		plan, err := stranger.Prune(context.Background(), archive.Policy{Keep: 1})
		if r.Must(err); len(plan.Dropped) > 0 {
			r.World.Failf("the prune dropped %s", plan.Dropped[0].ID)
		}
	})
}

// hidingStore never lists the catalogues after one.
type hidingStore struct {
	store.Store
	last string
}

func (s hidingStore) List(ctx context.Context, dir string) ([]store.Object, error) {
	objects, err := s.Store.List(ctx, dir)
	return slices.DeleteFunc(objects, func(o store.Object) bool {
		return strings.HasSuffix(o.Key, ".json") && o.Key > archive.CatalogueKey(s.last)
	}), err
}

func TestBackupsThatNoListingShowsAreFoundAndSpared(t *testing.T) {
	onThreeNodes(t, func(r *rig) {
		first := r.writeAndBackUp()
		for _, m := range r.Machines {
			r.nodes[m.Process].Backups.Open = func(at backups.Location) (store.Store, error) {
				in, err := store.Open(at, r.backups.Mount(m.Process), m.Process)
				return hidingStore{in, first}, err
			}
		}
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
