package holder

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/liveness"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/net/scatter"
	"github.com/shardline/shardline/internal/storage/paged"
)

// testNet joins stores in one process. They use real files.
type testNet struct {
	rpc.Network
	self     cluster.NodeID
	handlers map[cluster.NodeID]map[string]rpc.Handler
	down     *sync.Map
	before   *func(to cluster.NodeID, method string)
}

func (n testNet) Self() cluster.NodeID { return n.self }

func (n testNet) Handle(method string, h rpc.Handler) { n.handlers[n.self][method] = h }

func (n testNet) Call(ctx context.Context, to cluster.NodeID, method string, request []byte) ([]byte, error) {
	if _, down := n.down.Load(to); down {
		return nil, errors.New("connection refused")
	}
	if *n.before != nil {
		(*n.before)(to, method)
	}
	return n.handlers[to][method](ctx, n.self, request)
}

type countedRuntime struct {
	sched.Runtime
	all   sync.WaitGroup
	start time.Time
}

func (r *countedRuntime) Now() time.Duration { return time.Since(r.start) + time.Hour }

func (r *countedRuntime) Go(f func()) { r.all.Go(f) }

type testCluster struct {
	stores map[cluster.NodeID]*Store
	down   sync.Map
	before func(to cluster.NodeID, method string)
}

func newTestCluster(t *testing.T) *testCluster { return newTestClusterOn(t, vfs.Default) }

func newTestClusterOn(t *testing.T, fs vfs.FS) *testCluster {
	c := &testCluster{stores: map[cluster.NodeID]*Store{}}
	handlers := map[cluster.NodeID]map[string]rpc.Handler{}
	running := &countedRuntime{Runtime: sched.Real, start: time.Now()}
	for node := cluster.NodeID(1); node <= 4; node++ {
		handlers[node] = map[string]rpc.Handler{}
		net := testNet{self: node, handlers: handlers, down: &c.down, before: &c.before}
		store, err := Open(Config{
			Runtime: running, FS: fs, Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler),
			Net: net, Scatter: scatter.New(running, liveness.New(liveness.Config{Runtime: running, Net: net})),
		})
		if err != nil {
			t.Fatal(err)
		}
		c.stores[node] = store
		running.Go(func() { store.runChecks(t.Context()) })
	}
	t.Cleanup(running.all.Wait) // before the directories go: a last copy may still be on its way
	return c
}

func ramp(first, step int64, n int) (t []int64, v []float64) {
	for i := range int64(n) {
		t, v = append(t, first+i*step), append(v, math.Sqrt(float64(first+i*step)))
	}
	return t, v
}

// build has node 4 write series 7 to the holders.
func (c *testCluster) build(job uint64, first, step int64, holders ...cluster.NodeID) ([]manifest.Built, error) {
	w := c.stores[4].NewWriter(Job{Index: job, Copies: 2, MaxPoints: 1 << 20, Holders: func(cluster.Span) []cluster.NodeID { return holders }})
	t, v := ramp(first, step, 20_000)
	if err := w.Add(context.Background(), cluster.OneWindow(0), 7, t, v); err != nil {
		return nil, err
	}
	return w.Close(context.Background())
}

func (c *testCluster) mustBuild(t *testing.T, job uint64, first, step int64) cluster.FileRef {
	t.Helper()
	built, err := c.build(job, first, step, 1, 2)
	if err != nil {
		t.Fatal(err)
	}
	return built[0].Ref
}

func readAll(s *Store, ref cluster.FileRef) (t []int64, v []float64, err error) {
	err = s.Read(context.Background(), []cluster.FileRef{ref}, func(files []*slice.File) error {
		run, err := files[0].Run(7)
		if err == nil {
			t, v, err = run.AppendPoints(nil, nil, 0, run.Len())
		}
		return err
	})
	return t, v, err
}

func TestAFileNeedsTwoDurableCopies(t *testing.T) {
	c := newTestCluster(t)
	c.down.Store(cluster.NodeID(3), true)
	built, err := c.build(1, 0, 1, 1, 2, 3)
	if err != nil || !c.stores[1].Has(built[0].Ref.ID) || !c.stores[2].Has(built[0].Ref.ID) {
		t.Fatalf("with one holder down: %v", err)
	}
	c.down.Store(cluster.NodeID(2), true)
	if _, err := c.build(2, 0, 1, 1, 2, 3); err == nil {
		t.Fatal("a file with one copy counts as built")
	}
}

func TestDamageIsAnErrorAndIsRepaired(t *testing.T) {
	for name, damage := range map[string]func(path string, size int64) error{
		"overwritten": func(path string, size int64) error {
			f, err := os.OpenFile(path, os.O_WRONLY, 0)
			if err != nil {
				return err
			}
			_, err = f.WriteAt(make([]byte, size/2), size/4)
			return errors.Join(err, f.Close())
		},
		"cut short": func(path string, size int64) error { return os.Truncate(path, size/4) },
		"emptied":   func(path string, _ int64) error { return os.Truncate(path, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			ref, s := c.mustBuild(t, 1, 0, 1), c.stores[1]
			_, want, err := readAll(c.stores[2], ref)
			if err == nil { // the footer is now known, and little else
				err = s.Read(t.Context(), []cluster.FileRef{ref}, func([]*slice.File) error { return nil })
			}
			if err != nil {
				t.Fatal(err)
			}
			if err := damage(s.path(s.copies[ref.ID]), ref.Size); err != nil {
				t.Fatal(err)
			}
			cut := name != "overwritten" // so a read may come short before any checksum is seen
			if _, _, err := readAll(s, ref); !errors.Is(err, slice.ErrDamaged) && (!cut || !errors.Is(err, paged.ErrUnreadable)) {
				t.Fatalf("reading the damaged file gave %v", err)
			}
			await(t, "the damage to be reported", func() bool { return s.Findings() > 0 })
			if _, got, err := readAll(s, ref); err != nil || !slices.Equal(got, want) || !s.Has(ref.ID) {
				t.Fatalf("after the repair: %v", err)
			}
		})
	}
}

func TestADamagedCopyDoesNotSpread(t *testing.T) {
	c := newTestCluster(t)
	ref := c.mustBuild(t, 1, 0, 1)
	if err := os.WriteFile(c.stores[1].path(c.stores[1].copies[ref.ID]), make([]byte, ref.Size), 0o600); err != nil {
		t.Fatal(err)
	}
	c.down.Store(cluster.NodeID(2), true)
	if _, _, err := readAll(c.stores[3], ref); err == nil || c.stores[3].Has(ref.ID) {
		t.Fatalf("with only a damaged copy to fetch: %v", err)
	}
	c.down.Clear()
	if got, _, err := readAll(c.stores[3], ref); err != nil || len(got) != 20_000 {
		t.Fatalf("with a sound copy to fetch: %d points, %v", len(got), err)
	}
}

func TestMergeInterleavesAndFindFailsOver(t *testing.T) {
	c := newTestCluster(t)
	inputs := []cluster.FileRef{c.mustBuild(t, 1, 0, 2), c.mustBuild(t, 2, 1, 2)}
	built, err := c.stores[4].Merge(t.Context(), &manifest.Merge{
		Job: 3, Holders: []cluster.NodeID{2, 3}, Copies: 2, MaxPoints: 1 << 20,
		Inputs: inputs, Series: []manifest.MergeSeries{{Series: 7, KeepFrom: 100, Files: []int{0, 1}}},
	})
	if err != nil {
		t.Fatal(err)
	}
	wantT, wantV := ramp(100, 1, 39_900)
	gotT, gotV, err := readAll(c.stores[3], built[0].Ref)
	if err != nil || !slices.Equal(gotT, wantT) || !slices.Equal(gotV, wantV) || built[0].Runs[0] != (manifest.RunInfo{Series: 7, Count: 39_900, First: 100, Last: 39_999}) {
		t.Fatalf("merged %d points as %+v: %v", len(gotT), built[0].Runs, err)
	}
	c.down.Store(cluster.NodeID(1), true)
	hits, err := c.stores[4].Find(t.Context(), inputs, []manifest.Probe{{File: 1, Series: 7, Times: []int64{8, 9}}})
	if err != nil || !slices.Equal(hits, []manifest.Hit{{Probe: 0, Time: 1, Value: 3}}) {
		t.Fatalf("found %v: %v", hits, err)
	}
}

// Each of two nodes believes that the file belongs on the other.
func TestCrossedDropsLeaveACopy(t *testing.T) {
	c := newTestCluster(t)
	ref := c.mustBuild(t, 1, 0, 1)
	on := func(node cluster.NodeID) cluster.FileRef {
		moved := ref
		moved.Holders = []cluster.NodeID{node}
		return moved
	}
	c.stores[2].cfg.Net.Handle("holder.Check", func(ctx context.Context, _ cluster.NodeID, _ []byte) ([]byte, error) {
		// Node 2 confirms its copy to node 1, and drops it before that answer arrives.
		reply := (*checkReply)(c.stores[2].Present(ctx, Ask([]cluster.FileRef{ref}, Ever)))
		c.mustDrop(t, 2, on(1))
		return reply.MarshalMsg(nil)
	})
	c.mustDrop(t, 1, on(2))
	if !c.stores[1].Has(ref.ID) || c.stores[2].Has(ref.ID) {
		t.Fatal("want node 1 to keep the copy that node 2 counted on, and node 2 to drop its own")
	}
}

func TestQueriesLeaveALargeMissingFileToRepair(t *testing.T) {
	type query struct{ paged.Chore }
	c := newTestCluster(t)
	w := c.stores[4].NewWriter(Job{Index: 1, Copies: 2, MaxPoints: 1 << 20, Holders: func(cluster.Span) []cluster.NodeID { return []cluster.NodeID{1, 2} }})
	times, values := ramp(0, 1, 900_000)
	if err := w.Add(t.Context(), cluster.OneWindow(0), 7, times, values); err != nil {
		t.Fatal(err)
	}
	built, err := w.Close(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	ref := built[0].Ref
	ref.Holders = []cluster.NodeID{1, 2, 3}
	for node, served := range map[cluster.NodeID]bool{1: true, 3: false, 4: true} { // 4 is no holder, so it has been sent for a reason
		err := c.stores[node].ReadFor(t.Context(), query{}, []cluster.FileRef{ref}, func([]*slice.File) error { return nil })
		if (err == nil) != served || c.stores[node].Has(ref.ID) != served {
			t.Errorf("node %d, for a file of %d bytes: %v", node, ref.Size, err)
		}
	}
	if _, _, err := readAll(c.stores[3], ref); err != nil {
		t.Errorf("a chore: %v", err)
	}
}
