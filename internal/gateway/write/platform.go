package write

import (
	"context"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
)

const (
	// With fewTrips under way, the next leaves once the last has had its share of the first one's time, or longestGap.
	// So the slower the cluster, the fewer and fuller the trips.
	fewTrips, longestGap = 3, 500 * time.Millisecond
	// Hurried posts that come in a crowd wait until none has come for quietTime, but for no more than a tick.
	hurriedCrowd, quietTime = 4, time.Millisecond
)

// platform is where posts wait for each other. Its Line's mutex guards it.
type platform struct {
	ticks bool // else its posts leave as soon as they have all come
	pilot *pilot

	posts    []*Post
	points   int
	tended   bool            // see Line.tend
	trips    []time.Duration // when those left of which no part has landed
	lastTrip int             // its posts
	building time.Duration   // what suffices to build most trips
}

// board sends a post on its way. It needs l.mu.
func (l *Line) board(p *Post, now time.Duration) {
	if p.alone = p.Builder != nil || p.Points > JoinedPoints || p.slow; p.alone {
		l.sendAlone(p)
		return
	}
	if l.pacer.coming.add(p.work(), now); l.isBurst(now) {
		l.notePressure(p, now)
	}
	at, apart := &l.pacer.usual.soon, &l.pacer.modest.soon
	if p.Unhurried = l.pacer.begin(p, l.Tick(), now, l.rt.Wall().UnixNano()); p.Unhurried && !l.isPressed(now) {
		at, apart = &l.pacer.usual.onTick, &l.pacer.modest.onTick
	}
	if p.modest || l.awaitsPilot(at, now) && p.lane.isSlight(p) {
		at = apart
	}
	l.gather(at, p.Points, p)
}

// isPressed reports whether posts have just had to wait for a cluster that is quick. To hold their places until a tick would
// spread a burst over several.
func (l *Line) isPressed(now time.Duration) bool {
	return now-l.pacer.waitedAt < tick/2 && l.pacer.took < slow
}

// isBurst reports whether posts come so fast that those of a tick would keep the cores busy for much of the next.
func (l *Line) isBurst(now time.Duration) bool {
	small := &l.lanes[0]
	return l.pacer.coming.within(tick, now) > max(5*small.opening/2, 3*small.usual.within(tick, now))
}

// notePressure is for a post that must wait, has waited or is in a burst. It needs l.mu.
func (l *Line) notePressure(p *Post, now time.Duration) {
	if p.lane != &l.lanes[0] {
		return
	}
	if now-l.pacer.waitedAt >= slow {
		l.pacer.pressedAt = now
	}
	both := &l.pacer.usual
	if l.pacer.waitedAt = now; len(both.onTick.posts) > 0 && l.isPressed(now) {
		l.gather(&both.soon, both.onTick.points, both.onTick.posts...)
		both.onTick.posts, both.onTick.points = nil, 0
	}
}

func (l *Line) gather(at *platform, points int, posts ...*Post) {
	at.posts, at.points = append(at.posts, posts...), at.points+points
	if !at.tended {
		at.tended = true
		l.rt.Go(func() { l.tend(at) })
	}
}

// tend sends off a platform's posts until none is left.
func (l *Line) tend(at *platform) {
	sleep := func(d time.Duration) {
		if d > 0 {
			_ = sched.Sleep(context.Background(), l.rt, d)
		}
	}
	for began, seen := l.rt.Now(), 0; ; {
		l.mu.Lock()
		at.tended = len(at.posts) > 0
		tended, lead := at.tended, at.building
		l.mu.Unlock()
		if !tended {
			return
		}
		leaves := l.rt.Now()
		if at.ticks {
			leaves += l.way.Load().UntilTick()
			sleep(leaves - lead - l.rt.Now())
		}
		l.mu.Lock()
		now, count := l.rt.Now(), len(at.posts)
		coming := !at.ticks && count > seen && now-began < tick && at.points < JoinedPoints && (len(at.trips) > 0 || at.lastTrip >= hurriedCrowd)
		var posts []*Post
		if count > 0 && !coming && at.isFree(now) && !l.awaitsPilot(at, now) && !l.awaitsOthers(at, now) {
			posts, at.posts, at.points = at.posts, make([]*Post, 0, count+count/4), 0
			at.trips, at.lastTrip, at.pilot.lastAt = append(at.trips, leaves), count, leaves
		}
		l.mu.Unlock()
		if seen = count; posts != nil {
			began, seen = now, 0
			l.rt.Go(func() { l.depart(posts, at, leaves) })
		}
		if at.ticks || posts == nil {
			sleep(leaves + quietTime - l.rt.Now())
		}
	}
}

func (at *platform) isFree(now time.Duration) bool {
	n := len(at.trips)
	return n < fewTrips || at.points >= JoinedPoints || now-at.trips[n-1] >= min((now-at.trips[0])/fewTrips, longestGap)
}

// awaitsOthers reports whether a few points of a backfill stay until a brief trip is back, whose senders will then post again.
// Otherwise senders that have once parted take turns for good, at twice the syncs. It needs l.mu.
func (l *Line) awaitsOthers(at *platform, now time.Duration) bool {
	if at.ticks || len(at.trips) == 0 || now-at.trips[0] > briefTrip || at.points > smallPoints || max(len(at.posts), at.lastTrip) < hurriedCrowd {
		return false
	}
	late := l.rt.Wall().UnixNano() - int64(onTime)
	return !slices.ContainsFunc(at.posts, func(p *Post) bool { return p.Last >= late })
}

// noteBuilt follows the 80th percentile. After a burst, a mean would have all posts wait longer for a second.
func (l *Line) noteBuilt(at *platform, took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	every := l.Tick()
	down := every / 384
	if took > at.building {
		at.building = min(at.building+4*down, every/2)
	} else {
		at.building = min(max(at.building-down, 0), every/2)
	}
}

func (l *Line) noteAnswered(at *platform, left time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	i := slices.Index(at.trips, left)
	at.trips = slices.Delete(at.trips, i, i+1)
	at.pilot.noteAnswered(left)
}
