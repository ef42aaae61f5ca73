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
