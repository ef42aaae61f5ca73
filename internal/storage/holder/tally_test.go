package holder

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	dto "github.com/prometheus/client_model/go"

	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
)

// ownMerge is two files on nodes 1 to 3, which node 4 has them merge.
type ownMerge struct {
	*testCluster
	t      *testing.T
	merge  manifest.Merge
	chunks atomic.Int64 // that nodes have sent since
}

// withOwnMerge runs a test on a clock that stands still while anything can run. On a real one, a starved holder is a slow holder.
func withOwnMerge(t *testing.T, test func(*testing.T, *ownMerge)) {
	synctest.Test(t, func(t *testing.T) { test(t, newOwnMerge(t)) })
}

func newOwnMerge(t *testing.T) *ownMerge {
	o := &ownMerge{testCluster: newTestClusterOn(t, vfs.NewMem()), t: t}
	o.before = func(_ cluster.NodeID, method string) {
		if method == chunkMethod {
			o.chunks.Add(1)
		}
	}
	o.merge = manifest.Merge{
		Job: 3, Holders: []cluster.NodeID{1, 2, 3}, Copies: 2, MaxPoints: 1 << 20, Own: true,
		Series: []manifest.MergeSeries{{Series: 7, Files: []int{0, 1}}},
	}
	for job := range int64(2) {
		built, err := o.build(uint64(1+job), job*20_000, 1, 1, 2, 3)
		if err != nil {
			t.Fatal(err)
		}
		o.awaitCopies(built[0].Ref)
		o.merge.Inputs = append(o.merge.Inputs, built[0].Ref)
	}
	o.chunks.Store(0)
	return o
}

// intercept has a node call f before it merges.
func (o *ownMerge) intercept(node cluster.NodeID, f func(context.Context, *manifest.Merge)) {
	store := o.stores[node]
	mergeMethod.Handle(store.cfg.Net, func(ctx context.Context, m *manifest.Merge) (*mergeReply, error) {
		f(ctx, m)
		return store.serveMerge(ctx, m)
	})
}

func (o *ownMerge) await(what string, done func() bool) {
	o.t.Helper()
	for began := time.Now(); !done(); time.Sleep(time.Millisecond) {
		if time.Since(began) > 20*time.Second {
			o.t.Fatalf("still waiting for %s", what)
		}
	}
}

func (o *ownMerge) awaitCopies(ref cluster.FileRef) {
	o.t.Helper()
	o.await("all copies", func() bool {
		return !slices.ContainsFunc(ref.Holders, func(node cluster.NodeID) bool { return !o.stores[node].holds(&ref) })
	})
}

// run checks that the merge ends with two copies, and that each holder then comes to have all its points.
func (o *ownMerge) run(merged, differed, copied float64) cluster.FileRef {
	o.t.Helper()
	built, err := o.stores[4].Merge(o.t.Context(), &o.merge)
	if err != nil || len(built) != 1 {
		o.t.Fatalf("the merge made %d files: %v", len(built), err)
	}
	ref := built[0].Ref
	lacking := slices.DeleteFunc(slices.Clone(ref.Holders), func(node cluster.NodeID) bool { return o.stores[node].holds(&ref) })
	if len(lacking) > 1 {
		o.t.Fatalf("the merge has ended, and nodes %v have no copy", lacking)
	}
	o.awaitCopies(ref)
	wantT, wantV := ramp(0, 1, 40_000)
	for _, node := range ref.Holders {
		if t, v, err := readAll(o.stores[node], ref); err != nil || !slices.Equal(t, wantT) || !slices.Equal(v, wantV) {
			o.t.Fatalf("node %d has %d points: %v", node, len(t), err)
		}
	}
	for how, want := range map[string]float64{mergedCopy: merged, differedCopy: differed, pulledCopy: copied} {
		o.await("the count of "+how, func() bool {
			var counted dto.Metric
			return o.stores[4].mergeCopies.WithLabelValues(how).Write(&counted) == nil && counted.GetCounter().GetValue() == want
		})
	}
	return ref
}

func dropFirstPoint(_ context.Context, m *manifest.Merge) { m.Series[0].KeepFrom = 1 }

func hang(ctx context.Context, _ *manifest.Merge) { <-ctx.Done() }

func TestAMergeOnEachHolderSendsNoFile(t *testing.T) {
	withOwnMerge(t, func(t *testing.T, o *ownMerge) {
		if o.run(3, 0, 0); o.chunks.Load() > 0 {
			t.Fatalf("%d chunks were sent", o.chunks.Load())
		}
	})
}

func TestAHolderThatDiffersIsOutvotedThoughItIsFirst(t *testing.T) {
	withOwnMerge(t, func(t *testing.T, o *ownMerge) {
		o.intercept(1, dropFirstPoint)
		for _, node := range []cluster.NodeID{2, 3} {
			o.intercept(node, func(context.Context, *manifest.Merge) {
				for !o.stores[1].Has(cluster.FileID{Job: 3}) {
					time.Sleep(time.Millisecond)
				}
			})
		}
		o.run(2, 1, 0)
	})
}

func TestASlowHolderDecidesBetweenTwoThatDiffer(t *testing.T) {
	withOwnMerge(t, func(_ *testing.T, o *ownMerge) {
		o.intercept(1, dropFirstPoint)
		o.intercept(2, func(context.Context, *manifest.Merge) { time.Sleep(leastPatience / 2) })
		o.intercept(3, func(context.Context, *manifest.Merge) { time.Sleep(10 * leastPatience) })
		o.run(2, 1, 0)
	})
}

func TestAMergeFailsIfItsHoldersAreEvenlyDivided(t *testing.T) {
	withOwnMerge(t, func(t *testing.T, o *ownMerge) {
		o.intercept(1, dropFirstPoint)
		o.down.Store(cluster.NodeID(3), true)
		if built, err := o.stores[4].Merge(t.Context(), &o.merge); !errors.Is(err, errDivided) {
			t.Fatalf("the merge made %d files: %v", len(built), err)
		}
	})
}

func TestSlowHoldersHoldUpNoMerge(t *testing.T) {
	for slow := 1; slow <= 2; slow++ {
		withOwnMerge(t, func(_ *testing.T, o *ownMerge) {
			for node := range slow {
				o.intercept(cluster.NodeID(1+node), hang)
			}
			o.run(float64(3-slow), 0, float64(slow))
		})
	}
}

func TestAHolderThatLacksTheInputsCopiesOnlyTheNewFile(t *testing.T) {
	withOwnMerge(t, func(t *testing.T, o *ownMerge) {
		for _, input := range o.merge.Inputs {
			if err := o.stores[3].Delete(t.Context(), input.ID); err != nil {
				t.Fatal(err)
			}
		}
		if o.run(2, 0, 1); o.chunks.Load() != 1 {
			t.Fatalf("%d chunks were sent", o.chunks.Load())
		}
	})
}

func TestAHolderWithADamagedInputCopiesTheNewFile(t *testing.T) {
	withOwnMerge(t, func(t *testing.T, o *ownMerge) {
		store := o.stores[2]
		path := store.path(store.copies[o.merge.Inputs[0].ID])
		data, err := durable.ReadFile(store.cfg.FS, path)
		if err != nil {
			t.Fatal(err)
		}
		data[len(data)/2] ^= 1
		if err := durable.WriteFile(store.cfg.FS, path, data); err != nil {
			t.Fatal(err)
		}
		o.run(2, 0, 1)
	})
}

func TestALateMergeReplacesNoCopy(t *testing.T) {
	withOwnMerge(t, func(t *testing.T, o *ownMerge) {
		ref, late := o.run(3, 0, 0), o.merge
		late.Series = []manifest.MergeSeries{{Series: 7, KeepFrom: 1, Files: []int{0, 1}}}
		if _, err := o.stores[1].serveMerge(t.Context(), &late); err == nil || !o.stores[1].holds(&ref) {
			t.Fatalf("the listed copy has gone, or the merge counts: %v", err)
		}
	})
}

func TestRepairLeavesAFileToTheMergeThatIsMakingIt(t *testing.T) {
	withOwnMerge(t, func(t *testing.T, o *ownMerge) {
		store := o.stores[3]
		for range 2 { // its merge must wait
			if err := store.merging.Acquire(t.Context(), store.cfg.Runtime); err != nil {
				t.Fatal(err)
			}
		}
		merged := make(chan error)
		go func() { _, err := store.serveMerge(context.Background(), &o.merge); merged <- err }()
		o.await("the merge to begin", func() bool {
			store.mu.Lock()
			defer store.mu.Unlock()
			return len(store.ownMerges) > 0
		})
		reply, err := o.stores[1].serveMerge(t.Context(), &o.merge)
		if err != nil {
			t.Fatal(err)
		}
		patience, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		_ = store.RestoreSoon(t.Context(), patience, &reply.Files[0].Ref, 2)
		store.merging.Release()
		store.merging.Release()
		if err := <-merged; err != nil || o.chunks.Load() > 0 {
			t.Fatalf("%d chunks were sent: %v", o.chunks.Load(), err)
		}
	})
}
