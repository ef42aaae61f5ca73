package admission_test

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/admission/limiter"
	"github.com/shardline/shardline/internal/admission/memory"
	"github.com/shardline/shardline/internal/base/tuning"
	"github.com/shardline/shardline/internal/sim"
)

// Other work keeps the cores full, so small charts always meet a queue, however few of them run. For four seconds that is
// far longer, and the gateway refuses some. Before that it answered them all, and so it must again.
func TestAnOverloadEndsThoughOthersKeepTheCoresFull(t *testing.T) {
	const jamBegins, jamEnds, recovered = 5 * time.Second, 9 * time.Second, 9*time.Second + 2*tuning.Calm
	for seed := range uint64(30) {
		rng := rand.New(rand.NewPCG(seed, 0))
		usual := time.Duration(50+rng.IntN(550)) * time.Millisecond
		gateways, work := 3+rng.IntN(3), time.Duration(1+rng.IntN(3))*time.Millisecond
		reported := rng.IntN(2) == 1 // whether the nodes say that the queue is of this class
		simulate(t, func(p *sim.Process) {
			queue := func() time.Duration {
				if jamBegins < p.Now() && p.Now() < jamEnds {
					return 4 * time.Second
				}
				return usual
			}
			l, inJam, outside := limiter.New(p, opening, memory.Share{}), 0, 0
			l.Gateways = func() int { return gateways }
			if reported {
				l.Queue = func(admission.Class) time.Duration { return queue() }
			}
			for ; p.Now() < 30*time.Second; p.Sleep(time.Duration(rng.ExpFloat64() * float64(40*time.Millisecond))) {
				p.Go(func() {
					began := p.Now()
					permit, err := enter(p, l, "a", admission.Cost{Cores: 4*time.Millisecond + work, Transit: queue() / 2})
					if err != nil && jamBegins < began && began < recovered {
						inJam++
					} else if err != nil {
						outside++
					}
					met := time.Duration(float64(queue()) * (0.5 + rng.Float64()))
					p.Sleep(work + met/2)
					permit.Queued(met)
					permit.Finish()
				})
			}
			if p.Sleep(10 * time.Second); inJam == 0 || outside > 0 {
				t.Errorf("seed %d, with queues of %v: %d were refused in the jam, and %d outside it", seed, usual, inJam, outside)
			}
		})
	}
}

// A busy client's query waits as a crowd begins, all of whose clients are modest beside it. So little is before it that it is
// not refused. It must then get its turn, although modest clients may pass the limit, and keep it passed.
func TestACrowdStarvesNoQueryThatIsTooLateToBeRefused(t *testing.T) {
	simulate(t, func(p *sim.Process) {
		l, cost := limiter.New(p, opening, memory.Share{}), admission.Cost{Cores: 200 * time.Millisecond}
		ask := func(client string) error {
			permit, err := enter(p, l, client, cost)
			p.Sleep(400 * time.Millisecond)
			permit.Queued(time.Second)
			permit.Finish()
			return err
		}
		for range 50 {
			permit, _ := enter(p, l, "busy", cost)
			permit.Release()
		}
		for i := range 40 {
			p.Go(func() {
				p.Sleep(time.Duration(i) * 120 * time.Millisecond)
				_ = ask(strconv.Itoa(i))
			})
		}
		p.Sleep(time.Second)
		began := p.Now()
		if err := ask("busy"); err != nil || p.Now()-began > 1500*time.Millisecond {
			t.Errorf("it got %v after %v", err, p.Now()-began)
		}
		p.Sleep(10 * time.Second)
	})
}

// behindOnePlace has some queries come at once, after long queues have cut the limit to one.
func behindOnePlace(t *testing.T, count int, each time.Duration) (refused int, slowest time.Duration) {
	t.Helper()
	simulate(t, func(p *sim.Process) {
		l := limiter.New(p, opening, memory.Share{})
		ask := func() {
			began := p.Now()
			permit, err := enter(p, l, "a", admission.Cost{Cores: 200 * time.Millisecond})
			if err != nil {
				refused++
				return
			}
			p.Sleep(each)
			permit.Queued(time.Second)
			permit.Finish()
			slowest = max(slowest, p.Now()-began)
		}
		ask()
		for range count {
			p.Go(ask)
		}
		p.Sleep(10 * time.Second)
	})
	return refused, slowest
}

// Three places serve six in under a third of their timeout.
func TestQueriesThatAreSparedGetThePlacesThatTheyWereJudgedBy(t *testing.T) {
	if refused, slowest := behindOnePlace(t, 6, 450*time.Millisecond); refused > 0 || slowest > 2*time.Second {
		t.Errorf("%d were refused, and the slowest took %v", refused, slowest)
	}
}

// Twelve may be this gateway's share of a flood, which three places at each gateway would not serve.
func TestADozenWaitersAreJudgedByTheirDebt(t *testing.T) {
	if refused, _ := behindOnePlace(t, 12, 300*time.Millisecond); refused == 0 {
		t.Error("none was refused")
	}
}
