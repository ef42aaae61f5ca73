package write

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/batch"
)

// doorRun offers writes to a cluster that stores one after another, and counts what becomes of them.
type doorRun struct {
	door *Door
	each time.Duration // the cluster's time for one write

	mu                      sync.Mutex
	freeAt                  time.Time
	stored, shed, late      int
	slowest, slowestRefusal time.Duration
	longestQueue            time.Duration
}

// bubble is the real runtime on the clock of package synctest.
type bubble struct {
	sched.Runtime
	began time.Time
}

func (b bubble) Now() time.Duration { return time.Since(b.began) }

func newDoorRun(each time.Duration) *doorRun {
	r := &doorRun{each: each}
	r.door = NewDoor(bubble{sched.Real, time.Now()}, 2, prometheus.NewRegistry(), r.store)
	return r
}

func (r *doorRun) store(context.Context, []batch.Part) ([]batch.Outcome, error) {
	r.mu.Lock()
	wait := max(time.Until(r.freeAt), 0) + r.each
	r.freeAt, r.longestQueue = time.Now().Add(wait), max(r.longestQueue, wait)
	r.mu.Unlock()
	time.Sleep(wait)
	return nil, nil
}

func (r *doorRun) offer(t *testing.T, writes int, every time.Duration) {
	var all sync.WaitGroup
	for range writes {
		all.Go(func() { r.write(t) })
		time.Sleep(every)
	}
	all.Wait()
}

func (r *doorRun) write(t *testing.T) {
	const points = 12_000
	began, outcome, from := time.Now(), &r.stored, Sender{Client: "agent", Bytes: 20 * points}
	err := r.door.Check(from)
	if err == nil {
		_, err = r.door.Write(t.Context(), from, []batch.Part{{Points: points}})
	}
	switch {
	case errors.Is(err, ErrOverloaded) && time.Since(began) == 0:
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
		synctest.Test(t, func(t *testing.T) {
			const capacity = 5000
			r := newDoorRun(each)
			r.offer(t, 3*capacity, each/3)
			if r.stored < capacity || r.late > r.shed/10 || r.slowest >= timeout {
				t.Errorf("at %v a write: %d stored, %d shed, %d refused after a wait, the slowest in %v", each, r.stored, r.shed, r.late, r.slowest)
			}
			if r.slowestRefusal > time.Second {
				t.Errorf("at %v a write: a refusal took %v", each, r.slowestRefusal)
			}
			before := r.stored
			r.offer(t, 100, 2*each)
			if r.stored != before+100 {
				t.Errorf("after the overload, %d writes of 100 were stored", r.stored-before)
			}
		})
	}
}

func TestABurstAndATakeOverRefuseNoWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newDoorRun(2 * time.Millisecond)
		r.offer(t, 500, 100*time.Microsecond)
		r.freeAt = time.Now().Add(700 * time.Millisecond)
		r.offer(t, 1000, 4*time.Millisecond)
		if r.stored != 1500 {
			t.Errorf("%d writes of 1,500 were stored", r.stored)
		}
	})
}

// Writes take 1.5 s for a while, however many are in flight. Refusing some would make none of the others quicker.
func TestASlowdownRefusesNoneOfTheUsualWrites(t *testing.T) {
	for _, every := range []time.Duration{120 * time.Millisecond, 5 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			r, takes := new(doorRun), 20*time.Millisecond
			r.door = NewDoor(bubble{sched.Real, time.Now()}, 1, prometheus.NewRegistry(), func(context.Context, []batch.Part) ([]batch.Outcome, error) {
				time.Sleep(takes)
				return nil, nil
			})
			writes := int(30 * time.Second / every)
			r.offer(t, writes, every)
			takes = 1500 * time.Millisecond
			r.offer(t, writes, every)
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
		synctest.Test(t, func(t *testing.T) {
			r := newDoorRun(each)
			r.offer(t, 4000, each*5/4)
			var first time.Duration
			time.AfterFunc(20*time.Second, func() {
				r.mu.Lock()
				defer r.mu.Unlock()
				first, r.longestQueue = r.longestQueue, 0
			})
			r.offer(t, int(time.Minute/c.every), c.every)
			if first > c.firstQueue || r.longestQueue > time.Second || r.stored < 4000+5900 {
				t.Errorf("at one every %v, the cluster's queue was %v and later %v, and %d were stored", c.every, first, r.longestQueue, r.stored)
			}
		})
	}
}

// Whatever the door has let in stands before other clients' requests.
func TestAFloodsFirstWaveWaitsAtTheDoor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newDoorRun(30 * time.Millisecond)
		r.offer(t, 500, 5*time.Millisecond)
		if r.longestQueue > time.Second {
			t.Errorf("the cluster had a queue of %v", r.longestQueue)
		}
	})
}

func TestSmallWritesAreNotTakenForTheirClientsBulkParts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newDoorRun(50 * time.Millisecond)
		var all sync.WaitGroup
		for range 100 {
			all.Go(func() {
				_, _ = r.door.Write(t.Context(), Sender{Client: "agent", Patient: true}, []batch.Part{{Points: 100_000}})
			})
		}
		time.Sleep(2 * time.Second)
		if err := r.door.Check(Sender{Client: "agent", Bytes: 100}); err != nil {
			t.Error(err)
		}
		all.Wait()
	})
}

// The wait for a hub's tick is no queue. Letting fewer in would not shorten it, and only leave the bundles emptier.
func TestOnlyWritesByWayOfHubsMayTakeTheirTicks(t *testing.T) {
	for _, viaHubs := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			r := new(doorRun)
			r.door = NewDoor(bubble{sched.Real, time.Now()}, 2, prometheus.NewRegistry(), func(ctx context.Context, _ []batch.Part) ([]batch.Outcome, error) {
				if viaHubs {
					tellViaHubs(ctx)
				}
				time.Sleep(3 * hubTick)
				return nil, nil
			})
			const writes = 600
			r.offer(t, writes, 60*time.Millisecond)
			if (r.stored == writes) != viaHubs {
				t.Errorf("by way of hubs %v: %d of %d were stored", viaHubs, r.stored, writes)
			}
		})
	}
}

func TestAWithdrawnWriteIsNotStored(t *testing.T) {
	stored := 0
	door := NewDoor(sched.Real, 2, prometheus.NewRegistry(), func(context.Context, []batch.Part) ([]batch.Outcome, error) {
		stored++
		return nil, nil
	})
	for _, withdrawn := range []bool{true, false} {
		_, err := door.Write(t.Context(), Sender{Withdraws: true, Left: func() bool { return withdrawn }}, []batch.Part{{Points: 1}})
		if (err != nil) != withdrawn || (stored == 0) != withdrawn {
			t.Errorf("withdrawn is %t: %d were stored, with error %v", withdrawn, stored, err)
		}
	}
}
