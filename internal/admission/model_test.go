package admission_test

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/admission/gate"
	"github.com/shardline/shardline/internal/admission/limiter"
	"github.com/shardline/shardline/internal/admission/memory"
	"github.com/shardline/shardline/internal/base/tuning"
	"github.com/shardline/shardline/internal/sim"
)

// load is what some users ask of a modelled cluster, which does the rounds of all queries in the order in which they come.
type load struct {
	gateways, cores int
	atOnce          int64 // queries that a client's share of a gateway's memory holds
	timeout         time.Duration
	work            time.Duration // of the largest queries, on the whole cluster
	sizes           int           // each a quarter of the one before
	viewers         int           // who each ask again when they are answered; with none, queries come at random
	busy            float64       // the share of the cluster that those take
	stall           time.Duration // for which it does nothing, now and then
}

func drawLoad(rng *rand.Rand) load {
	l := load{
		gateways: 1 + rng.IntN(9), cores: 1 << rng.IntN(4), atOnce: 1 << rng.IntN(6), sizes: 1 + rng.IntN(4),
		timeout: []time.Duration{5 * time.Second, 5 * time.Second, 30 * time.Second}[rng.IntN(3)],
		viewers: rng.IntN(2) * (1 + rng.IntN(12)), busy: 0.3 + 0.6*rng.Float64(),
	}
	l.work, l.stall = l.timeout/time.Duration(6+rng.IntN(60)), time.Duration(rng.IntN(2))*l.timeout/time.Duration(4+rng.IntN(12))
	return l
}

// outcome is what became of a load's queries.
type outcome struct {
	asked, refused int
	slowest        time.Duration
}

// run offers the load, to limiters or to gateways that make a query wait only for memory.
func (l load) run(t *testing.T, seed uint64, limited bool) (o outcome) {
	const rounds, queries, share = 4, 300, 64 << 20
	simulate(t, func(p *sim.Process) {
		rng, freeAt, open := rand.New(rand.NewPCG(seed, 1)), time.Duration(0), 0
		backlog := func() time.Duration { return max(0, freeAt-p.Now()) }
		limiters, memories := make([]*limiter.Limiter, l.gateways), make([]*gate.Gate, l.gateways)
		for i := range limiters {
			g := limiter.New(p, time.Duration(l.cores)*tuning.OpeningLimit, memory.Share{Most: 2 * share})
			g.Queue = func(admission.Class) time.Duration { return rounds * backlog() }
			g.Gateways = func() int { return l.gateways }
			g.Patience = func(c admission.Cost) time.Duration { return c.Cores + backlog() }
			limiters[i], memories[i] = g, gate.New(p, l.atOnce)
		}
		ask := func(i int, work time.Duration) {
			began := p.Now()
			var permit *limiter.Permit
			open++
			if !limited {
				_ = memories[i].Acquire(context.Background(), admission.Flow{}, began, 1)
				defer memories[i].Release(admission.Flow{}, 1)
			} else {
				var err error
				cost := admission.Cost{Cores: work * time.Duration(l.gateways*l.cores), Bytes: share / l.atOnce}
				if permit, err = limiters[i].Enter(context.Background(), limiter.Request{Cost: cost, Began: began, Timeout: l.timeout}); err != nil {
					o.refused++
					open--
					return
				}
			}
			for range rounds {
				queued := backlog()
				freeAt = p.Now() + queued + work/rounds
				p.Sleep(backlog())
				permit.Queued(queued)
			}
			permit.Finish()
			permit.Release()
			o.slowest = max(o.slowest, p.Now()-began)
			open--
		}
		next := func() (int, time.Duration) {
			if o.asked++; o.asked%50 == 0 {
				freeAt = p.Now() + backlog() + l.stall
			}
			return rng.IntN(l.gateways), l.work >> (2 * rng.IntN(l.sizes))
		}
		for range l.viewers {
			p.Go(func() {
				for o.asked < queries {
					ask(next())
					p.Sleep(l.work)
				}
			})
		}
		for l.viewers == 0 && o.asked < queries {
			g, work := next()
			p.Go(func() { ask(g, work) })
			p.Sleep(time.Duration(rng.ExpFloat64() * float64(work) / l.busy))
		}
		for p.Sleep(l.timeout); open > 0 || o.asked < queries; {
			p.Sleep(l.timeout)
		}
	})
	return o
}

func TestNothingIsRefusedOfALoadThatNeedsASixthOfItsTimeout(t *testing.T) {
	asked := 0
	for seed := uint64(0); asked < 50_000; seed++ {
		l := drawLoad(rand.New(rand.NewPCG(seed, 0)))
		free := l.run(t, seed, false)
		if free.slowest > l.timeout/tuning.WaitShare {
			continue
		}
		o := l.run(t, seed, true)
		if asked += o.asked; o.refused > 0 || o.slowest > l.timeout {
			t.Errorf("seed %d, %+v: %d were refused, and the slowest took %v, against %v with no limiter", seed, l, o.refused, o.slowest, free.slowest)
		}
	}
}

// Three long queries keep their places for 2 s. One more gives up meanwhile, and another comes just after it.
func TestAnImpatientClientGetsNoOtherQueryRefused(t *testing.T) {
	for name, c := range map[string]struct{ timeout, leavesAfter time.Duration }{
		"a short timeout": {600 * time.Millisecond, time.Minute}, "it leaves": {5 * time.Second, time.Second},
	} {
		simulate(t, func(p *sim.Process) {
			l, cost := limiter.New(p, opening, memory.Share{}), admission.Cost{Cores: time.Second}
			first, _ := enter(p, l, "a", cost)
			first.Finish()
			for range 3 {
				held, _ := enter(p, l, "a", cost)
				p.Go(func() {
					p.Sleep(2 * time.Second)
					held.Finish()
				})
			}
			ctx, cancel := p.WithTimeout(context.Background(), c.leavesAfter)
			defer cancel()
			if _, err := l.Enter(ctx, limiter.Request{Client: "a", Cost: cost, Began: p.Now(), Timeout: c.timeout}); err == nil {
				t.Errorf("%s: it got its turn", name)
			}
			if _, err := enter(p, l, "a", cost); err != nil {
				t.Errorf("%s: the next got %v", name, err)
			}
		})
	}
}
