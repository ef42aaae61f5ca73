package gateway

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/shardline/shardline/internal/admission/gate"
	"github.com/shardline/shardline/internal/base/percentile"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/storage/paged"
)

// testDisk reads whole files, one at a time and in turns, into a cache that holds so many.
type testDisk struct {
	p      *sim.Process
	gate   *gate.Gate
	cache  *simplelru.LRU[cluster.FileID, bool]
	each   time.Duration
	misses *int
}

func (d *testDisk) backlog() time.Duration {
	if d == nil {
		return 0
	}
	running, waiting := d.gate.State()
	return time.Duration(int(running)+waiting) * d.each
}

func (d *testDisk) read(ctx context.Context, task paged.Task, refs []cluster.FileRef) error {
	for i := 0; d != nil && i < len(refs); i++ {
		if _, cached := d.cache.Get(refs[i].ID); cached {
			continue
		}
		flow, born := task.Place()
		task.Bill(d.each)
		err := task.Park(func() error {
			err := d.gate.Acquire(ctx, flow, born, 1)
			if err == nil {
				d.p.Sleep(d.each)
				d.gate.Release(flow, 1)
			}
			return err
		})
		if err != nil {
			return err
		}
		d.cache.Add(refs[i].ID, true)
		*d.misses++
	}
	return nil
}

// tally is what became of the requests that were made in a stretch of time.
type tally struct {
	answers, refusals []time.Duration
	failed            int
}

func p99(waits []time.Duration) time.Duration {
	return percentile.Of(slices.Sorted(slices.Values(waits)), 99).Round(time.Millisecond)
}

func (t *tally) String() string {
	return fmt.Sprintf("%d answered (p99 %v), %d refused (p99 %v), %d failed", len(t.answers), p99(t.answers), len(t.refusals), p99(t.refusals), t.failed)
}

// offer asks for so many series of the world at random moments, as five clients, through any node.
func (w *world) offer(rate float64, width int, lasting time.Duration) *tally {
	result, end := new(tally), w.Now()+lasting
	w.Main().Go(func() {
		for w.Now() < end {
			n, req, began := w.nodes[w.rng.IntN(len(w.nodes))], request("", 10), w.Now()
			req.Selectors, req.Start, req.Client = nil, 0, strconv.Itoa(w.rng.IntN(5))
			for _, s := range w.stored[w.rng.IntN(len(w.stored)-width):][:width] {
				req.Exact = append(req.Exact, s.view.Series)
			}
			n.process.Go(func() {
				switch answer, err := n.gateway.Chart(asAdmin, req); {
				case err == nil:
					answer.Release()
					result.answers = append(result.answers, w.Now()-began)
				case cluster.Is(err, cluster.Overloaded):
					result.refusals = append(result.refusals, w.Now()-began)
				default:
					result.failed++
				}
			})
			w.Main().Sleep(time.Duration(w.rng.ExpFloat64() / rate * float64(time.Second)))
		}
	})
	return result
}

// coldWorld has 48 gateways, whose caches together hold most of the history once. So a read that leaves its usual node
// costs several times as much.
func coldWorld(seed uint64, misses *int) *world {
	const nodes, files = 48, 4800
	w := newWorld(seed, nodes, 8)
	w.addWalks("a", files, 1, 20, 0)
	w.byName = map[series.Series]*stored{}
	for _, s := range w.stored {
		w.byName[s.view.Series] = s
	}
	for _, n := range w.nodes {
		cache, _ := simplelru.NewLRU[cluster.FileID, bool](files/nodes*85/100, nil)
		n.disk = &testDisk{p: n.process, gate: gate.New(n.process, 1), cache: cache, each: 40 * time.Millisecond, misses: misses}
		n.gateway.cfg.Caches.Runs.Limit = 0
	}
	return w
}

func TestFloodFromDiskMakesNoWorkDearer(t *testing.T) {
	t.Parallel()
	const capacity, wide, narrow = 30, 100, 10
	type step struct {
		rate         float64
		lasting      time.Duration
		large, small *tally
		reads        int // for each large answer
	}
	full, flood := &step{rate: capacity, lasting: 8 * time.Second}, &step{rate: 3 * capacity, lasting: 20 * time.Second}
	after := &step{rate: 0.8 * capacity, lasting: 4 * time.Second}
	steps := []*step{{rate: 10, lasting: 12 * time.Second}, full, flood, {rate: after.rate, lasting: 10 * time.Second}, after}
	var misses int
	w := coldWorld(1, &misses)
	w.run(t, func() {
		for _, s := range steps {
			s.large, s.small, misses = w.offer(s.rate, wide, s.lasting), w.offer(20, narrow, s.lasting), 0
			w.Main().Sleep(s.lasting)
			s.reads = misses / max(1, len(s.large.answers))
		}
		w.checkIdle()
	})
	for _, s := range steps[1:] {
		t.Logf("%v a second: %v, with %d reads each; small ones: %v", s.rate, s.large, s.reads, s.small)
		if s.large.failed+s.small.failed+len(s.small.refusals) > 0 || p99(s.small.answers) > time.Second ||
			p99(s.large.answers) > 2*time.Second || p99(s.large.refusals) > time.Second {
			t.Error("some failed, or waited too long")
		}
	}
	if answered := float64(len(flood.large.answers)) / flood.lasting.Seconds(); answered < 0.85*capacity || 2*flood.reads > 3*full.reads {
		t.Errorf("the flood was answered at %.1f a second, with %d reads each in place of %d", answered, flood.reads, full.reads)
	}
	if len(full.large.refusals)+len(after.large.refusals) > 0 || p99(after.large.answers) > time.Second {
		t.Error("a load that fits was refused, or still waits 10 s after the flood")
	}
}

func TestABusyNodeIsNotUnreachable(t *testing.T) {
	w := busyWorld(10)
	w.addWalks("b", 60, 0, 0, 1000) // 20 charts a second
	hurried := request("b", 900)
	hurried.Timeout = 250 * time.Millisecond
	users := &crowd{req: hurried, count: 200, every: 10 * time.Millisecond}
	w.run(t, func() { w.release(users) })
	if users.answered+users.failures[cluster.Overloaded] != users.count {
		t.Fatalf("%+v", users)
	}
}
