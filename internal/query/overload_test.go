package query

import (
	"context"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/cluster"
	"github.com/shardline/shardline/internal/query/chart"
)

// crowd sends the same request at a steady rate, through all nodes in turn, whatever the answers.
type crowd struct {
	req      *chart.Request
	count    int
	every    time.Duration
	patience time.Duration // after which a client leaves, if not zero

	answered, hedges, requests int
	failures                   map[cluster.Code]int
	slowest                    time.Duration
}

func (w *world) release(crowds ...*crowd) {
	for _, c := range crowds {
		c.failures = map[cluster.Code]int{}
		w.Main().Go(func() {
			for i := range c.count {
				n := w.nodes[i%len(w.nodes)]
				n.process.Go(func() { c.ask(n) })
				w.Main().Sleep(c.every)
			}
		})
	}
	w.checkIdle()
}

func (c *crowd) ask(n *testNode) {
	ctx, began := context.Background(), n.w.Now()
	if c.patience > 0 {
		var cancel context.CancelFunc
		ctx, cancel = n.process.WithTimeout(ctx, c.patience)
		defer cancel()
	}
	answer, err := n.engine.Chart(ctx, c.req)
	if err != nil {
		c.failures[cluster.AsError(err).Code]++
		return
	}
	c.answered, c.slowest = c.answered+1, max(c.slowest, n.w.Now()-began)
	c.hedges, c.requests = c.hedges+answer.Cost.Hedges, c.requests+answer.Cost.Requests
	answer.Release()
}

// busyWorld has 6 cores, and each series takes one of them for 5 ms.
func busyWorld(seed uint64) *world {
	w := newWorld(seed, 3, 4)
	for _, n := range w.nodes {
		n.headCost = 5 * time.Millisecond
	}
	return w
}

func TestBurstQueuesAndSucceeds(t *testing.T) {
	w := busyWorld(1)
	w.addWalks("a", 10, 0, 0, 200) // 120 charts a second
	burst := &crowd{req: request("a", 10), count: 700, every: 5 * time.Second / 700}
	w.run(t, func() { w.release(burst) })
	if burst.answered != 700 || burst.hedges > burst.requests/10 {
		t.Fatalf("%+v", burst)
	}
}

func TestFloodSparesOtherClasses(t *testing.T) {
	for _, patience := range []time.Duration{0, 200 * time.Millisecond} {
		w := busyWorld(2)
		w.addWalks("a", 5, 0, 0, 200)
		w.addWalks("b", 60, 0, 0, 1000) // 20 charts a second
		ordinary := &crowd{req: request("a", 10), count: 200, every: 50 * time.Millisecond}
		flood := &crowd{req: request("b", 900), count: 600, every: 10 * time.Millisecond, patience: patience}
		w.run(t, func() { w.release(ordinary, flood) })
		if ordinary.answered != 200 || ordinary.slowest > 250*time.Millisecond {
			t.Errorf("patience %v: ordinary %+v", patience, ordinary)
		}
		if patience == 0 && (flood.answered < 100 || flood.failures[cluster.Overloaded] == 0) {
			t.Errorf("the flood should be served as far as the cores go, and the rest refused: %+v", flood)
		}
		t.Logf("%+v\n%+v", ordinary, flood)
	}
}
