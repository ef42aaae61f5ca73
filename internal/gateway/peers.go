package gateway

import (
	"context"
	"log/slog"
	"math"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
)

// health ranks nodes as places to send work.
type health uint8

const (
	healthy health = iota
	shunned        // it answers, but was slow or down a moment ago
	down           // it refuses calls, or is silent
)

const pingMethod = "query.Ping"

const (
	quietBeforePing = 20 * time.Millisecond
	leastSilence    = 25 * time.Millisecond
	mostSilence     = 150 * time.Millisecond
	goneAfter       = 200 * time.Millisecond
	pingTimeout     = time.Second
	pingSpacing     = 100 * time.Millisecond // to a node that is down
	firstShun       = 250 * time.Millisecond // it doubles with each strike
	mostStrikes     = 6
	strikeMemory    = 30 * time.Second
	longQueue       = 40 * time.Millisecond
	jamMemory       = time.Second
	backlogMemory   = 200 * time.Millisecond

	leastHedgeDelay = 20 * time.Millisecond
	callWork        = 4000 // what a call costs beyond its tasks, when judging whether it is late
	hedgesPerCall   = 0.05
	hedgesPerSecond = 5
	hedgeBurst      = 20
)

// peers is what a gateway remembers of other nodes.
//
// A late call says little by itself: the node may be paused, or as busy as all the others. So a node
// that has gone quiet is sent a ping, which waits in no queue. If that is not answered either, all its
// work moves at once, and no query goes there until a ping is answered. If the node is merely behind,
// its work is sent to a second copy only if another is idler, and within an allowance, so
// that a full cluster is not made fuller.
type peers struct {
	rt  sched.Runtime
	net rpc.Network
	log *slog.Logger

	mu        sync.Mutex
	byID      map[cluster.NodeID]*peer
	slowPing  time.Duration // about the slowest recent ping, as of pingedAt
	pingedAt  time.Duration
	transits  transits
	pace      float64 // the 95th percentile of nanoseconds per unit of work
	hedges    float64 // the allowance, as of hedgedAt
	hedgedAt  time.Duration
	jammedTil time.Duration
}

type peer struct {
	heard             time.Duration
	down              bool
	downFrom, downTil time.Duration // its latest outage; downTil only once that is over
	pinging           bool
	pingSent          time.Duration
	strikes           int
	struck            time.Duration
	shunnedTil        time.Duration
	sent              int64         // the work in this gateway's open calls
	backlog           int64         // from all gateways, as of heard
	distance          time.Duration // about the least that a call spends on its way there and back
}

func newPeers(rt sched.Runtime, net rpc.Network, log *slog.Logger) *peers {
	net.Handle(pingMethod, func(context.Context, cluster.NodeID, []byte) ([]byte, error) { return nil, nil })
	if log == nil {
		log = slog.New(slog.DiscardHandler)
	}
	return &peers{rt: rt, net: net, log: log, byID: map[cluster.NodeID]*peer{}, pace: 250, hedges: hedgeBurst}
}

func (ps *peers) peer(id cluster.NodeID) *peer {
	p := ps.byID[id]
	if p == nil {
		p = &peer{heard: math.MinInt64 / 2, pingSent: math.MinInt64 / 2, distance: time.Hour}
		ps.byID[id] = p
	}
	return p
}

func (p *peer) load(now time.Duration) int64 {
	if now-p.heard < backlogMemory {
		return p.sent + p.backlog
	}
	return p.sent
}

// assess returns a node's health and about how much work it has waiting.
func (ps *peers) assess(id cluster.NodeID) (health, int64) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	p, now := ps.peer(id), ps.rt.Now()
	load := p.load(now)
	switch {
	case ps.isSilent(id, p, now) || p.down:
		if now-p.pingSent > pingSpacing {
			ps.ping(id, p, now)
		}
		return down, load
	case now < p.shunnedTil:
		return shunned, load
	}
	return healthy, load
}

// silent reports whether a node, which has owed an answer since the given time, has stopped answering.
func (ps *peers) silent(id cluster.NodeID, since time.Duration) bool {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	p, now := ps.peer(id), ps.rt.Now()
	if now-max(since, p.heard) >= max(quietBeforePing, 3*ps.transits.usual(now)) && (!p.down || now-p.pingSent > pingSpacing) {
		ps.ping(id, p, now)
	}
	return ps.isSilent(id, p, now) || p.down && now-since >= quietBeforePing
}

// isSilent reports whether a ping is overdue, and if so marks the node down.
func (ps *peers) isSilent(id cluster.NodeID, p *peer, now time.Duration) bool {
	silent := p.pinging && p.heard < p.pingSent && now-p.pingSent > ps.silence(now)
	if silent {
		ps.markDown(id, p, "no answer to a ping")
	}
	return silent
}

// silence returns how long a ping may take. It grows when the machines are too busy to answer promptly.
func (ps *peers) silence(now time.Duration) time.Duration {
	return max(min(leastSilence+2*ps.recentPing(now), mostSilence), 3*ps.transits.usual(now))
}

func (ps *peers) recentPing(now time.Duration) time.Duration {
	return ps.slowPing >> min(62, (now-ps.pingedAt)/(2*time.Second))
}

func (ps *peers) ping(id cluster.NodeID, p *peer, sent time.Duration) {
	if p.pinging || id == ps.net.Self() {
		return
	}
	p.pinging, p.pingSent = true, sent
	ps.rt.Go(func() {
		ctx, cancel := ps.rt.WithTimeout(context.Background(), pingTimeout)
		defer cancel()
		_, err := ps.net.Call(ctx, id, pingMethod, nil)
		ps.mu.Lock()
		defer ps.mu.Unlock()
		now := ps.rt.Now()
		if p.pinging = false; err != nil {
			if p.heard < sent {
				ps.markDown(id, p, err.Error())
			}
			return
		}
		if took := min(now-sent, ps.silence(now)); took > ps.recentPing(now) {
			ps.slowPing, ps.pingedAt = took, now
		}
		ps.hear(p, now)
	})
}

func (ps *peers) markDown(id cluster.NodeID, p *peer, why string) {
	if !p.down && id != ps.net.Self() {
		p.down, p.downFrom = true, ps.rt.Now()
		ps.log.Info("queries avoid a node", "node", id, "cause", why)
	}
}

// jammed reports whether some call has lately met a long queue.
func (ps *peers) jammed() bool {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return ps.rt.Now() < ps.jammedTil
}

// gone reports whether a node has been down for longer than a busy one would seem so.
func (ps *peers) gone(id cluster.NodeID) bool {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	p := ps.peer(id)
	return p.down && ps.rt.Now()-p.downFrom >= goneAfter
}

func (ps *peers) hear(p *peer, now time.Duration) {
	if p.heard = now; p.down {
		p.down, p.downTil = false, now
		p.strike(now)
	}
}

// strike shuns a node, for longer each time, so that one that flaps is mostly left alone.
func (p *peer) strike(now time.Duration) {
	if now < p.shunnedTil {
		return
	}
	if now-p.struck > strikeMemory {
		p.strikes = 0
	}
	p.shunnedTil, p.struck = now+firstShun<<p.strikes, now
	p.strikes = min(p.strikes+1, mostStrikes)
}

// shun notes that a node was slow, or could not do what it was asked.
func (ps *peers) shun(id cluster.NodeID) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.peer(id).strike(ps.rt.Now())
}

// called notes a new call, and returns how long it may take before it is late.
func (ps *peers) called(id cluster.NodeID, work int64) time.Duration {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.peer(id).sent += work
	return max(leastHedgeDelay, time.Duration(2*ps.pace*float64(work+callWork)))
}

// returned notes the end of a call.
func (ps *peers) returned(c *call, cancelled bool) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	p, now := ps.peer(c.node), ps.rt.Now()
	p.sent -= c.work
	if c.err != nil {
		if !cancelled {
			ps.markDown(c.node, p, c.err.Error())
		}
		return
	}
	ps.hear(p, now)
	p.backlog = c.reply.Backlog
	// Time on the way, beyond the least, was spent in the network's queues or waiting to be scheduled. It
	// counts double, because writes and heartbeats wait in those queues too.
	onTheWay := max(0, now-c.sent-c.reply.Took)
	ps.transits.add(onTheWay, now)
	p.distance = min(onTheWay, p.distance+p.distance/256+time.Microsecond)
	if c.queued = c.reply.Waited; p.downTil < c.sent || p.downTil-p.downFrom < goneAfter { // an outage is no queue
		c.queued += 2 * (onTheWay - p.distance)
	}
	if c.queued > longQueue {
		ps.jammedTil = now + jamMemory
	}
	ps.hedges = min(ps.hedges+hedgesPerCall, hedgeBurst)
	// These steps balance when one call in twenty is slower than the pace.
	if float64(now-c.sent) > ps.pace*float64(c.work+callWork) {
		ps.pace *= 1.19
	} else {
		ps.pace = max(1, ps.pace/1.0092)
	}
}

// mayHedge takes one hedge from the allowance, if there is one and some node is much idler than the late one.
func (ps *peers) mayHedge(late cluster.NodeID, age time.Duration) bool {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	now := ps.rt.Now()
	if age < 6*ps.transits.usual(now) {
		return false
	}
	idler, limit := len(ps.byID) == 1, ps.peer(late).load(now)/4
	for _, p := range ps.byID {
		idler = idler || !p.down && p.load(now) <= limit
	}
	return idler && ps.takeHedge(now)
}

// mayDesert reports whether a silent node's work may move. When many nodes fall silent together,
// the likely cause is overload, so this too comes out of the allowance.
func (ps *peers) mayDesert() bool {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	troubled, now := 0, ps.rt.Now()
	for _, p := range ps.byID {
		if p.down || now < p.shunnedTil {
			troubled++
		}
	}
	return troubled <= max(2, len(ps.byID)/3) || ps.takeHedge(now)
}

func (ps *peers) takeHedge(now time.Duration) bool {
	ps.hedges, ps.hedgedAt = min(ps.hedges+hedgesPerSecond*(now-ps.hedgedAt).Seconds(), hedgeBurst), now
	if ps.hedges < 1 {
		return false
	}
	ps.hedges--
	return true
}

func (ps *peers) countDown() (n int) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for _, p := range ps.byID {
		if p.down {
			n++
		}
	}
	return n
}
