package write

import (
	"errors"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/shardline/shardline/internal/admission"
)

const (
	// A lane stands once a post has waited in it for standTime, as until then that may be a burst. It also does while it turns some away.
	standTime = 600 * time.Millisecond
	// A lane that stands keeps promptTime of work in the cluster, which keeps that busy and its queues short.
	promptTime = 250 * time.Millisecond
	// Any other lets posts go at usualPace times its usual rate, also while they take as long as usualDelay.
	usualPace, usualDelay = 1.35, 1250 * time.Millisecond
	// One that stands does so while they take up to keptDelay, which makes no queue of over a second.
	keptDelay = 740 * time.Millisecond
	// A light load, which is up to lightLoad openings in the cluster, may take any time. But not for waryTime after it has timed out.
	lightLoad, waryTime = 12, 10 * time.Minute
	// longestWait is the work that may wait in a lane that stands. A post that has waited for lateVerdict is not refused any more.
	longestWait, lateVerdict = 1500 * time.Millisecond, 900 * time.Millisecond
	// A flood's posts go within floodWait or not at all. No refusal could be sent sooner.
	floodWait = CloseGrace
	// A flood of swampShare times the usual rate keeps only half of promptTime in the cluster.
	swampShare = 3
	// While the waiting clients, or addresses, have floodPosts each, one that has none is modest, and passes the limit.
	floodPosts = 4
	// fewPosts may wait whatever their size.
	fewPosts = 4
	// The usual rate is that of about usualSpan, and the present one that of presentSpan, or of a write's time if that is longer.
	usualSpan, recentSpan, presentSpan = 10 * time.Second, 3 * time.Second, 400 * time.Millisecond
	// A cluster that is two thirds busy stores catchUpShare times a backlog until that is gone. One of over longestBacklog is a flood.
	catchUpShare, longestBacklog = 3, time.Minute
	// postPoints is what a post costs beyond its points.
	postPoints = 16
)

// place is where a post is in its lane.
type place struct {
	lane   *lane
	since  time.Duration // when it joined, and then when it went
	turn   int64         // see lane.add
	step   int64         // from its client's turn before
	modest bool          // see floodPosts
	away   bool          // it counts as in the cluster
	stuck  bool          // it has stopped counting, in an outage
}

func (p *Post) work() int64 { return int64(p.Points) + postPoints }

// lane decides which posts of one size go, wait or are refused. It counts work in points.
//
// It goes by how much the cluster stores. How long writes take would not do: a queue, a slow link and a slow disk all look alike there.
type lane struct {
	opening int64 // work that may be in the cluster before any rate is known

	waiting      []*Post // by turn
	waitingWork  int64
	standing     bool          // until it is next empty
	excusedAt    time.Duration // see excuse
	turnedAwayAt time.Duration
	refusedAt    time.Duration // when that was last for an overload
	lullAt       time.Duration // when a post last came in a lull
	served       int64         // the turn of the post that went last
	clients      map[string]client
	names        map[string]int64 // with waiting posts, by address

	away       []*Post // oldest first; some but the first have ended
	awayWork   int64
	modestWork int64 // of that
	stuckWork  int64
	busyAt     time.Duration // when half an opening was last away

	// quickest is the time of a write that meets no queue. It rises only if holding back nearly all has not made them quick.
	quickest          time.Duration
	present           meter         // what is being stored
	offered           meter         // what comes
	offeredLately     meter         // the same, over recentSpan
	usual             meter         // what goes, up to mostUsual
	mostUsual         float64       // that when a post last went with no long wait, or from a short line while no rate was known
	usualFrom, sentAt time.Duration // of the first post since a silence, and of the last

	stored, timedOut meter
	proved           int64         // the work of a timeout, at the rate at which posts were last stored. Time does not fade it.
	backlog, owed    int64         // so much more may wait, until so much has been stored
	storedAt, took   time.Duration // of the last post that was
	promptAt         time.Duration // when one was last stored within promptTime
	inVainAt         time.Duration // when most of what was sent had last timed out
}

// client is one that has waiting posts.
type client struct {
	posts int
	turn  int64 // of its last
}

func newLane(opening int64) lane {
	return lane{
		opening: opening, turnedAwayAt: longAgo, refusedAt: longAgo, inVainAt: longAgo, storedAt: longAgo, sentAt: longAgo,
		quickest: timeout, clients: map[string]client{}, names: map[string]int64{},
		present: meter{span: presentSpan}, usual: meter{span: usualSpan}, offered: meter{span: presentSpan / 2},
		stored: meter{span: recentSpan}, timedOut: meter{span: recentSpan}, offeredLately: meter{span: recentSpan},
	}
}

// meter is a rate that fades.
type meter struct {
	perSecond float64
	at, span  time.Duration
}

func (m *meter) fade(now time.Duration) {
	if now-m.at > time.Millisecond {
		m.perSecond, m.at = m.perSecond*math.Exp(float64(m.at-now)/float64(m.span)), now
	}
}

func (m *meter) add(work int64, now time.Duration) {
	m.fade(now)
	m.perSecond += float64(work) / m.span.Seconds()
}

// within returns the work of so much time.
func (m *meter) within(d, now time.Duration) int64 {
	m.fade(now)
	return int64(m.perSecond * d.Seconds())
}

func (l *lane) stands(now time.Duration) bool {
	return len(l.waiting) > 0 && l.standing || now-l.turnedAwayAt < longestWait && l.turnedAwayAt >= l.lullAt
}

// inLull reports whether nothing waits, and far less comes than has lately. What follows is a new burst, on which earlier refusals
// must not bear. It goes by what comes, since what is stored falls with each refusal, and would make the next more likely.
func (l *lane) inLull(now time.Duration) bool {
	return len(l.waiting) == 0 && 2*l.offered.within(time.Second, now) < l.offeredLately.within(time.Second, now)
}

// excuse says that no overload explains the waits so far, as a fault has let nothing be stored for some time.
// The work of that time is a backlog, which may wait while the cluster catches up.
func (l *lane) excuse(lost, now time.Duration) {
	work := int64(float64(l.proved) * float64(min(lost, longestBacklog)) / float64(timeout))
	if l.standing, l.excusedAt = false, now; catchUpShare*work > l.owed {
		l.owed, l.backlog = catchUpShare*work, min(work, l.proved)
	}
}

func (l *lane) meetsNoQueue() bool { return l.took < min(l.quickest*3/2, time.Second) }

func (l *lane) storesNothing(now time.Duration) bool { return now-l.storedAt > timeout*3/4 }

// least is the work that may always be in the cluster.
func (l *lane) least() int64 { return l.opening / 8 }

// limit returns the work that may be in the cluster before a post that itself takes some time.
func (l *lane) limit(own, now time.Duration) int64 {
	age := promptTime
	if len(l.away) > 0 {
		age = max(age, now-l.away[0].since)
	}
	// Queries and other gateways make writes slow too, so holding back may shorten no queue. Whatever else, a lane goes on at its
	// usual rate, or at that which ends its backlog.
	kept := min(age, keptDelay)
	if l.isSwamped(now) {
		kept = min(kept, promptTime+l.quickest)
	}
	usual := usualPace * float64(l.usual.within(kept, now))
	behind := float64(catchUpShare*min(l.backlog, l.owed)) * float64(kept) / float64(timeout)
	return max(int64(max(usual, behind)), l.promptLimit(own, age, now))
}

// promptLimit is the limit that keeps the cluster's queues short, when the oldest post there has some age.
func (l *lane) promptLimit(own, age, now time.Duration) int64 {
	if l.stands(now) || age > usualDelay && now-l.inVainAt < waryTime {
		// The work gathers at the busiest group, so there must be less of it while the oldest is far behind the others.
		target := min(promptTime+l.quickest+min(l.quickest, longestGap), timeout*7/8) + own
		if l.meetsNoQueue() {
			target *= 2
		} else if l.isSwamped(now) {
			target -= promptTime / 2
		}
		return int64(float64(l.present.within(target, now)) * min(1, 4*float64(target)/float64(age)))
	}
	usual := int64(usualPace * float64(l.usual.within(min(age, usualDelay)+own, now)))
	if age > promptTime && now-l.promptAt < promptTime { // one group is behind, and would gather the whole opening
		return max(l.opening/2, usual)
	}
	return l.opening + max(usual, l.lightLimit(age, now))
}

// lightLimit is what a light load needs while writes take some time.
//
// A meter that has just begun shows only a part of its rate. The rest is a guess, which a flood fits as well, so that lets
// posts go no faster than a light load comes.
func (l *lane) lightLimit(age, now time.Duration) int64 {
	late, most := age-usualDelay/2, float64(lightLoad*l.opening)
	measured, seen := float64(l.usual.within(4*late, now)), -math.Expm1(-float64(max(now-l.usualFrom, age))/float64(usualSpan))
	guessed := min(measured/seen, most*float64(late)/float64(timeout))
	return int64(min(most, max(measured, guessed)))
}

func (l *lane) hasRoom(p *Post, now time.Duration) bool {
	return l.awayWork < l.least() || l.awayWork < l.limit(time.Duration(p.Points)*pointTime, now)
}

// pointTime is about how long a large write takes for each point, with no queue.
const pointTime = 500 * time.Nanosecond

// add reports whether a post goes at once. If not, its turn comes when all others have had as much work done as its client
// has waiting. Addresses get equal shares, and the names at an address divide its share.
func (l *lane) add(p *Post, now time.Duration) bool {
	p.place = place{lane: l, since: now}
	if l.inLull(now) {
		l.lullAt = now
	}
	l.offeredLately.add(p.work(), now)
	if l.offered.add(p.work(), now); len(l.waiting) == 0 {
		if l.standing && l.meetsNoQueue() && now-l.turnedAwayAt > usualSpan { // the load has only risen, so the limit must not fall back
			l.usual.fade(now)
			l.usual.perSecond = max(l.usual.perSecond, float64(l.awayWork)/max(l.took, promptTime).Seconds()/usualPace)
		}
		if l.standing = false; l.hasRoom(p, now) {
			l.send(p, now)
			return true
		}
	}
	c, address := l.clients[p.Client], admission.Address(p.Client)
	if (c.posts == 0 && l.holdsFloodOf(len(l.clients)) || l.names[address] == 0 && l.holdsFloodOf(len(l.names))) && l.modestWork < l.opening/2 {
		p.modest, l.modestWork = true, l.modestWork+p.work()
		l.send(p, now)
		return true
	}
	if c.posts == 0 {
		l.names[address]++
	}
	p.step = p.work() * l.names[address]
	p.turn = max(l.served, c.turn) + p.step
	l.clients[p.Client] = client{c.posts + 1, p.turn}
	at := sort.Search(len(l.waiting), func(i int) bool { return l.waiting[i].turn > p.turn })
	l.waiting, l.waitingWork = slices.Insert(l.waiting, at, p), l.waitingWork+p.work()
	return false
}

func (l *lane) holdsFloodOf(senders int) bool { return len(l.waiting) >= floodPosts*max(1, senders) }

// unlist is for a post that the caller takes out of l.waiting.
func (l *lane) unlist(p *Post, refused bool) {
	c, address := l.clients[p.Client], admission.Address(p.Client)
	if l.waitingWork -= p.work(); refused {
		c.turn -= p.step
	}
	if c.posts--; c.posts > 0 {
		l.clients[p.Client] = c
		return
	}
	delete(l.clients, p.Client)
	if l.names[address]--; l.names[address] == 0 {
		delete(l.names, address)
	}
}

func (l *lane) send(p *Post, now time.Duration) {
	if now-l.sentAt > usualSpan {
		l.usualFrom = now
	}
	l.usual.add(p.work(), now)
	if l.sentAt = now; now-p.since < promptTime/2 && !l.isFlooded(now) || l.storesNothing(now) && l.waitingWork < l.opening {
		l.mostUsual = l.usual.perSecond
	}
	l.usual.perSecond = min(l.usual.perSecond, l.mostUsual)
	p.since, p.away = now, true
	l.away, l.awayWork = append(l.away, p), l.awayWork+p.work()
}

// next returns a waiting post that goes now, or nil.
func (l *lane) next(now time.Duration) *Post {
	if len(l.waiting) == 0 || !l.hasRoom(l.waiting[0], now) {
		return nil
	}
	p := l.waiting[0]
	l.waiting[0], l.waiting, l.served = nil, l.waiting[1:], p.turn
	l.unlist(p, false)
	l.send(p, now)
	return p
}

// release stops counting a post as in the cluster. It may be called again.
func (l *lane) release(p *Post, now time.Duration) {
	if l.awayWork-p.work() >= l.opening/2 {
		l.busyAt = now
	}
	if p.away {
		p.away, l.awayWork = false, l.awayWork-p.work()
	}
	if p.modest {
		p.modest, l.modestWork = false, l.modestWork-p.work()
	}
	for len(l.away) > 0 && !l.away[0].away {
		l.away[0], l.away = nil, l.away[1:]
	}
}

// releaseStuck is for an outage. A flood that starves the nodes looks like one, so it makes way for no higher rate than
// the cluster has stored.
func (l *lane) releaseStuck(now time.Duration) {
	if l.stands(now) && now-l.storedAt < time.Second { // they may as well be in a queue
		return
	}
	for len(l.away) > 0 && now-l.away[0].since > stuckAfter && l.stuckWork < int64(usualPace*float64(l.proved)) {
		p := l.away[0]
		l.excuse(now-max(l.storedAt, l.usualFrom), now)
		p.stuck, l.stuckWork = true, l.stuckWork+p.work()
		l.release(p, now)
	}
}

// finish is release for a post that has ended.
func (l *lane) finish(p *Post, stored bool, now time.Duration) {
	switch took := now - p.since; {
	case stored:
		if l.storedAt, l.took = now, took; took < promptTime {
			l.promptAt = now
		}
		l.present.fade(now)
		l.present.span = max(presentSpan, took)
		l.present.add(p.work(), now)
		if l.stored.add(p.work(), now); took < l.quickest || p.away && p.since >= l.busyAt && l.heldBackInVain(now) {
			l.quickest = took
		}
		l.proved, l.owed = max(l.proved-p.work(), l.present.within(timeout, now)), max(0, l.owed-p.work())
	case p.away && took >= timeout:
		if l.timedOut.add(p.work(), now); l.timedOut.within(time.Second, now) > l.stored.within(16*time.Second, now) {
			l.inVainAt = now
		}
	}
	if l.release(p, now); p.stuck {
		p.stuck, l.stuckWork = false, l.stuckWork-p.work()
	}
}

// forget takes back a post that has gone, as if it had never been in the cluster.
func (l *lane) forget(p *Post, now time.Duration) {
	l.finish(p, false, now)
	l.away = slices.DeleteFunc(l.away, func(other *Post) bool { return other == p })
}

// takeLast takes out the post whose turn is furthest off.
func (l *lane) takeLast() *Post {
	p := l.waiting[len(l.waiting)-1]
	l.waiting = slices.Delete(l.waiting, len(l.waiting)-1, len(l.waiting))
	l.unlist(p, true)
	return p
}

// bound returns the work that may wait.
func (l *lane) bound(now time.Duration) int64 {
	if !l.stands(now) {
		return math.MaxInt64
	}
	return l.usualBound(now) + min(l.backlog, l.owed)
}

func (l *lane) usualBound(now time.Duration) int64 {
	if l.storesNothing(now) {
		return l.lightBound(now)
	}
	bound := max(l.present.within(longestWait, now), l.stored.within(longestWait, now))
	if l.meetsNoQueue() { // the rate is about to grow
		bound = 3*l.opening + l.present.within(2*longestWait, now)
	}
	if l.quickest > time.Second { // the rate is only what was let in seconds ago, less what timed out
		bound = max(bound, l.lightBound(now))
	}
	return bound
}

// lightBound is for when no rate says what is too much. All may then wait, unless they come faster than a light load.
func (l *lane) lightBound(now time.Duration) int64 {
	if len(l.waiting) == 0 || now-l.refusedAt < longestWait {
		return l.opening
	}
	return l.opening + int64(float64(lightLoad*l.opening)*min(1, float64(now-l.waiting[0].since)/float64(timeout)))
}

// isFullFor reports whether one more post of a client would probably be refused.
func (l *lane) isFullFor(name string, now time.Duration) bool {
	return l.clients[name].posts >= fewPosts && l.waitingWork > l.bound(now)
}

// isFlooded reports whether a lane that has just refused posts still gets more than it stores. A long line would then store
// no more, and only make each write late. A burst after a lull may wait, and so may a backlog.
func (l *lane) isFlooded(now time.Duration) bool {
	return now-l.refusedAt < longestWait && now-l.lullAt > time.Second && !l.storesNothing(now) &&
		min(l.backlog, l.owed) <= l.waitingWork/2 &&
		l.offered.within(time.Second, now) > l.present.within(time.Second, now)
}

// isSwamped reports whether a flood is far more than the usual load. It then fills any room at once, and all that it has in the
// cluster stands before other clients whenever the rate falls.
func (l *lane) isSwamped(now time.Duration) bool {
	return l.isFlooded(now) && l.offered.within(time.Second, now) > swampShare*l.usual.within(time.Second, now)
}

// isOfFlood reports whether a post's address has over floodPosts waiting, and its client at least half of an even share of the
// work that comes. A post that is parsed already is left to the bound, by which Line.Check refuses its like unparsed.
func (l *lane) isOfFlood(p *Post, now time.Duration) bool {
	posts := int64(l.clients[p.Client].posts) * l.names[admission.Address(p.Client)]
	share := max(l.waitingWork, l.offered.within(floodWait, now)) / int64(len(l.names))
	return p.Builder == nil && posts > floodPosts && 2*posts*p.work() >= share
}

// sweep takes out the posts that must not wait any longer, and calls turnAway with each.
func (l *lane) sweep(now time.Duration, turnAway func(*Post, error)) {
	var before, posts int64
	l.standing = l.standing || slices.ContainsFunc(l.waiting, func(p *Post) bool { return now-max(p.since, l.excusedAt) >= standTime })
	bound, flooded := l.bound(now), l.isFlooded(now)
	l.waiting = slices.DeleteFunc(l.waiting, func(p *Post) bool {
		var err error
		switch waited := now - p.since; {
		case p.Patient && p.hasLeft():
			err = errWithdrawn
		case p.Patient || p.kept:
			return false // nor does it keep others out
		case waited > 2*timeFor(p.Points) && l.refusedAt > p.since && !l.storesNothing(now): // the rate has fallen since it was judged
			err = ErrOverloaded
		case waited > timeFor(p.Points) && l.storesNothing(now) || waited > 2*timeFor(p.Points):
			err = errStalled
		case waited < lateVerdict && (before > bound && posts >= fewPosts || flooded && waited >= floodWait && l.isOfFlood(p, now)):
			err, l.refusedAt = ErrOverloaded, now
		default:
			before, posts = before+p.work(), posts+1
			return false
		}
		l.unlist(p, errors.Is(err, ErrOverloaded))
		if turnAway(p, err); !p.Patient {
			l.turnedAwayAt = now
		}
		return true
	})
}

// heldBackInVain reports whether all writes are slow, although little is in the cluster.
func (l *lane) heldBackInVain(now time.Duration) bool {
	return l.took > time.Second && now-l.promptAt > timeout && max(l.awayWork, l.limit(0, now)) < l.opening/2
}
