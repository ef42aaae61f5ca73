package control

import (
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
)

// A short tick buys short waits with idle cores. A round of the logs costs every node, so the cluster has one tick: each node
// says how long a one it needs, and the leader passes on the longest. See journal/pacing.md.
const (
	// ShortestTick doubles up to LongestTick. So nodes that disagree for a moment still share the ticks of the longer one.
	ShortestTick, LongestTick = LongestTick / 8, 96 * time.Millisecond
	// busyShare is how much of a node's cores may be in use before its tick doubles.
	busyShare = 0.6
	// While a node serves queries, which even half-busy cores slow down, its use counts so many times.
	queriedWeight = 2
	// A round costs a node about ownRoundCost, and peerRoundCost for each other. Even a busy one affords roundsShare of its cores.
	ownRoundCost, peerRoundCost = 2 * time.Millisecond, time.Millisecond
	roundsShare                 = 1.0 / 8
	// useSpan is how long the use of the cores is watched for each decision.
	useSpan = 200 * time.Millisecond
	// needLife is how long a need counts. A node with writes repeats it with each cover.
	needLife = 250 * time.Millisecond
	// thriftLife is how long NoteThrift counts.
	thriftLife = time.Second
)

// tickFor returns the tick that a node needs, if it has needed one so far, and has used some share of its cores at another.
// It asks for a shorter one only if that would leave it below busyShare even if rounds were all its work.
func tickFor(needed, at time.Duration, share float64) time.Duration {
	enough := ShortestTick
	for enough < LongestTick && share*float64(at) > busyShare*float64(enough) {
		enough *= 2
	}
	if share > busyShare {
		return enough
	}
	return min(needed, enough)
}

// busyTick returns the tick beyond which a node among so many saves next to nothing, however busy it is.
func busyTick(cores, nodes int) time.Duration {
	round, tick := ownRoundCost+time.Duration(nodes-1)*peerRoundCost, LongestTick/4
	for tick < LongestTick && float64(round) > roundsShare*float64(cores)*float64(tick) {
		tick *= 2
	}
	return tick
}

// tickOf reads a tick from a message. A release that sends none has only the longest.
func tickOf(nanos int64) time.Duration {
	if nanos <= 0 {
		return LongestTick
	}
	return min(max(time.Duration(nanos), ShortestTick), LongestTick)
}

// pacing is the tick as a node knows it, and the one that it needs.
type pacing struct {
	nanos atomic.Int64 // as the leader last said
	cover atomic.Int64 // about the median time of a cover on a tick
	// thriftyUntil is the end of the last NoteThrift.
	thriftyUntil atomic.Int64

	mu          locks.Mutex[pacing]
	needed      time.Duration
	at          time.Duration // the tick since then
	since, used time.Duration // when the watch began, and the CPU time until then
	askedAt     time.Duration // when a need last went with a request
}

// noteCover moves the median a step towards a time. Two that race may count as one.
func (p *pacing) noteCover(took time.Duration) {
	median := p.cover.Load()
	step := max(median/32, int64(10*time.Microsecond))
	if int64(took) < median {
		step = -step
	}
	p.cover.Store(min(median+step, int64(LongestTick)))
}

// shortestUseful returns the tick below which more rounds save posts little. They take two or three times as long as their cover anyway.
func (p *pacing) shortestUseful() time.Duration {
	tick := ShortestTick
	for tick < LongestTick && tick < time.Duration(p.cover.Load()) {
		tick *= 2
	}
	return tick
}

// Tick returns how far apart the moments are at which gateways send the writes that are in no hurry. It takes no lock.
func (c *Client) Tick() time.Duration { return tickOf(c.pacing.nanos.Load()) }

// IsTickShort reports whether the cluster has cores to spare for short waits. It then does not pause to share a sync.
func (c *Client) IsTickShort() bool { return c.Tick() <= LongestTick/4 && !c.Topology().IsLarge() }

// NoteThrift says that a low cost now matters more to the node's writes than a short wait.
func (c *Client) NoteThrift() { c.pacing.thriftyUntil.Store(int64(c.cfg.Runtime.Now() + thriftLife)) }

func (c *Client) isThrifty() bool {
	return int64(c.cfg.Runtime.Now()) < c.pacing.thriftyUntil.Load()
}

// neededTick is the longest on a node that cannot tell how busy it is, or that is thrifty.
func (c *Client) neededTick() time.Duration {
	if c.cfg.Cores == 0 || c.isThrifty() {
		return LongestTick
	}
	busy := LongestTick
	if t := c.Topology(); !t.IsLarge() {
		busy = max(busyTick(c.cfg.Cores, len(t.Nodes)), c.pacing.shortestUseful())
	}
	var least time.Duration
	if c.cfg.QueriesWait != nil && c.cfg.QueriesWait() {
		least = busy
	}
	queried := c.cfg.QueriesRun != nil && c.cfg.QueriesRun()
	p, now, tick := &c.pacing, c.cfg.Runtime.Now(), c.Tick()
	p.mu.Lock()
	defer p.mu.Unlock()
	watched := now-p.since >= useSpan
	if !watched && max(tick, p.needed) == p.at {
		return max(p.needed, least)
	}
	used := sched.CPUTime(c.cfg.Runtime)
	switch {
	case used == 0:
		p.needed = LongestTick
	case p.needed == 0:
		p.needed = busy
	case watched:
		share := float64(used-p.used) / float64(now-p.since) / float64(c.cfg.Cores)
		if queried && share > busyShare { // a burst of charts needs the cores that rounds would take
			p.needed = LongestTick
			break
		}
		if queried {
			share *= queriedWeight
		}
		p.needed = max(min(tickFor(p.needed, p.at, share), busy), min(p.shortestUseful(), LongestTick/4))
	}
	p.at, p.since, p.used = max(tick, p.needed), now, used // the leader may be slow to say that it has granted the need
	return max(p.needed, least)
}

// needForRequest returns a request's NeedsNanos.
func (c *Client) needForRequest() int64 {
	needed := c.neededTick()
	c.pacing.mu.Lock()
	defer c.pacing.mu.Unlock()
	c.pacing.askedAt = c.cfg.Runtime.Now()
	return int64(needed)
}

// needForHeartbeat returns a heartbeat's NeedsNanos. That counts until the next, so it leaves the word to frequent requests.
func (c *Client) needForHeartbeat() int64 {
	needed := c.neededTick()
	c.pacing.mu.Lock()
	defer c.pacing.mu.Unlock()
	if c.cfg.Runtime.Now()-c.pacing.askedAt < LongestTick && needed != LongestTick {
		return int64(ShortestTick)
	}
	return int64(needed)
}

// needs is the ticks that nodes have asked the leader for.
type needs struct {
	mu    locks.Mutex[needs]
	until map[time.Duration]time.Duration // by tick
}

func (n *needs) note(nanos int64, until time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.until == nil {
		n.until = map[time.Duration]time.Duration{}
	}
	tick := ShortestTick
	for tick < tickOf(nanos) {
		tick *= 2
	}
	n.until[tick] = max(n.until[tick], until)
}

// longest returns the longest that still counts.
func (n *needs) longest(now time.Duration) time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	tick := LongestTick
	for tick > ShortestTick && n.until[tick] <= now {
		tick /= 2
	}
	return tick
}
