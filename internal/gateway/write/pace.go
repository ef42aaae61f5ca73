package write

import (
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/replication/control"
)

// A small write costs far less than the messages, wake-ups and syncs that carry it, and those can be shared. So
// writes that are in no hurry leave all gateways together, on a tick of the control leader's clock, and the leaders
// log them together a moment later. The whole cluster then syncs a few times a tick.
const (
	// tick is the longest. A cluster that has cores to spare has a shorter one: see Line.Tick.
	tick = control.LongestTick
	// Leaders log in steps, so a part that comes late does not wait for the whole next tick.
	shortestStep, longestStep = tick / 16, tick / 4
	// shortestTravel is about the way from one zone to another.
	shortestTravel = 1500 * time.Microsecond
	// pointCost is about all the CPU time that a point takes.
	pointCost = time.Microsecond
	// A write is live if its sender has itself kept a point for buffered, and is not behind by more than onTime.
	// One that sends as fast as it is answered is soon behind, and from then on is not slowed.
	buffered, onTime = 400 * time.Millisecond, 2 * time.Second
	// A live write is in no hurry if another has come within companyTicks. At the shortest tick, where cores are to spare,
	// at least one must also come in each tick on average.
	companyTicks = 4
	companyTime  = companyTicks * tick
	// But if loneRun of them have each come within loneGap of the answer to the one before, they have one sender, who
	// would wait for nobody.
	loneRun, loneGap = 3, tick / 8
	// While writes take as long as slow anyway, none is in a hurry. Otherwise a cluster that had fallen behind would
	// lose the saving just when it needs it.
	slow = 250 * time.Millisecond
	// Beside a crowd of live writes, a small one that is late or repeated waits too. It would otherwise cost as many
	// syncs as a whole tick.
	liveCrowd, smallPoints = 8, 1024
	// Collectors send batchPoints or more at once. The sizes of posts are remembered for about batchSpan.
	batchPoints, batchSpan = 500, time.Second
	// With fleetPosts live ones in the longest tick, large posts are those of many devices, and worth the rounds of a short tick.
	fleetPosts = 32
)

const longAgo = time.Duration(math.MinInt64 / 2)

// pacer chooses which posts wait for a tick, by how they arrive.
type pacer struct {
	live               int // under way
	cameAt, answeredAt time.Duration
	waitedAt           time.Duration // see Line.isPressed
	pressedAt          time.Duration // when that last began
	crowdedAt          time.Duration
	coming             meter         // work
	comingLive         meter         // posts
	small, large       meter         // posts, by batchPoints
	run                int           // see loneRun
	took               time.Duration // by the last post that was stored

	// Modest posts share no part and no call with a flood.
	usual, modest platforms
}

type platforms struct{ onTick, soon platform }

func newPacer() pacer {
	both := func() platforms {
		shared := new(pilot)
		return platforms{onTick: platform{ticks: true, pilot: shared}, soon: platform{pilot: shared}}
	}
	return pacer{
		cameAt: longAgo, answeredAt: longAgo, crowdedAt: longAgo, waitedAt: longAgo,
		coming: meter{span: tick / 2}, comingLive: meter{span: companyTime}, usual: both(), modest: both(),
		small: meter{span: batchSpan}, large: meter{span: batchSpan},
	}
}

// begin reports whether a post waits for the next tick, while those are some time apart.
func (c *pacer) begin(p *Post, every, now time.Duration, wall int64) bool {
	if p.Points >= batchPoints {
		c.large.add(1, now)
	} else {
		c.small.add(1, now)
	}
	switch {
	case p.Rested || p.First <= wall-int64(buffered) && p.Last >= wall-int64(onTime):
		c.comingLive.add(1, now)
		company := now-c.cameAt < companyTicks*every && (every > control.ShortestTick || c.comingLive.within(every, now) > 0)
		if c.run++; c.live > 0 || now-c.answeredAt > loneGap {
			c.run = 0
		}
		if p.live, c.live, c.cameAt = true, c.live+1, now; c.live >= liveCrowd {
			c.crowdedAt = now
		}
		return company && c.run < loneRun || c.took >= slow
	case p.Last < wall-int64(onTime) && p.Points <= smallPoints && now-c.crowdedAt < companyTime:
		return true
	}
	return c.took >= slow
}

// takesBatches reports whether most posts are large, and enough of those come to share the longest tick, but no fleet.
func (c *pacer) takesBatches(now time.Duration) bool {
	return c.large.within(tick, now) > 0 && c.large.within(batchSpan, now) > c.small.within(batchSpan, now) &&
		c.comingLive.within(tick, now) < fleetPosts
}

func (c *pacer) end(p *Post, stored bool, now time.Duration) {
	if p.live {
		p.live, c.live, c.answeredAt = false, c.live-1, now
	}
	if stored && !p.alone {
		c.took = now - p.since
	}
}

// travelFor returns a Trip's Travel. After a long tick the cores are busy, and parts that are late share the next step.
func travelFor(from *platform, every time.Duration) time.Duration {
	if !from.ticks || every > longestStep {
		return 0
	}
	return max(every/8, shortestTravel)
}

// stepFor returns a Trip's Step. It needs l.mu.
//
// A round of the logs costs as much as some ten thousand points. So hurried posts share rounds too, if the cores have enough
// other work for that long. A burst of live posts takes short steps: the line holds back the rest, so the cores would idle.
func (l *Line) stepFor(from *platform, posts []*Post, every, now time.Duration) (step time.Duration) {
	if from.ticks {
		return min(every, longestStep)
	}
	if l.isPressed(now) && now-l.pacer.pressedAt < standTime && slices.ContainsFunc(posts, func(p *Post) bool { return p.live && p.Unhurried }) {
		return shortestStep
	}
	work := time.Duration(l.lanes[0].awayWork) * pointCost / time.Duration(l.cores)
	for next := shortestStep; next <= min(work, longestStep); next *= 2 {
		step = next
	}
	return step
}
