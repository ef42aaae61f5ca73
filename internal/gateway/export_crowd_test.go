package gateway

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
)

// exportHeldUp exports more series than one listing has. From the first listing's last series on, the nodes answer pings
// but finish no listing for so long, as when look-ups fill their queues.
func exportHeldUp(t *testing.T, wait time.Duration) (missing int, err error) {
	w := newWorld(1, 3, 2)
	names, _ := exportSizes(w.nodes[0].gateway.cfg.MemoryBytes)
	missing = names + 10
	w.addWalks("a", missing, 0, 1, 1)
	holdUp := func(held bool) {
		for _, n := range w.nodes {
			n.behind = held
		}
	}
	w.run(t, func() {
		n, scope := w.nodes[0], &chart.Scope{Start: math.MinInt64, End: math.MaxInt64}
		n.do(func() {
			err = n.gateway.Export(context.Background(), scope, func(string) error { return nil }, func(series.Series, []int64, []float64) error {
				if missing--; missing == 10 {
					holdUp(true)
					n.process.Go(func() {
						n.process.Sleep(wait)
						holdUp(false)
					})
				}
				return nil
			})
		})
	})
	return missing, err
}

func TestABegunExportOutwaitsAQueueOfListings(t *testing.T) {
	if missing, err := exportHeldUp(t, 12*time.Second); err != nil || missing != 0 {
		t.Errorf("%d series are missing: %v", missing, err)
	}
}

func TestABegunExportOutwaitsAnyQueue(t *testing.T) {
	missing, err := exportHeldUp(t, 10*time.Minute)
	if err == nil && missing > 0 {
		t.Fatalf("%d series are missing, with no error", missing)
	}
	knownbug.Expect(t, "k28_export_beside_lookups", err)
}
