package gateway

import (
	"context"
	"strconv"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
)

// crowd sends the same request at a steady rate, through all nodes in turn, whatever the answers.
type crowd struct {
	req      *chart.Request
	count    int
	every    time.Duration
	patience time.Duration // after which a client leaves, if not zero
	clients  int           // that take turns, if there are several
	gateways []*testNode   // if not all

	answered, hedges, requests int
	failures                   map[cluster.Code]int
	slowest, slowestFailure    time.Duration
}

func (w *world) release(crowds ...*crowd) {
	for _, c := range crowds {
		c.failures = map[cluster.Code]int{}
		if c.gateways == nil {
			c.gateways = w.nodes
		}
		w.Main().Go(func() {
			for i := range c.count {
				n, req := c.gateways[i%len(c.gateways)], *c.req
				if c.clients > 0 {
					req.Client = strconv.Itoa(w.rng.IntN(c.clients))
				}
				n.process.Go(func() { c.ask(n, &req) })
				w.Main().Sleep(c.every)
			}
		})
	}
	w.checkIdle()
}

func (c *crowd) ask(n *testNode, req *chart.Request) {
	ctx, began := asAdmin, n.w.Now()
	if c.patience > 0 {
		var cancel context.CancelFunc
		ctx, cancel = n.process.WithTimeout(ctx, c.patience)
		defer cancel()
	}
	answer, err := n.gateway.Chart(ctx, req)
	if err != nil {
		c.failures[cluster.AsError(err).Code]++
		c.slowestFailure = max(c.slowestFailure, n.w.Now()-began)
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

func TestCrowdIsServedAsFarAsTheCoresGo(t *testing.T) {
	w := busyWorld(3)
	w.addWalks("b", 60, 0, 0, 1000) // 20 charts a second
	flood := &crowd{req: request("b", 900), count: 1500, every: 10 * time.Millisecond, clients: 700}
	w.run(t, func() { w.release(flood) })
	if flood.answered < 240 || flood.answered+flood.failures[cluster.Overloaded] != flood.count ||
		flood.slowest > 2500*time.Millisecond || flood.slowestFailure > 1500*time.Millisecond {
		t.Fatalf("%+v", flood)
	}
}

func TestDistanceIsNotOverload(t *testing.T) {
	w := newWorld(4, 6, 4)
	w.net.MinDelay, w.net.MaxDelay = 70*time.Millisecond, 72*time.Millisecond
	w.addWalks("b", 60, 2, 500, 0)
	w.nodes[0].gateway.limiter = w.nodes[0].gateway.newLimiter(1 << 30) // so that memory does not limit it
	users := &crowd{req: request("b", 900), count: 300, every: 25 * time.Millisecond, gateways: w.nodes[:1]}
	w.run(t, func() { w.release(users) })
	if users.answered != users.count {
		t.Fatalf("%+v", users)
	}
}

func TestQueriesHeldUpByAFailOverAreNotRefused(t *testing.T) {
	w := busyWorld(5)
	w.addWalks("a", 2, 0, 0, 200)
	w.leaderlessTil = 4 * time.Second
	users := &crowd{req: request("a", 10), count: 500, every: 10 * time.Millisecond}
	w.run(t, func() { w.release(users) })
	if users.answered != users.count {
		t.Fatalf("%+v", users)
	}
}

func TestQueriesHeldUpByAShortOutageAreNotRefused(t *testing.T) {
	for outage := 100 * time.Millisecond; outage < 1500*time.Millisecond; outage += 170 * time.Millisecond {
		w := busyWorld(5)
		w.addWalks("a", 2, 0, 0, 200)
		w.leaderlessTil = outage
		users := &crowd{req: request("a", 10), count: 600, every: 3 * time.Millisecond, gateways: w.nodes[:1]}
		users.req.Timeout = 5 * time.Second
		w.run(t, func() { w.release(users) })
		if users.answered != users.count {
			t.Errorf("after %v: %+v", outage, users)
		}
	}
}

func TestQueriesForLostDataHoldUpNoOthers(t *testing.T) {
	w := newWorld(6, 3, 4)
	w.addWalks("a", 1, 2, 100, 0)
	w.addWalks("lost", 1, 2, 100, 0)
	w.lost[w.stored[1].view.Runs[0].File.ID] = true
	users := &crowd{req: request("a", 10), count: 500, every: 20 * time.Millisecond}
	doomed := &crowd{req: request("lost", 10), count: 500, every: 20 * time.Millisecond}
	w.run(t, func() { w.release(users, doomed) })
	if users.answered != users.count || users.slowest > 100*time.Millisecond || doomed.failures[cluster.Unavailable] != doomed.count {
		t.Fatalf("%+v\n%+v", users, doomed)
	}
}

func TestPartitionIsNotOverload(t *testing.T) {
	w := newWorld(7, 7, 8)
	for g := range w.topo.Groups {
		w.topo.Groups[g].Replicas = []cluster.NodeID{cluster.NodeID(4 + g%2), 6, 7}
	}
	w.addWalks("a", 8, 0, 0, 200)
	users := &crowd{req: request("a", 10), count: 1500, every: 8 * time.Millisecond, gateways: w.nodes[:3]}
	w.run(t, func() {
		w.Main().Go(func() {
			w.Main().Sleep(time.Second)
			for from := range cluster.NodeID(3) {
				for to := range cluster.NodeID(4) {
					w.net.Cut(from+1, to+4)
				}
			}
			w.Main().Sleep(8 * time.Second)
			w.net.Heal()
		})
		w.release(users)
	})
	if users.failures[cluster.Unavailable] == 0 || users.answered+users.failures[cluster.Unavailable] != users.count {
		t.Fatalf("%+v", users)
	}
}

func TestHangingReadsAreNotOverload(t *testing.T) {
	w := newWorld(8, 3, 4)
	w.addWalks("a", 1, 0, 0, 200)
	w.addWalks("cold", 1, 2, 100, 0)
	for _, n := range w.nodes {
		n.diskWait = 6 * time.Second
	}
	users := &crowd{req: request("a", 10), count: 500, every: 20 * time.Millisecond}
	doomed := &crowd{req: request("cold", 10), count: 500, every: 20 * time.Millisecond}
	w.run(t, func() { w.release(users, doomed) })
	if users.answered != users.count || users.slowest > time.Second || doomed.failures[cluster.Unavailable] != doomed.count {
		t.Fatalf("%+v\n%+v", users, doomed)
	}
}

func TestReplicasThatAreBehindAreNotOverload(t *testing.T) {
	w := newWorld(9, 3, 4)
	w.addWalks("a", 1, 0, 0, 200)
	for _, n := range w.nodes {
		n.behind = true
	}
	users := &crowd{req: request("a", 10), count: 2000, every: 5 * time.Millisecond}
	w.run(t, func() {
		w.Main().Go(func() {
			w.Main().Sleep(7 * time.Second)
			for _, n := range w.nodes {
				n.behind = false
			}
		})
		w.release(users)
	})
	if users.answered < 600 || users.answered+users.failures[cluster.Unavailable] != users.count {
		t.Fatalf("%+v", users)
	}
}
