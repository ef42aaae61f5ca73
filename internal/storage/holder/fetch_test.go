package holder

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
)

func TestRestoreWaitsForAFullLinkButNotForASilentNode(t *testing.T) {
	for name, silent := range map[string]bool{"full link": false, "silent node": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t)
			ref := c.mustBuild(t, 1, 0, 1)
			ref.Holders = []cluster.NodeID{1}
			source := c.stores[1]
			source.cfg.Net.Handle(chunkMethod, func(ctx context.Context, from cluster.NodeID, data []byte) ([]byte, error) {
				delay := chunkTimeout * 5 / 4
				if silent {
					delay = bulk.patience / 2
					c.down.Store(cluster.NodeID(1), true)
				}
				select {
				case <-ctx.Done():
					return nil, ctx.Err()
				case <-time.After(delay):
					return source.serveChunk(ctx, from, data)
				}
			})
			if _, err := c.stores[3].Fetch(t.Context(), &ref); (err != nil) != silent || c.stores[3].Has(ref.ID) == silent {
				t.Fatalf("got %v", err)
			}
		})
	}
}

func TestRestoreMovesNoFileTwice(t *testing.T) {
	c := newTestCluster(t)
	ref := c.mustBuild(t, 1, 0, 1)
	ref.ID.Job, ref.Holders = 2, nil
	if moved, err := c.stores[1].Fetch(t.Context(), &ref); err != nil || moved != 0 || !c.stores[1].Has(ref.ID) {
		t.Errorf("fetch: %v", err)
	}
	err := c.stores[2].Accept(t.Context(), &ref, func(io.Writer) error { return errors.New("read from the store") })
	if err != nil || !c.stores[2].Has(ref.ID) {
		t.Errorf("accept: %v", err)
	}
}

func TestReadsOfALostFileShareOneFailure(t *testing.T) {
	const readers = 40
	c := newTestCluster(t)
	lost := cluster.FileRef{ID: cluster.FileID{Job: 1}, Size: 100, Holders: []cluster.NodeID{1}}
	var asked atomic.Int64
	var begun, all sync.WaitGroup
	begun.Add(readers)
	c.before = func(_ cluster.NodeID, method string) {
		if method == chunkMethod {
			asked.Add(1)
			begun.Wait()
			time.Sleep(20 * time.Millisecond)
		}
	}
	for range readers {
		all.Go(func() {
			begun.Done()
			if _, _, err := readAll(c.stores[3], lost); err == nil {
				t.Error("a lost file was read")
			}
		})
	}
	all.Wait()
	if asked.Load() > readers/4 {
		t.Errorf("%d readers asked the holder %d times", readers, asked.Load())
	}
}

func TestAQueryPaysForAFileUnlessItRepairsACopy(t *testing.T) {
	c := newTestCluster(t)
	ref, denial := c.mustBuild(t, 1, 0, 1), errors.New("no credit")
	ctx := rpc.WithMeter(t.Context(), new(rpc.Meter))
	rpc.Limit(ctx, ref.Size-1, func(context.Context, int64) (int64, error) { return 0, denial })
	read := func(holders ...cluster.NodeID) error {
		ref.Holders = holders
		return c.stores[3].Read(ctx, []cluster.FileRef{ref}, func([]*slice.File) error { return nil })
	}
	if err := read(1); !errors.Is(err, denial) || c.stores[3].Has(ref.ID) {
		t.Errorf("a node that is no holder got %v", err)
	}
	if err := read(1, 3); err != nil {
		t.Errorf("a holder got %v", err)
	}
}
