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

func TestAGatewaysFirstFloodIsNoLightLoad(t *testing.T) {
	for points, floods := range map[int]bool{400: false, 900: true} {
		l := newLane(2 * openingPoints)
		for now := time.Duration(0); now < 3500*time.Millisecond; now += 5 * time.Millisecond {
			l.add(&Post{Points: points}, now)
			for l.sweep(now, func(*Post, error) {}); l.next(now) != nil; {
			}
		}
		if l.awayWork > 350_000 || len(l.waiting) > 0 != floods {
			t.Errorf("of posts of %d points, %d wait, and %d points are in the cluster", points, len(l.waiting), l.awayWork)
		}
	}
}

// The other client's post is the last that waits once the flood's have been refused.
func TestOnlyAFloodsOwnPostsAreRefusedForAShortWait(t *testing.T) {
	l, now := newLane(2*openingPoints), time.Second
	l.refusedAt, l.storedAt, l.modestWork = now, now, l.opening
	for range 30 {
		l.add(&Post{Sender: Sender{Client: "flood"}, Points: 12_000}, now)
	}
	l.add(&Post{Sender: Sender{Client: "other"}, Points: 30_000}, now)
	refused := map[string]int{}
	for range 5 {
		now += floodWait
		l.sweep(now, func(p *Post, _ error) { refused[p.Client]++ })
	}
	if refused["flood"] == 0 || refused["other"] > 0 {
		t.Errorf("these were refused: %v", refused)
	}
}

func TestAGreatFloodKeepsLittleInTheCluster(t *testing.T) {
	runLine(t, 2, 10*time.Millisecond, func(r *lineRun) {
		var queue time.Duration
		for _, at := range []time.Duration{3 * time.Second, 9 * time.Second} {
			time.AfterFunc(at, func() {
				r.mu.Lock()
				defer r.mu.Unlock()
				queue, r.longestQueue = r.longestQueue, 0
			})
		}
		if r.offer(3000, r.each/3); queue > 200*time.Millisecond || r.stored < 1000 {
			t.Errorf("the cluster had a queue of %v, and %d were stored", queue, r.stored)
		}
	})
}

func TestAddressesTakeTurnsUnderAnyNames(t *testing.T) {
	l := newLane(2 * openingPoints)
	for i := range 50 {
		l.add(&Post{Sender: Sender{Client: fmt.Sprint("10.0.0.1/", i)}, Points: 5000}, 0)
	}
	for range 8 { // the first five are modest
		l.add(&Post{Sender: Sender{Client: "10.0.0.2"}, Points: 5000}, 0)
	}
	for i, p := range l.waiting {
		if p.Client == "10.0.0.2" && i > 8 {
			t.Errorf("a post of the other address has %d before it", i)
		}
	}
}

// Each burst has had refusals. Only if the posts never let up do those bear on the next.
func TestRefusalsDoNotOutlastALull(t *testing.T) {
	const step, burst = 10 * time.Millisecond, 200 * time.Millisecond
	for _, period := range []time.Duration{burst, 600 * time.Millisecond, time.Second, 1400 * time.Millisecond} {
		for _, trickle := range []int{0, 1, 500} {
			l, now := newLane(2*openingPoints), time.Duration(0)
			store := func(points int) {
				p := &Post{Points: points}
				l.add(p, now)
				l.finish(p, true, now)
			}
			for ; now < 20*period+burst/2; now += step {
				if trickle > 0 {
					store(trickle)
				}
				if now%period >= burst {
					continue
				}
				store(10_000)
				refused := &Post{Points: 10_000}
				l.add(refused, now)
				if l.forget(refused, now); now < 20*period {
					l.refusedAt, l.turnedAwayAt = now, now
				}
			}
			if want := period == burst; l.isFlooded(now) != want || l.stands(now) != want {
				t.Errorf("every %v beside posts of %d points: flooded is %v, and stands %v", period, trickle, l.isFlooded(now), l.stands(now))
			}
		}
	}
}
