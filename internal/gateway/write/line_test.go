package write

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/batch"
)

// token is a Source that stands for a post of any size by one point.
type token struct{}

func (token) Fill(b *batch.Builder, _ *batch.Report) error {
	b.AddColumn("", "v", []int64{1}, []float64{1}, 1)
	return nil
}

// lineRun offers writes to a cluster that stores one after another, and counts what becomes of them.
type lineRun struct {
	line   *Line
	points int // of a write

	mu                      sync.Mutex
	each, eachPart, delay   time.Duration // the cluster's time for a write and for a part, and a wait that is no queue
	freeAt                  time.Time
	stored, shed, late      int
	slowest, slowestRefusal time.Duration
	longestQueue            time.Duration
}

func runLine(t *testing.T, cores int, each time.Duration, script func(*lineRun)) {
	synctest.Test(t, func(*testing.T) {
		r := &lineRun{each: each, points: 12_000}
		line, end := lineTo(r.store, cores, 1, 1<<30, slog.DiscardHandler)
		defer end()
		r.line = line
		script(r)
	})
}

func (r *lineRun) store(ctx context.Context, part batch.Part, _ func() Standing) (batch.Outcome, error) {
	r.mu.Lock()
	wait := max(time.Until(r.freeAt), 0) + r.eachPart + r.each*time.Duration(part.Points)
	r.freeAt, r.longestQueue = time.Now().Add(wait), max(r.longestQueue, wait)
	wait += r.delay
	r.mu.Unlock()
	return batch.Outcome{}, sched.Sleep(ctx, sched.Real, wait)
}

func (r *lineRun) offer(writes int, every time.Duration) {
	var all sync.WaitGroup
	for range writes {
		all.Go(func() { r.write("agent") })
		time.Sleep(every)
	}
	all.Wait()
}

func (r *lineRun) post(client string, points int) *Post {
	return &Post{Sender: Sender{Client: client, Arrived: r.line.rt.Now()}, Source: token{}, Points: points}
}

func (r *lineRun) write(client string) {
	began, outcome := time.Now(), &r.stored
	err := r.line.Write(r.post(client, r.points))
	switch {
	case errors.Is(err, ErrOverloaded) && time.Since(began) < 2*CloseGrace:
		outcome = &r.shed
	case err != nil:
		outcome = &r.late
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	*outcome++
	if err != nil {
		r.slowestRefusal = max(r.slowestRefusal, time.Since(began))
	}
	r.slowest = max(r.slowest, time.Since(began))
}

func TestOverloadIsShedEarlyAndKeepsTheClusterBusy(t *testing.T) {
	for _, each := range []time.Duration{2 * time.Millisecond, 50 * time.Millisecond} {
		runLine(t, 2, each, func(r *lineRun) {
			const capacity = 5000
			r.offer(3*capacity, each/3)
			if r.stored < capacity || r.late > r.shed/10 || r.slowest >= timeout {
				t.Errorf("at %v a write: %d stored, %d shed, %d refused after a wait, the slowest in %v", each, r.stored, r.shed, r.late, r.slowest)
			}
			if r.slowestRefusal > time.Second {
				t.Errorf("at %v a write: a refusal took %v", each, r.slowestRefusal)
			}
			before := r.stored
			r.offer(100, 2*each)
			if r.stored != before+100 {
				t.Errorf("after the overload, %d writes of 100 were stored", r.stored-before)
			}
		})
	}
}

func TestABurstAndATakeOverRefuseNoWrite(t *testing.T) {
	runLine(t, 2, 2*time.Millisecond, func(r *lineRun) {
		r.offer(500, 100*time.Microsecond)
		r.freeAt = time.Now().Add(700 * time.Millisecond)
		r.offer(1000, 4*time.Millisecond)
		if r.stored != 1500 {
			t.Errorf("%d writes of 1,500 were stored", r.stored)
		}
	})
}

// Writes take 1.5 s for a while, however many are in flight. Refusing some would make none of the others quicker.
func TestASlowdownRefusesNoneOfTheUsualWrites(t *testing.T) {
	for _, every := range []time.Duration{120 * time.Millisecond, 5 * time.Millisecond} {
		runLine(t, 1, 0, func(r *lineRun) {
			writes := int(30 * time.Second / every)
			for _, r.delay = range []time.Duration{20 * time.Millisecond, 1500 * time.Millisecond} {
				r.offer(writes, every)
			}
			if r.stored != 2*writes {
				t.Errorf("at one every %v, %d of %d were stored", every, r.stored, 2*writes)
			}
		})
	}
}

// A habit of four fifths of the capacity must not let an excess queue in the cluster for long.
func TestAnExcessAfterAHabitIsShed(t *testing.T) {
	const each = 10 * time.Millisecond
	for _, c := range []struct{ every, firstQueue time.Duration }{{each / 3, time.Second}, {each * 5 / 6, 2200 * time.Millisecond}} {
		runLine(t, 2, each, func(r *lineRun) {
			r.offer(4000, each*5/4)
			var first time.Duration
			time.AfterFunc(20*time.Second, func() {
				r.mu.Lock()
				defer r.mu.Unlock()
				first, r.longestQueue = r.longestQueue, 0
			})
			r.offer(int(time.Minute/c.every), c.every)
			if first > c.firstQueue || r.longestQueue > time.Second || r.stored < 4000+5900 {
				t.Errorf("at one every %v, the cluster's queue was %v and later %v, and %d were stored", c.every, first, r.longestQueue, r.stored)
			}
		})
	}
}

// Whatever the line has let in stands before other clients' requests.
func TestAFloodsFirstWaveWaitsInLine(t *testing.T) {
	runLine(t, 2, 30*time.Millisecond, func(r *lineRun) {
		r.offer(500, 5*time.Millisecond)
		if r.longestQueue > time.Second {
			t.Errorf("the cluster had a queue of %v", r.longestQueue)
		}
	})
}

func TestAFloodUnderAnyNamesHoldsUpNoOtherClient(t *testing.T) {
	for bystander, names := range map[string]int{"10.0.0.1/other": 1, "10.0.0.2": 1e6} {
		runLine(t, 2, 10*time.Millisecond, func(r *lineRun) {
			var all sync.WaitGroup
			for i := range 5000 {
				all.Go(func() { r.write(fmt.Sprint("10.0.0.1/", i%names)) })
				if time.Sleep(2 * time.Millisecond); i%100 != 0 {
					continue
				}
				all.Go(func() {
					began := time.Now()
					if err := r.line.Write(r.post(bystander, r.points)); err != nil || time.Since(began) > time.Second {
						t.Errorf("%s got %v after %v", bystander, err, time.Since(began))
					}
				})
			}
			if all.Wait(); r.shed == 0 {
				t.Error("the flood was no overload")
			}
		})
	}
}

func TestALineKeepsWithinItsMemoryAndLeavesSomeForOthers(t *testing.T) {
	runLine(t, 2, 10*time.Millisecond, func(r *lineRun) {
		const most = 20 << 20
		r.line.memory.Most = most
		var all sync.WaitGroup
		all.Go(func() { r.offer(3000, 2*time.Millisecond) })
		for range 10 {
			time.Sleep(100 * time.Millisecond)
			if err := r.line.Write(r.post("other", r.points)); err != nil || r.line.Stats().Bytes > most {
				t.Errorf("another client got %v, and the line holds %d bytes", err, r.line.Stats().Bytes)
			}
		}
		if all.Wait(); r.stored < 570 || r.line.Stats().Bytes != 0 {
			t.Errorf("%d were stored, and %d bytes are still held", r.stored, r.line.Stats().Bytes)
		}
	})
}

func TestSmallWritesDoNotWaitForTheirClientsBulkParts(t *testing.T) {
	runLine(t, 2, 50*time.Millisecond, func(r *lineRun) {
		var all sync.WaitGroup
		for range 100 {
			p := r.post("agent", 100_000)
			p.Patient = true
			all.Go(func() {
				if err := r.line.Write(p); err != nil {
					t.Error(err)
				}
			})
		}
		time.Sleep(2 * time.Second)
		r.points = 2
		if r.write("agent"); r.line.Check("agent", 2) != nil || r.stored != 1 || r.slowest > time.Second {
			t.Errorf("%d was stored, in %v", r.stored, r.slowest)
		}
		all.Wait()
	})
}

// The ticks of hubs, and a host that is short of cores, make writes slow however few they are.
func TestWritesThatAreSlowFromTheStartAreNoOverload(t *testing.T) {
	for _, c := range []struct {
		points       int
		every, delay time.Duration
	}{{12_000, 60 * time.Millisecond, 3 * hubTick}, {5, 50 * time.Millisecond, 500 * time.Millisecond}} {
		runLine(t, 2, 0, func(r *lineRun) {
			r.points, r.delay = c.points, c.delay
			r.offer(600, c.every)
			r.offer(300, 4*c.every)
			if r.offer(600, c.every); r.stored != 1500 {
				t.Errorf("%+v: %d of 1,500 were stored", c, r.stored)
			}
		})
	}
}

func TestALightLoadOverSlowLinksGetsThroughAfterAFlood(t *testing.T) {
	runLine(t, 2, 0, func(r *lineRun) {
		r.points, r.delay = 6000, 3*time.Second
		var flood sync.WaitGroup
		flood.Go(func() { r.offer(4000, 5*time.Millisecond) })
		flood.Go(func() { r.offer(1000, 125*time.Millisecond) })
		time.Sleep(time.Minute)
		synctest.Wait()
		refused := r.shed + r.late
		if flood.Wait(); refused == 0 || r.shed+r.late > refused {
			t.Errorf("%d were refused around the flood, and %d long after it", refused, r.shed+r.late-refused)
		}
	})
}

// The excess is too small to fill the opening before writes time out.
func TestAClusterThatIsFarSlowerThanItSeemsStillStores(t *testing.T) {
	runLine(t, 2, 50*time.Millisecond, func(r *lineRun) {
		r.points = 1000
		if r.offer(7200, r.each*5/6); r.stored < 5400 {
			t.Errorf("%d were stored in the time for 6,000", r.stored)
		}
	})
}

// Where each entry costs the cluster much, a trickle would be an overload if its writes were not joined.
func TestATrickleThatQueuesGoesInFewerTrips(t *testing.T) {
	runLine(t, 2, 0, func(r *lineRun) {
		r.points, r.eachPart = 5, 250*time.Millisecond
		if r.offer(640, time.Second/8); r.stored != 640 || r.longestQueue > 3*time.Second/2 {
			t.Errorf("%d were stored, and the cluster had a queue of %v", r.stored, r.longestQueue)
		}
	})
}

func TestAWithdrawnWriteIsNotStored(t *testing.T) {
	runLine(t, 2, time.Millisecond, func(r *lineRun) {
		for _, withdrawn := range []bool{true, false} {
			p := r.post("agent", 1)
			p.Withdraws, p.Left = true, func() bool { return withdrawn }
			if err := r.line.Write(p); (err != nil) != withdrawn || r.freeAt.IsZero() != withdrawn || r.line.Stats().Kept > 0 {
				t.Errorf("withdrawn is %t, and it got %v", withdrawn, err)
			}
		}
	})
}

func TestALaneThatStoresNothingRefusesOnlyAFlood(t *testing.T) {
	for points, floods := range map[int]bool{5000: false, 25_000: true} {
		l, refused, stalled := newLane(2*openingPoints), 0, 0
		for now := time.Duration(0); now < 20*time.Second; now += sweepEvery {
			l.add(&Post{Points: points}, now)
			l.sweep(now, func(_ *Post, err error) {
				if errors.Is(err, ErrOverloaded) {
					refused++
				} else {
					stalled++
				}
			})
		}
		if refused > 0 != floods || stalled == 0 {
			t.Errorf("of posts of %d points, %d were refused and %d ran out of time", points, refused, stalled)
		}
	}
}

func TestOneWriteThatTookSecondsIsNoRateToRefuseBy(t *testing.T) {
	l, first := newLane(2*openingPoints), &Post{Points: 5000}
	l.inVainAt = 0 // nearly all have been timing out
	l.add(first, 0)
	for now := sweepEvery; now < 10*time.Second; now += sweepEvery {
		if l.add(&Post{Points: 5000}, now); now == 3*time.Second {
			l.finish(first, true, now)
		}
		l.sweep(now, func(_ *Post, err error) {
			if errors.Is(err, ErrOverloaded) {
				t.Fatalf("at %v, a light load was refused", now)
			}
		})
	}
}
