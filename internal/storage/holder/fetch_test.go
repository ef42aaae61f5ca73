package holder

import (
	"context"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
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
			if err := c.stores[3].Fetch(t.Context(), &ref, nil); (err != nil) != silent || c.stores[3].Has(ref.ID) == silent {
				t.Fatalf("got %v", err)
			}
		})
	}
}

func TestRestoreMovesNoFileTwice(t *testing.T) {
	c := newTestCluster(t)
	ref := c.mustBuild(t, 1, 0, 1)
	ref.ID.Job, ref.Holders = 2, nil
	if err := c.stores[1].Fetch(t.Context(), &ref, nil); err != nil || !c.stores[1].Has(ref.ID) {
		t.Errorf("fetch: %v", err)
	}
	err := c.stores[2].Accept(t.Context(), &ref, func(io.Writer) error { return errors.New("read from the store") })
	if err != nil || !c.stores[2].Has(ref.ID) {
		t.Errorf("accept: %v", err)
	}
}
