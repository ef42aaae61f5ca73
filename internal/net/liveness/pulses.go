package liveness

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/model/cluster"
)

const (
	// PulseInterval is the time between the pulses of two nodes of which one has work.
	PulseInterval = 75 * time.Millisecond
	silenceLimit  = 260 * time.Millisecond // three pulses and some slack
	// IdleInterval is for two nodes that both have no work, as nobody waits for a take-over. One that gets
	// work says so at once, and allows rousingLimit for the answer. So it is for two that only follow the same leaders.
	IdleInterval = 10 * PulseInterval
	idleLimit    = 3*IdleInterval + PulseInterval
	rousingLimit = silenceLimit - PulseInterval

	maxLeniency  = 2 * time.Second
	starvedAfter = 40 * time.Millisecond // timers that are often this late mean too little CPU
	jitterMemory = 4 * time.Second
	// A node's own timers say nothing of another's pauses, and those come with a bulk load's first second.
	bracedLeniency = 300 * time.Millisecond
	bracedLife     = silenceLimit + bracedLeniency // of one pulse's word, whose sender may be the next to stop
	minProbation   = 3 * time.Second
	maxProbation   = time.Minute

	never = time.Duration(1<<63 - 1)
)

// Pulses is the part of a Table about the nodes that share a Raft group with this one. It decides, once for each pair,
// whether the other is alive. A wrong verdict costs an election, never an answer. It does no I/O, and has a lock of its own,
// so that no pulse waits for queries.
type Pulses struct {
	mu         locks.Mutex[Pulses]
	list       []*partner    // sorted by id
	jitter     time.Duration // how late this node's own timers have been lately
	judged     time.Duration
	lateness   lateness
	bracedTill time.Duration // by this node or a peer

	eager bool // this node has work
	// The cluster is large; and this node is one of its control voters, with no other work.
	large, spared bool
	pings         int // since pingsFrom
	pingsFrom     time.Duration
}

type partner struct {
	id          cluster.NodeID
	watched     bool // it shares a group with this node
	close       bool // one of the two leads such a group, or none does
	urgent      bool // it is close, and this node has work; or see brokeOff
	urgentSince time.Duration
	toldUrgent  bool          // by the last pulse that it was sent
	askedTill   time.Duration // it wants pulses until then
	heard       time.Duration // when its last pulse came
	pulsed      time.Duration // when it was last sent one
	deadline    time.Duration // when it will count as unheard
	unheard     bool
	eager       bool
	deaf        bool // it does not hear this node
	halted      bool // see Pulse
	stopping    bool // likewise
	narrow      bool // its link carries no large message
	verdicts    int  // that say so
	shutOut     bool // for that
	trial       trial
	disk, late  time.Duration
	slower      slowness // its disk, than this node's
	quicker     slowness
	share, loan int64

	// A peer that failed is not handed a lead until steadyAt. Each relapse doubles its probation.
	steadyAt, probation time.Duration
}

func (p *partner) silent() bool { return p.watched && (p.unheard || p.deaf || p.shutOut) }

// brokeOff reports whether its quick pulses have ended without a last one that says so. It may be waiting for this node,
// whose own pulses it still hears.
func (p *partner) brokeOff(now time.Duration) bool {
	return p.close && p.eager && !p.unheard && now-p.heard > 2*PulseInterval
}

func (p *partner) distrust(now time.Duration) {
	if now > p.steadyAt+maxProbation {
		p.probation = 0
	}
	if now >= p.steadyAt {
		p.probation = min(max(2*p.probation, minProbation), maxProbation)
	}
	p.steadyAt = now + p.probation
}

func (ps *Pulses) search(id cluster.NodeID) (int, bool) {
	return slices.BinarySearchFunc(ps.list, id, func(p *partner, id cluster.NodeID) int { return cmp.Compare(p.id, id) })
}

func (ps *Pulses) findOrAdd(id cluster.NodeID, now time.Duration) *partner {
	i, found := ps.search(id)
	if !found {
		ps.list = slices.Insert(ps.list, i, &partner{id: id, heard: now, deadline: never, pulsed: now - IdleInterval})
	}
	return ps.list[i]
}

func (ps *Pulses) get(id cluster.NodeID) partner {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if i, found := ps.search(id); found {
		return *ps.list[i]
	}
	return partner{}
}

// Watch replaces the set of nodes that share a group with this one.
func (ps *Pulses) Watch(ids, closeIDs []cluster.NodeID, now time.Duration) {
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

// Hear takes a pulse, and reports whether that calls for action.
func (ps *Pulses) Hear(from cluster.NodeID, m Pulse, now time.Duration) bool {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	p := ps.findOrAdd(from, now)
	wasSilent, roused := p.silent(), m.Eager && !p.eager
	p.heard, p.deadline, p.unheard = now, now+silenceLimit, false
	if !p.urgent {
		p.deadline = now + idleLimit
	}
	p.eager, p.deaf, p.disk, p.share, p.loan = m.Eager, m.Deaf, time.Duration(m.DiskNanos), m.Share, m.Loan
	p.halted, p.stopping, p.late = m.Halted, m.Stopping, time.Duration(m.LateNanos)
	if m.NoLead {
		p.distrust(now)
	}
	if m.Braced {
		ps.bracedTill = now + bracedLife
	}
	if m.Watching {
		p.askedTill = now + 2*idleLimit
	}
	return p.silent() != wasSilent || roused
}

// Judge updates the verdicts, and returns when one may next change. late is how long this node overslept:
// time in which it could not have heard anybody, and a sign that others on the machine are slow too.
func (ps *Pulses) Judge(now, late, ownDisk time.Duration, eager bool) (next time.Duration) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	passed := now - ps.judged
	ps.jitter -= time.Duration(float64(ps.jitter) * min(float64(passed)/float64(jitterMemory), 1))
	// It grows by steps, so that one pause of this process does not make it slow to notice the next failure.
	ps.jitter, ps.judged = max(ps.jitter, min(late, 2*ps.jitter+starvedAfter/2, maxLeniency/4)), now
	if ps.large && late >= maxLeniency { // thousands of replicas may be waking with this one
		ps.jitter = maxLeniency / 4
	}
	leniency := ps.leniencyLocked()
	grace := leniency // for silence, and not for a slow disk
	if now < ps.bracedTill {
		grace = max(grace, bracedLeniency)
	}
	if ps.spared { // their leader is the busiest node, and all others would have to find the next
		grace = bracedLeniency + 2*leniency
	}
	ps.eager, next = eager, never
	ps.list = slices.DeleteFunc(ps.list, func(p *partner) bool { return !p.watched && now > p.askedTill })
	for _, p := range ps.list {
		p.heard = min(p.heard+late, now)
		p.deadline = p.heard + idleLimit
		p.urgentSince = min(p.urgentSince+late, now)
		if !p.urgent {
			p.urgentSince = now
		}
		p.urgent = eager && (p.close || !p.watched) || p.brokeOff(now)
		if p.urgent {
			p.deadline = min(p.deadline, max(p.heard+silenceLimit, p.urgentSince+rousingLimit))
		}
		p.deadline += grace
		p.unheard = p.watched && (p.unheard || now >= p.deadline)
		if p.watched && !p.unheard {
			next = min(next, p.deadline)
		}
		p.compareDisks(ownDisk, leniency, passed)
		if p.silent() || p.stopping || Stalled(p.disk-leniency, ownDisk) {
			p.distrust(now)
		}
	}
	ps.shutOutNarrow()
	return next
}

// Brace lengthens all nodes' time for a while: see Pulse.
func (ps *Pulses) Brace(now time.Duration) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.bracedTill = now + bracedLife
}

// Leniency is the extra time that all get while this node is short of CPU. The longest delays of a starved
// process are several times its usual ones.
func (ps *Pulses) Leniency() time.Duration {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return ps.leniencyLocked()
}

func (ps *Pulses) leniencyLocked() time.Duration {
	return min(2*ps.jitter+8*max(ps.jitter-starvedAfter, 0), maxLeniency)
}

// Interval returns the time between this node's ticks.
func (ps *Pulses) Interval() time.Duration {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if ps.eager || slices.ContainsFunc(ps.list, func(p *partner) bool { return p.eager && !p.unheard }) {
		return PulseInterval
	}
	return IdleInterval
}

// Stalled reports whether a disk is slow in itself, and not only as busy as another.
func Stalled(disk, other time.Duration) bool { return disk > 200*time.Millisecond+4*other }

// Due calls send for each node that should get a pulse at this tick, with own and what this node thinks of that one.
// A node that is braced tells them all.
func (ps *Pulses) Due(now time.Duration, own Pulse, send func(cluster.NodeID, Pulse)) {
	ps.mu.Lock()
	own.LateNanos, own.NoLead = int64(ps.lateness.mean), own.NoLead || ps.lateness.sluggish
	ps.mu.Unlock()
	for _, p := range ps.due(nil, now, own.Braced) {
		m := own
		m.Watching, m.Eager, m.Deaf = p.watched, p.urgent, p.unheard || p.shutOut || own.Deaf
		send(p.id, m)
	}
}

func (ps *Pulses) due(into []partner, now time.Duration, braced bool) []partner {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for _, p := range ps.list {
		if p.urgent || p.toldUrgent || p.eager || braced || now-p.pulsed > IdleInterval-PulseInterval {
			p.pulsed, p.toldUrgent, into = now, p.urgent, append(into, *p)
		}
	}
	return into
}

// Partner is what a node's pulses say of it.
type Partner struct {
	Silent, Halted, Stopping bool
	Steady                   bool // it may be handed a lead
	Slower, Quicker          bool // its disk has long been, than this node's
	Disk                     time.Duration
	Share, Loan              int64
}

// Of returns no bad news of a node that sends no pulses.
func (ps *Pulses) Of(id cluster.NodeID, now time.Duration) Partner {
	p := ps.get(id)
	return Partner{
		Silent: p.silent(), Halted: p.watched && p.halted, Stopping: p.stopping, Slower: p.slower.slow, Quicker: p.quicker.slow,
		Steady: now >= p.steadyAt && !p.trial.open && !p.stopping, Disk: p.disk, Share: p.share, Loan: p.loan,
	}
}

// HeardAt returns when a node's last pulse came, or zero.
func (ps *Pulses) HeardAt(id cluster.NodeID) time.Duration { return ps.get(id).heard }

// Failing reports whether a node is silent, or is stuck, or its disk is, by the time that this node's takes.
func (ps *Pulses) Failing(id cluster.NodeID, ownDisk time.Duration) bool {
	p := ps.get(id)
	return p.silent() || p.watched && Stalled(p.disk, ownDisk)
}

// Silent reports whether messages are lost in either direction.
func (ps *Pulses) Silent(id cluster.NodeID) bool {
	p := ps.get(id)
	return p.silent()
}

// Fading reports whether a node is silent or about to be. Two survivors never notice at the same instant.
func (ps *Pulses) Fading(id cluster.NodeID, now time.Duration) bool {
	p := ps.get(id)
	return p.silent() || p.watched && now > p.deadline-PulseInterval
}
