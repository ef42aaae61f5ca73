package promises

import (
	"context"
	"errors"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/storage/store"
)

// bentStore has some of its calls replaced.
type bentStore struct {
	store.Store
	lost   func(key string) bool                       // a Put goes elsewhere
	broken func(key string) bool                       // a Get ends early
	get    func(ctx context.Context, key string) error // comes before a Get, and may fail it
	list   func([]store.Object) []store.Object
	full   bool
}

func (s bentStore) Put(ctx context.Context, key string, size int64, body store.Body) error {
	if s.lost != nil && s.lost(key) {
		return nil
	}
	if s.full && size > 0 {
		return errStoreFull
	}
	return s.Store.Put(ctx, key, size, body)
}

var errStoreFull = errors.Join(cluster.Errorf(cluster.BadRequest, "no space"), store.ErrFull)

func (s bentStore) Create(ctx context.Context, key string, size int64, body store.Body) error {
	if s.full && size > 0 {
		return errStoreFull
	}
	return s.Store.Create(ctx, key, size, body)
}

func (s bentStore) Get(ctx context.Context, key string) (io.ReadCloser, error) {
	if s.get != nil {
		if err := s.get(ctx, key); err != nil {
			return nil, err
		}
	}
	body, err := s.Store.Get(ctx, key)
	if err != nil || s.broken == nil || !s.broken(key) {
		return body, err
	}
	return struct {
		io.Reader
		io.Closer
	}{io.MultiReader(io.LimitReader(body, 10), iotest.ErrReader(io.ErrUnexpectedEOF)), body}, nil
}

func (s bentStore) List(ctx context.Context, dir string) ([]store.Object, error) {
	objects, err := s.Store.List(ctx, dir)
	if s.list != nil {
		objects = s.list(objects)
	}
	return objects, err
}

func (r *rig) bendStores(bent bentStore, machines ...*sim.Machine) {
	for _, m := range machines {
		r.nodes[m.Process].Backups.Open = func(at backups.Location) (_ store.Store, err error) {
			bent := bent
			bent.Store, err = store.Open(at, r.backups.Mount(m.Process), m.Process)
			return bent, err
		}
	}
}

// try is act, for an action that may have problems.
func (r *rig) try(m *sim.Machine, req backups.Request) (*backups.Result, error) {
	return r.tryFor(m, 10*time.Minute, req)
}

func (r *rig) tryFor(m *sim.Machine, limit time.Duration, req backups.Request) (result *backups.Result, _ error) {
	req = withNotify(req)
	req.Store = backupPlace
	err := r.on(m, limit, func(ctx context.Context, n *node.Node) (err error) {
		result, err = n.Backups.Do(ctx, &req, ignoreProgress)
		return err
	})
	return result, err
}

func (r *rig) mustHaveProblems(action backups.Action, want int) (problems []string) {
	result, err := r.try(r.Any(), backups.Request{Action: action})
	r.Must(err)
	if len(result.Problems) != want {
		r.World.Failf("%s has the problems %q, want %d", action, result.Problems, want)
	}
	return result.Problems
}

// sealedBackup returns its points, and the path of one of its sealed files.
func (r *rig) sealedBackup() (points int64, file string) {
	r.writeAndBackUp()
	r.Must(r.on(r.Any(), time.Minute, func(ctx context.Context, n *node.Node) error { return n.Leaders.Seal(ctx) }))
	r.Sleep(time.Minute) // until nothing is left to merge
	_, err := r.try(r.Any(), backups.Request{Action: backups.Create})
	r.Must(err)
	_, err = r.try(r.Any(), backups.Request{Action: backups.Prune, Keep: 1})
	r.Must(err)
	files := slices.DeleteFunc(r.backups.Files(), func(name string) bool { return !strings.HasSuffix(name, ".slice") })
	return r.countVia(r.Any()), files[len(files)-1]
}

func keyOf(file string) string { return strings.TrimPrefix(file, "/backups/") }

func onThreeNodes(t *testing.T, main func(*rig)) {
	t.Helper()
	sim.Seeds(t, 3, func(seed uint64) sim.Result { return simulate(seed&^growing, []int{3}, main) })
}

func TestABackupThatTheStoreLacksPartOfIsNotListed(t *testing.T) {
	t.Parallel()
	onThreeNodes(t, func(r *rig) {
		r.writeAndBackUp()
		r.writeSome()
		before := len(r.readBackups())
		r.bendStores(bentStore{lost: func(key string) bool { return strings.HasSuffix(key, ".slice") }}, r.Machines...)
		r.Must(r.on(r.Any(), time.Minute, func(ctx context.Context, n *node.Node) error { return n.Leaders.Seal(ctx) }))
		if _, err := r.try(r.Any(), backups.Request{Action: backups.Create}); err == nil || len(r.readBackups()) != before {
			r.World.Failf("got %v", err)
		}
	})
}

func (r *rig) chartAll() error {
	scope := chart.Scope{Selectors: []string{anySeries}, Start: math.MinInt64, End: math.MaxInt64, Timeout: requestLimit}
	_, _, err := r.chart(r.Any(), chart.Request{Scope: scope, Method: chart.LTTB, Points: 10})
	return err
}

// failRestore leaves the cluster with all of a backup but one file.
func (r *rig) failRestore(file string) (mend func()) {
	data := r.storedFiles()[file]
	r.storeFile(file, "")
	r.mustHaveProblems(backups.Restore, 1)
	return func() { r.storeFile(file, data) }
}

// onANewCluster gives main an empty cluster, and a store with the backup of another of its shape.
func onANewCluster(t *testing.T, main func(r *rig, points int64, file string)) {
	t.Helper()
	sim.Seeds(t, 3, func(seed uint64) sim.Result {
		var (
			stored map[string]string
			points int64
			file   string
		)
		size := func(*sim.World) shape { return shape{nodes: 3, groups: 3, windows: 2} }
		source := simulateShape(seed&^growing, size, func(r *rig) {
			points, file = r.sealedBackup()
			stored = r.storedFiles()
		})
		if source.Err != nil {
			return source
		}
		return simulateShape(seed&^growing, size, func(r *rig) {
			for _, name := range slices.Sorted(maps.Keys(stored)) {
				r.storeFile(name, stored[name])
			}
			main(r, points, file)
		})
	})
}

func TestQueriesFailUntilARestoreIsWholeOrAbandoned(t *testing.T) {
	t.Parallel()
	for _, abandon := range []bool{false, true} {
		onANewCluster(t, func(r *rig, _ int64, file string) {
			mend := r.failRestore(file)
			if err := r.chartAll(); !cluster.Is(err, cluster.Unavailable) || len(cluster.AsError(err).Unreachable) == 0 {
				r.World.Failf("a chart of half a restore got %v", err)
			}
			mend()
			_, err := r.try(r.Any(), backups.Request{Action: backups.Restore, Abandon: abandon})
			r.Must(errors.Join(err, r.chartAll()))
		})
	}
}

func TestARestoreThatIsRunAgainBringsBackWhatWasDeletedInBetween(t *testing.T) {
	t.Parallel()
	onANewCluster(t, func(r *rig, points int64, file string) {
		r.failRestore(file)()
		r.deleteAllVia(r.Any())
		r.mustHaveProblems(backups.Restore, 0)
		if got := r.countVia(r.Any()); got != points {
			r.World.Failf("the cluster has %d of %d points", got, points)
		}
	})
}

func TestARestoreGoesOnPastAnObjectThatCannotBeRead(t *testing.T) {
	t.Parallel()
	onANewCluster(t, func(r *rig, points int64, file string) {
		r.bendStores(bentStore{broken: func(key string) bool { return key == keyOf(file) }}, r.Machines...)
		r.mustHaveProblems(backups.Restore, 1)
		if got := r.countVia(r.Any()); got == 0 || got >= points {
			r.World.Failf("the restore brought back %d of %d points", got, points)
		}
	})
}

func TestAnObjectThatCannotBeReadIsNamedAndReplaced(t *testing.T) {
	t.Parallel()
	onThreeNodes(t, func(r *rig) {
		_, file := r.sealedBackup()
		rotten := true
		r.bendStores(bentStore{
			broken: func(key string) bool { return rotten && key == keyOf(file) },
			lost:   func(key string) bool { rotten = rotten && key != keyOf(file); return false },
		}, r.Machines...)
		if problems := r.mustHaveProblems(backups.Verify, 1); !strings.Contains(strings.Join(problems, ""), keyOf(file)) {
			r.World.Failf("verify says %q", problems)
		}
		_, err := r.try(r.Any(), backups.Request{Action: backups.Create, Recheck: true})
		r.Must(err)
		r.mustHaveProblems(backups.Verify, 0)
	})
}

func TestAnOutageOfReadsIsNoDamage(t *testing.T) {
	t.Parallel()
	onThreeNodes(t, func(r *rig) {
		r.sealedBackup()
		until := r.World.Now() + 80*time.Second
		r.bendStores(bentStore{broken: func(string) bool { return r.World.Now() < until }}, r.Machines...)
		r.mustHaveProblems(backups.Verify, 0)
		until = r.World.Now() + 80*time.Second
		r.bendStores(bentStore{broken: func(key string) bool { return r.World.Now() < until && strings.HasSuffix(key, ".slice") }}, r.Machines...)
		r.mustHaveProblems(backups.Verify, 0)
	})
}

func TestARecheckMendsEveryUploadOfAFile(t *testing.T) {
	t.Parallel()
	onThreeNodes(t, func(r *rig) {
		_, file := r.sealedBackup()
		data := r.storedFiles()[file]
		r.storeFile(file, data[1:])
		r.mustBackUp() // which stores the file under an upload of its own
		_, err := r.try(r.Any(), backups.Request{Action: backups.Create, Recheck: true})
		r.Must(err)
		if r.storedFiles()[file] != data {
			r.World.Failf("%s is still damaged", file)
		}
	})
}

func TestARestoreGoesOnWithoutAStalledDisk(t *testing.T) {
	t.Parallel()
	onANewCluster(t, func(r *rig, _ int64, _ string) {
		r.Machines[2].Disk.StallUntil = r.World.Now() + time.Hour
		result, err := r.try(r.Machines[0], backups.Request{Action: backups.Restore})
		if r.Must(err); result.ProblemCount > 0 {
			r.World.Failf("%q", result.Problems)
		}
	})
}

func TestOneFastClockOutdatesNoBackup(t *testing.T) {
	t.Parallel()
	onThreeNodes(t, func(r *rig) {
		r.writeAndBackUp()
		fast := r.Machines[0]
		fast.Process.Skew = 365 * 24 * time.Hour
		_, err := r.try(fast, backups.Request{Action: backups.Create})
		fast.Process.Skew = 0
		r.Must(err)
		for _, c := range []struct {
			within  time.Duration
			dropped int
		}{{24 * time.Hour, 0}, {time.Nanosecond, 1}} {
			result, err := r.try(r.Any(), backups.Request{Action: backups.Prune, KeepWithin: c.within})
			if r.Must(err); len(result.Backups) != c.dropped {
				r.World.Failf("a prune that keeps %v dropped %v", c.within, result.Backups)
			}
		}
	})
}

func TestAStoreThatIsDownHasNoDamagedObject(t *testing.T) {
	t.Parallel()
	onThreeNodes(t, func(r *rig) {
		r.writeAndBackUp()
		r.bendStores(bentStore{get: func(context.Context, string) error { return errors.New("internal error") }}, r.Machines...)
		if result, err := r.try(r.Any(), backups.Request{Action: backups.List}); err == nil || cluster.Is(err, cluster.BadRequest) {
			r.World.Failf("got %+v and %v", result, err)
		}
	})
}

func TestObjectsThatFailForAWhileAreNotDamaged(t *testing.T) {
	t.Parallel()
	onThreeNodes(t, func(r *rig) {
		r.sealedBackup()
		until := r.World.Now() + 80*time.Second
		r.bendStores(bentStore{broken: func(key string) bool { return r.World.Now() < until && strings.HasSuffix(key, ".slice") }}, r.Machines...)
		r.mustHaveProblems(backups.Verify, 0)
	})
}
