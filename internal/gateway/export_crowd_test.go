package gateway

import (
	"math"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
)

// exportHeldUp exports more series than one listing has. From the first listing's last series on, the nodes answer pings
// but are held up for so long.
func exportHeldUp(t *testing.T, wait time.Duration, how func(n *testNode, held bool)) (missing int, err error) {
	w := newWorld(1, 3, 2)
	names, _ := exportSizes(w.nodes[0].gateway.cfg.MemoryBytes)
	missing = names + 10
	w.addWalks("a", missing, 0, 1, 1)
	holdUp := func(held bool) {
		for _, n := range w.nodes {
			how(n, held)
		}
	}
	w.run(t, func() {
		n, scope := w.nodes[0], &chart.Scope{Start: math.MinInt64, End: math.MaxInt64}
		n.do(func() {
			err = n.gateway.Export(asAdmin, scope, func(string) error { return nil }, func(series.Series, []int64, []float64) error {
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

func cannotRead(n *testNode, held bool) { n.behind = held }

func TestABegunExportOutwaitsAQueueOfListings(t *testing.T) {
	if missing, err := exportHeldUp(t, 12*time.Second, cannotRead); err != nil || missing != 0 {
		t.Errorf("%d series are missing: %v", missing, err)
	}
}

func TestABegunExportOutwaitsAnyQueue(t *testing.T) {
	missing, err := exportHeldUp(t, 10*time.Minute, func(n *testNode, held bool) {
		if n.listWait = 0; held {
			n.listWait = 10 * time.Minute
		}
		if held && n.id == 3 {
			n.process.Kill()
		}
	})
	if err != nil || missing != 0 {
		t.Errorf("%d series are missing: %v", missing, err)
	}
}

func TestABegunExportEndsIfNoReplicaCanRead(t *testing.T) {
	if missing, err := exportHeldUp(t, 10*time.Minute, cannotRead); !cluster.Is(err, cluster.Unavailable) {
		t.Errorf("%d series are missing: %v", missing, err)
	}
}

func TestABegunExportEndsIfNoReplicaEverReplies(t *testing.T) {
	missing, err := exportHeldUp(t, 40*time.Minute, func(n *testNode, held bool) {
		if n.listWait = 0; held {
			n.listWait = 24 * time.Hour
		}
	})
	if !cluster.Is(err, cluster.Unavailable) {
		t.Errorf("%d series are missing: %v", missing, err)
	}
}
