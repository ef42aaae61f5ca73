package gateway

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/percentile"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sim"
)

// boardSize is a kind of dashboard, and how they have fared.
type boardSize struct {
	name                    string
	series, slices, percent int

	cpu    time.Duration
	waits  []time.Duration
	failed int
}

// burstOfAllSizes opens 700 dashboards of one client, at some share of what the cores can do, on six machines of four.
// Every 2 s, other work takes all of their cores for 120 ms. It returns the sizes, the shortest first.
func burstOfAllSizes(t *testing.T, seed uint64, load float64) []*boardSize {
	t.Helper()
	const nodes, cores, tick = 6, 4, 120 * time.Millisecond
	sizes := []*boardSize{{name: "hour", series: 12, slices: 1, percent: 40}, {name: "day", series: 40, slices: 1, percent: 40},
		{name: "week", series: 60, slices: 3, percent: 16}, {name: "widest", series: 200, slices: 6, percent: 4}}
	w := newWorldOfCores(seed, nodes, 8, cores)
	var mix []*boardSize
	for _, s := range sizes {
		w.addWalks(s.name, s.series, s.slices, 150, 0)
		mix = append(mix, slices.Repeat([]*boardSize{s}, s.percent)...)
	}
	for _, n := range w.nodes {
		n.process.Cores, n.gateway.cfg.Caches.Runs.Limit = sim.NewCores(cores), 0
		n.process.Cores.Slowness = 400
	}
	busy := func() (sum time.Duration) {
		for _, n := range w.nodes {
			sum += n.process.Cores.Busy
		}
		return sum
	}
	open := func(s *boardSize) {
		n := w.nodes[w.rng.IntN(nodes)]
		n.process.Go(func() {
			began := w.Now()
			answer, err := n.gateway.Chart(asAdmin, request(s.name, 30*s.slices))
			if s.waits = append(s.waits, w.Now()-began); err != nil {
				s.failed++
				return
			}
			answer.Release()
		})
	}
	w.run(t, func() {
		var mean time.Duration
		for _, s := range sizes {
			before := busy()
			open(s)
			w.Main().Sleep(time.Second)
			s.cpu = busy() - before
			mean += s.cpu * time.Duration(s.percent) / 100
		}
		gap := float64(mean) / (load * nodes * cores * (1 - tick.Seconds()/2))
		for left, nextTick := 700, w.Now(); left > 0; left-- {
			if w.Now() >= nextTick {
				nextTick += 2 * time.Second
				for i := range nodes * cores * int(tick/time.Millisecond) {
					p := w.nodes[i%nodes].process
					p.Go(func() { p.Spend(time.Duration(float64(time.Millisecond) / p.Cores.Slowness)) })
				}
			}
			open(mix[w.rng.IntN(len(mix))])
			w.Main().Sleep(time.Duration(w.rng.ExpFloat64() * gap))
		}
		w.checkIdle()
	})
	return sizes
}

func TestShortChartsPassLongOnesInABurst(t *testing.T) {
	for _, load := range []float64{0.8, 1.15} {
		t.Run(fmt.Sprint(load), func(t *testing.T) {
			t.Parallel()
			for i, s := range burstOfAllSizes(t, 1, load) {
				slices.Sort(s.waits)
				short, p75 := i < 2, percentile.Of(s.waits, 75)
				t.Logf("%s, of %v: p75 %v, p99 %v, %d failed", s.name, s.cpu, p75, percentile.Of(s.waits, 99), s.failed)
				if s.failed > 0 && (short || load < 1) || short && p75 > 110*time.Millisecond {
					t.Fail()
				}
			}
		})
	}
}

// These are known to be costly, so most wait for their turns, and not for the cut.
func TestQueriesBehindAFailOverAreNotRefused(t *testing.T) {
	w := busyWorld(5)
	w.addWalks("a", 4, 0, 0, 200) // 300 charts a second
	users := &crowd{req: request("a", 10), count: 900, every: 7 * time.Millisecond}
	w.run(t, func() {
		w.Main().Go(func() {
			w.Main().Sleep(time.Second)
			w.leaderlessTil = w.Now() + 3*time.Second
		})
		w.release(users)
	})
	if users.answered != users.count {
		t.Fatalf("%+v", users)
	}
}

// The oldest have a moment left when it ends, and run out of time among all the others.
func TestQueriesThatAnOutageLeftNoTimeAreUnavailable(t *testing.T) {
	w := busyWorld(5)
	w.addWalks("a", 10, 0, 0, 200) // 120 charts a second
	users := &crowd{req: request("a", 10), count: 500, every: 14 * time.Millisecond}
	w.run(t, func() {
		w.Main().Go(func() {
			w.Main().Sleep(time.Second)
			w.leaderlessTil = w.Now() + 5*time.Second
		})
		w.release(users)
	})
	if users.failures[cluster.Unavailable] == 0 || users.answered+users.failures[cluster.Unavailable] != users.count {
		t.Fatalf("%+v", users)
	}
}

// Long charts stand in one line on the nodes, and the other client's are as long as the flood's.
func TestAFloodOfLongChartsDoesNotHoldUpAnotherClientsLongOnes(t *testing.T) {
	t.Parallel()
	w := newWorldOfCores(1, 6, 8, 2)
	w.addWalks("a", 60, 3, 150, 0)
	for _, n := range w.nodes {
		n.process.Cores, n.gateway.cfg.Caches.Runs.Limit = sim.NewCores(2), 0
		n.process.Cores.Slowness = 400
	}
	flood := &crowd{req: request("a", 400), count: 600, every: 8 * time.Millisecond}
	other := &crowd{req: request("a", 400), count: 16, every: 300 * time.Millisecond}
	flood.req.Client, other.req.Client = "flood", "other"
	w.run(t, func() { w.release(flood, other) })
	if other.answered != other.count || other.slowest > 500*time.Millisecond || flood.failures[cluster.Overloaded] == 0 {
		t.Errorf("the other client: %+v\nthe flood: %+v", other, flood)
	}
}
