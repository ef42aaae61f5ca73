package write

import (
	"slices"
	"time"
)

const (
	// A trip is thin if it has manyParts, and they cost less than the messages that carry them.
	manyParts = 4
	// briefTrip is about the time of a trip that meets no queue.
	briefTrip = 25 * time.Millisecond
	// A post is compared with so many that went before it.
	latestPosts = 16
)

// pilot is the oldest thin trip that has been neither answered nor overtaken.
//
// A lane counts points, so it would let thin trips fill the cluster with messages. But one costs the same however many posts
// it has. So while the pilot is overdue, the posts behind it wait for it, and then go as one.
type pilot struct {
	parts  int // zero if there is none
	leftAt time.Duration
	lastAt time.Duration // when any trip last left
}

// choosePilot is for a journey of the trip that leaves a platform at some time.
func (l *Line) choosePilot(from *platform, j *journey, leaves time.Duration) {
	parts, points := 0, 0
	for _, ld := range j.loads {
		for i := range ld.parts {
			parts, points = parts+1, points+ld.parts[i].Points
		}
	}
	if parts < manyParts || points >= parts*hubPartPoints {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if t := from.pilot; t.parts == 0 && slices.Contains(from.trips, leaves) {
		t.parts, t.leftAt = parts, leaves
	}
}

func (t *pilot) noteAnswered(left time.Duration) {
	if left >= t.leftAt {
		t.parts = 0
	}
}

// awaitsPilot reports whether a platform's posts must stay. It needs l.mu.
func (l *Line) awaitsPilot(at *platform, now time.Duration) bool {
	t, due := at.pilot, briefTrip
	if at.ticks && l.pacer.took < slow { // ticks are far enough apart, and to miss one costs much time
		due = slow
	}
	return at.points < min(t.parts*hubPartPoints, JoinedPoints) && now-t.leftAt > due && now-t.lastAt < longestGap
}

// isSlight reports whether the client of a post that has just gone has lately sent far less than the others.
func (l *lane) isSlight(p *Post) bool {
	latest := l.away[max(0, len(l.away)-latestPosts):]
	var own, others, clients int64
	for i, other := range latest {
		if other.Client == p.Client {
			own += other.work()
		} else if others += other.work(); !slices.ContainsFunc(latest[:i], func(q *Post) bool { return q.Client == other.Client }) {
			clients++
		}
	}
	return clients > 0 && floodPosts*own*clients <= others
}
