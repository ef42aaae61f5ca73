package consensus

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/model/cluster"
)

const (
	pulseInterval = 75 * time.Millisecond
	silenceLimit  = 260 * time.Millisecond // three pulses and some slack
	// Two nodes that both have no work pulse less often, as nobody waits for a take-over. One that gets
	// work says so at once, and allows rousingLimit for the answer. So it is for two that only follow the same leaders.
	idleInterval = 10 * pulseInterval
	idleLimit    = 3*idleInterval + pulseInterval
	rousingLimit = silenceLimit - pulseInterval
	eagerFor     = 10 * time.Second // after the last work
	// Work is rare while it comes less often than each rareWork, give or take a workBurst.
	rareWork, workBurst = 200 * time.Millisecond, 5

	maxLeniency  = 2 * time.Second
	starvedAfter = 40 * time.Millisecond // timers that are often this late mean too little CPU
	jitterMemory = 4 * time.Second
	// A node's own timers say nothing of another's pauses, and those come with a bulk load's first second.
	bracedLeniency = 300 * time.Millisecond
	bracedFor      = 2 * time.Second               // after the last such work
	bracedLife     = silenceLimit + bracedLeniency // of one pulse's word, whose sender may be the next to stop
	minProbation   = 3 * time.Second
	maxProbation   = time.Minute
)

// peers decides, once for each pair of nodes, whether the other is alive. A wrong verdict costs an
// election, never an answer.
type peers struct {
	mu         locks.Mutex[peers]
	list       []*peer       // sorted by id
	jitter     time.Duration // how late this node's own timers have been lately
	judged     time.Duration
	bracedTill time.Duration // by this node or a peer

	eager bool // this node has work

	slowSync atomic.Int64 // a time.Duration: see compareSyncs
}

type peer struct {
	id          cluster.NodeID
	watched     bool // it shares a group with this node
	close       bool // one of the two leads such a group, or none does
	urgent      bool // it is close, and this node has work
	urgentSince time.Duration
	askedTill   time.Duration // it wants pulses until then
	heard       time.Duration // when its last pulse came
	pulsed      time.Duration // when it was last sent one
	deadline    time.Duration // when it will count as unheard
	unheard     bool
	eager       bool
	deaf        bool // it does not hear this node
	halted      bool // see Host.Halted
	stopping    bool // see Host.HandOver
	narrow      bool // its link carries no large message
	shutOut     bool // for that
	trial       trial
	disk        time.Duration
	slowSync    time.Duration // see syncs.slow
	share       int64

	// A peer that failed is not handed a lead until steadyAt. Each relapse doubles its probation.
	steadyAt, probation time.Duration
}

func (p *peer) silent() bool { return p.watched && (p.unheard || p.deaf || p.shutOut) }

func (p *peer) distrust(now time.Duration) {
	if now > p.steadyAt+maxProbation {
		p.probation = 0
	}
	if now >= p.steadyAt {
		p.probation = min(max(2*p.probation, minProbation), maxProbation)
	}
	p.steadyAt = now + p.probation
}

func (ps *peers) search(id cluster.NodeID) (int, bool) {
	return slices.BinarySearchFunc(ps.list, id, func(p *peer, id cluster.NodeID) int { return cmp.Compare(p.id, id) })
}

func (ps *peers) findOrAdd(id cluster.NodeID, now time.Duration) *peer {
	i, found := ps.search(id)
	if !found {
		ps.list = slices.Insert(ps.list, i, &peer{id: id, heard: now, deadline: never, pulsed: now - idleInterval})
	}
	return ps.list[i]
}

func (ps *peers) get(id cluster.NodeID) peer {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if i, found := ps.search(id); found {
		return *ps.list[i]
	}
	return peer{}
}

// watch replaces the set of nodes that share a group with this one.
func (ps *peers) watch(ids, closeIDs []cluster.NodeID, now time.Duration) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for _, id := range ids {
		if p := ps.findOrAdd(id, now); !p.watched {
			p.heard, p.deadline = now, never
		}
	}
	for _, p := range ps.list {
		p.watched, p.close = slices.Contains(ids, p.id), slices.Contains(closeIDs, p.id)
	}
}

// hear takes a pulse, and reports whether that calls for action.
func (ps *peers) hear(from cluster.NodeID, m pulse, now time.Duration) bool {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	p := ps.findOrAdd(from, now)
	wasSilent, roused := p.silent(), m.Eager && !p.eager
	p.heard, p.deadline, p.unheard = now, now+silenceLimit, false
	if !p.urgent {
		p.deadline = now + idleLimit
	}
	p.eager, p.deaf, p.disk, p.share = m.Eager, m.Deaf, time.Duration(m.DiskNanos), m.Share
	p.halted, p.stopping, p.slowSync = m.Halted, m.Stopping, time.Duration(m.SlowSync)
	if m.Braced {
		ps.bracedTill = now + bracedLife
	}
	if m.Watching {
		p.askedTill = now + 2*idleLimit
	}
	return p.silent() != wasSilent || roused
}

// judge updates the verdicts, and returns when one may next change. late is how long this node overslept:
// time in which it could not have heard anybody, and a sign that others on the machine are slow too.
func (ps *peers) judge(now, late, ownDisk time.Duration, eager bool) (next time.Duration) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.jitter -= time.Duration(float64(ps.jitter) * min(float64(now-ps.judged)/float64(jitterMemory), 1))
	// It grows by steps, so that one pause of this process does not make it slow to notice the next failure.
	ps.jitter, ps.judged = max(ps.jitter, min(late, 2*ps.jitter+starvedAfter/2, maxLeniency/4)), now
	leniency := ps.leniencyLocked()
	grace := leniency // for silence, and not for a slow disk
	if now < ps.bracedTill {
		grace = max(grace, bracedLeniency)
	}
	ps.eager, next = eager, never
	ps.list = slices.DeleteFunc(ps.list, func(p *peer) bool { return !p.watched && now > p.askedTill })
	for _, p := range ps.list {
		p.heard = min(p.heard+late, now)
		p.deadline = p.heard + idleLimit
		p.urgentSince = min(p.urgentSince+late, now)
		if !p.urgent {
			p.urgentSince = now
		}
		p.urgent = eager && (p.close || !p.watched)
		if p.urgent {
			p.deadline = min(p.deadline, max(p.heard+silenceLimit, p.urgentSince+rousingLimit))
		}
		p.deadline += grace
		p.unheard = p.watched && (p.unheard || now >= p.deadline)
		if p.watched && !p.unheard {
			next = min(next, p.deadline)
		}
		if p.silent() || p.stopping || stalled(p.disk-leniency, ownDisk) {
			p.distrust(now)
		}
	}
	ps.shutOutNarrow()
	ps.compareSyncs()
	return next
}

func (ps *peers) brace(now time.Duration) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.bracedTill = now + bracedLife
}

// leniency is the extra time that all get while this node is short of CPU. The longest delays of a starved
// process are several times its usual ones.
func (ps *peers) leniency() time.Duration {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return ps.leniencyLocked()
}

func (ps *peers) leniencyLocked() time.Duration {
	return min(2*ps.jitter+8*max(ps.jitter-starvedAfter, 0), maxLeniency)
}

// interval returns the time between this node's ticks.
func (ps *peers) interval() time.Duration {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if ps.eager || slices.ContainsFunc(ps.list, func(p *peer) bool { return p.eager && !p.unheard }) {
		return pulseInterval
	}
	return idleInterval
}

// stalled reports whether a disk is slow in itself, and not only as busy as another.
func stalled(disk, other time.Duration) bool { return disk > 200*time.Millisecond+4*other }

// due appends the peers that should get a pulse at this tick. A node that is braced tells them all.
func (ps *peers) due(into []peer, now time.Duration, braced bool) []peer {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for _, p := range ps.list {
		if p.urgent || p.eager || braced || now-p.pulsed > idleInterval-pulseInterval {
			p.pulsed, into = now, append(into, *p)
		}
	}
	return into
}

// silent reports whether messages are lost in either direction.
func (ps *peers) silent(id cluster.NodeID) bool {
	p := ps.get(id)
	return p.silent()
}

// fading reports whether a node is silent or about to be. Two survivors never notice at the same instant.
func (ps *peers) fading(id cluster.NodeID, now time.Duration) bool {
	p := ps.get(id)
	return p.silent() || p.watched && now > p.deadline-pulseInterval
}
