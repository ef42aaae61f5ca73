package write

import (
	"fmt"
	"testing"
	"time"
)

func TestAnOutageMakesWayOnlyForTheRateBeforeIt(t *testing.T) {
	for points, floods := range map[int]bool{5000: false, 25_000: true} {
		l, now := newLane(2*openingPoints), time.Duration(0)
		for ; now < 5*time.Second; now += sweepEvery {
			p := &Post{Points: 5000}
			l.add(p, now)
			l.finish(p, true, now+time.Millisecond)
		}
		for end := now + timeout; now < end; now += sweepEvery {
			l.add(&Post{Points: points}, now)
			for l.releaseStuck(now); l.next(now) != nil; {
			}
		}
		if len(l.waiting) > 0 != floods || l.stuckWork > 700_000 {
			t.Errorf("%d posts of %d points wait, and %d points have made way", len(l.waiting), points, l.stuckWork)
		}
	}
}

func TestOnlyAClientThatSendsFarLessIsSlight(t *testing.T) {
	for _, c := range []struct {
		names, points int
		slight        bool
	}{{1, 200, true}, {100, 200, false}, {100, 1, true}, {1, 2000, false}} {
		l := newLane(2 * openingPoints)
		for i := range 50 {
			l.add(&Post{Sender: Sender{Client: fmt.Sprint(i % c.names)}, Points: 200}, 0)
		}
		p := &Post{Sender: Sender{Client: "other"}, Points: c.points}
		if l.add(p, 0); l.isSlight(p) != c.slight {
			t.Errorf("%+v is wrong", c)
		}
	}
}

// A seal cuts the rate to a fifth.
func TestAFloodsWritesAreNotLateWhenTheRateFalls(t *testing.T) {
	runLine(t, 2, 10*time.Millisecond, func(r *lineRun) {
		time.AfterFunc(4*time.Second, func() {
			r.mu.Lock()
			defer r.mu.Unlock()
			r.each *= 5
		})
		if r.offer(3000, 10*time.Millisecond/3); r.slowest > 2*time.Second || r.slowestRefusal > time.Second || r.stored < 500 {
			t.Errorf("%d were stored, the slowest in %v, and a refusal took %v", r.stored, r.slowest, r.slowestRefusal)
		}
	})
}

func TestABurstLosesOnlyWhatIsOverTheBound(t *testing.T) {
	runLine(t, 2, 10*time.Millisecond, func(r *lineRun) {
		if r.offer(200, 100*time.Microsecond); r.stored < 150 || r.stored == 200 {
			t.Errorf("%d of 200 were stored", r.stored)
		}
	})
}

func TestAnotherAddressPassesAFloodUnderManyNames(t *testing.T) {
	l := newLane(2 * openingPoints)
	from := func(client string) bool { return l.add(&Post{Sender: Sender{Client: client}, Points: 5000}, 0) }
	for i := range 50 {
		from(fmt.Sprint("10.0.0.1/", i))
	}
	if flood, other := from("10.0.0.1/new"), from("10.0.0.2"); flood || !other {
		t.Errorf("a new name of the flood passes: %t; another address: %t", flood, other)
	}
}

// The first write has shown that the cluster is 1.2 s away, and all the others stand in a queue.
func TestAGatewaysFirstFloodIsNoLightLoad(t *testing.T) {
	l, first := newLane(2*openingPoints), &Post{Points: 1000}
	l.add(first, 0)
	for now := 5 * time.Millisecond; now < 2500*time.Millisecond; now += 5 * time.Millisecond {
		if l.add(&Post{Points: 900}, now); now == 1200*time.Millisecond {
			l.finish(first, true, now)
		}
		for l.sweep(now, func(*Post, error) {}); l.next(now) != nil; {
		}
	}
	if l.awayWork > 400_000 {
		t.Errorf("%d points are in the cluster", l.awayWork)
	}
}
