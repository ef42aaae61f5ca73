package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/shardline/shardline/internal/admission/gate"
	"github.com/shardline/shardline/internal/base/percentile"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sim"
)

// uneven is a burst of dashboards from disk, on six machines of four cores. A window's files lie on one half of them.
type uneven struct {
	seed   uint64
	load   float64 // the share that it asks of all 24
	boards int
	// spoil is called as the burst begins.
	spoil func(w *world)

	sizes         []*boardSize // the shortest first
	busy          time.Duration
	reads, hedges int
}

func (u *uneven) widest() *boardSize { return u.sizes[len(u.sizes)-1] }

// halve takes half of their cores from some nodes, which are not told.
func halve(nodes ...int) func(*world) {
	return func(w *world) {
		for _, i := range nodes {
			p, half := w.nodes[i].process, sim.NewCores(2)
			half.Slowness, half.Busy = p.Cores.Slowness, p.Cores.Busy
			p.Cores = half
		}
	}
}

func (u *uneven) run(t *testing.T) *uneven {
	t.Helper()
	const nodes, cores, slowness, perSlice = 6, 4, 150, 100
	const encoding = 2 * time.Millisecond / slowness // of 20 series
	u.sizes = []*boardSize{{name: "day", series: 30, slices: 1, percent: 80}, {name: "week", series: 40, slices: 2, percent: 14},
		{name: "widest", series: 120, slices: 6, percent: 6}}
	w := newWorldOfCores(u.seed, nodes, 8, cores)
	sides := [2][]cluster.NodeID{{1, 2, 3}, {4, 5, 6}}
	var mix []*boardSize
	for _, s := range u.sizes {
		first := len(w.refs)
		w.addWalks(s.name, s.series, s.slices, perSlice, 0)
		for i, ref := range w.refs[first:] {
			ref.Holders = sides[(i/s.slices+i%s.slices/3)%2]
		}
		mix = append(mix, slices.Repeat([]*boardSize{s}, s.percent)...)
	}
	for _, n := range w.nodes {
		n.process.Cores, n.gateway.cfg.Caches.Runs.Limit, n.gateway.cfg.Turns = sim.NewCores(cores), 0, n.turns
		n.process.Cores.Slowness, n.process.Cores.Message = slowness, 100*time.Microsecond
		n.disk = &testDisk{p: n.process, gate: gate.New(n.process, 8), each: 50 * time.Microsecond, misses: &u.reads}
		n.disk.cache, _ = simplelru.NewLRU[cluster.FileID, bool](100, nil)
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
			answer, err := n.gateway.Chart(asAdmin, request(s.name, 20*s.slices))
			if err != nil {
				s.failed++
			} else {
				_ = sched.Each(n.process, s.series/20, 2, func(int) error {
					answer.OnCore(func() { n.process.Spend(encoding) })
					return nil
				})
				u.hedges += answer.Cost.Hedges
				answer.Release()
			}
			s.waits = append(s.waits, w.Now()-began)
		})
	}
	w.run(t, func() {
		var mean time.Duration
		for _, s := range u.sizes {
			before := busy()
			open(s)
			w.Main().Sleep(time.Second)
			s.cpu, s.waits = busy()-before, nil
			mean += s.cpu * time.Duration(s.percent) / 100
		}
		if u.spoil != nil {
			u.spoil(w)
		}
		before := busy()
		for range u.boards {
			open(mix[w.rng.IntN(len(mix))])
			w.Main().Sleep(time.Duration(w.rng.ExpFloat64() * float64(mean) / (u.load * nodes * cores)))
		}
		w.checkIdle()
		u.busy = busy() - before
	})
	return u
}

// starveInTurn leaves one node after another an eighth of its speed for a moment, as a busy host does.
func starveInTurn(w *world) {
	w.Main().Go(func() {
		for range 20 {
			c := w.nodes[w.rng.IntN(len(w.nodes))].process.Cores
			c.Slowness *= 8
			w.Main().Sleep(200 * time.Millisecond)
			c.Slowness /= 8
			w.Main().Sleep(300 * time.Millisecond)
		}
	})
}

func percentileOf(s *boardSize, p int) time.Duration {
	return percentile.Of(slices.Sorted(slices.Values(s.waits)), p)
}

func TestWideBoardsLeaveANodeThatHasHalfOfItsCores(t *testing.T) {
	t.Parallel()
	healthy := (&uneven{seed: 1, load: 0.45, boards: 800}).run(t).widest()
	slowed := (&uneven{seed: 1, load: 0.45, boards: 800, spoil: halve(0)}).run(t).widest()
	before, after := percentileOf(healthy, 50), percentileOf(slowed, 50)
	if t.Logf("the median rose from %v to %v", before, after); after > before*14/10 || slowed.failed > 0 {
		t.Fail()
	}
}

func TestWorkThatIsQueuedAtAStarvedNodeIsRepeated(t *testing.T) {
	t.Parallel()
	day := (&uneven{seed: 1, load: 0.45, boards: 800, spoil: starveInTurn}).run(t).sizes[0]
	p99 := percentileOf(day, 99)
	if t.Logf("the p99 is %v", p99); p99 > 110*time.Millisecond || day.failed > 0 {
		t.Fail()
	}
}

func TestHedgesAddLittleWorkWhereAllAreBusy(t *testing.T) {
	t.Parallel()
	calm, busy := (&uneven{seed: 1, load: 0.1, boards: 500}).run(t), (&uneven{seed: 1, load: 1, boards: 500}).run(t)
	if t.Logf("%v of CPU time in a calm, and %v with %d hedges", calm.busy, busy.busy, busy.hedges); busy.busy > calm.busy*102/100 {
		t.Fail()
	}
}
