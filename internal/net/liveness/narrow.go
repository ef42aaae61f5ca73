package liveness

import (
	"context"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
)

// A link with a wrong MTU carries pulses and no write. So a leader whose calls are late has its peers exchange an echo with it
// that fills the largest packet. A peer that gets none back, while its echo from another node comes promptly, takes the link
// for narrow, and the leader for silent.
const (
	// An echo has echoPatience. Another node's must then come within witnessLimit, and the first has as long again.
	echoPatience = 1250 * time.Millisecond
	witnessLimit = 400 * time.Millisecond
	// echoLimit is when an echo is sent anew. One that comes back at all, however late, clears its link.
	echoLimit = 10 * time.Second
	echoPause = 200 * time.Millisecond
	// doubtPause separates doubts of one node, which under load are nearly all in vain.
	doubtPause = time.Second
	// A policer may let an echo pass where a write does not. So one of heavyEcho bytes follows it, once in each heavyPause.
	heavyEcho, heavyPause = 64 << 10, 30 * time.Second
)

// doubts is what a node is doing about links that may be narrow.
type doubts struct {
	mu        locks.Mutex[doubts]
	next      map[cluster.NodeID]time.Duration // when each node may be doubted again
	sounding  map[cluster.NodeID]bool
	nextHeavy map[cluster.NodeID]time.Duration

	blocked  cluster.NodeID // see Table.Blocked
	nextLook time.Duration
}

// MayDoubt is for a call to a leader that is late. It reports whether that node's links are to be sounded now.
func (t *Table) MayDoubt(leader cluster.NodeID) bool {
	d, now := &t.doubts, t.rt.Now()
	d.mu.Lock()
	defer d.mu.Unlock()
	due := now >= d.next[leader]
	if due {
		d.next[leader] = now + doubtPause
	}
	return due
}

// Close returns the nodes that share a group with this one which one of the two leads, or none does.
func (ps *Pulses) Close() []cluster.NodeID {
	return ps.matching(func(p *partner) bool { return p.close })
}

// Sound tries the link to a node, unless that is under way.
func (t *Table) Sound(node cluster.NodeID) {
	mark := func(sounding bool) (was bool) {
		t.doubts.mu.Lock()
		defer t.doubts.mu.Unlock()
		was, t.doubts.sounding[node] = t.doubts.sounding[node], sounding
		return was
	}
	if !mark(true) {
		t.replicas.Go(func() {
			if t.sound(node, echoBytes); t.heavyIsDue(node) {
				t.sound(node, heavyEcho)
			}
			mark(false)
		})
	}
}

func (t *Table) heavyIsDue(node cluster.NodeID) bool {
	d, now := &t.doubts, t.rt.Now()
	d.mu.Lock()
	defer d.mu.Unlock()
	if now < d.nextHeavy[node] {
		return false
	}
	if d.nextHeavy == nil {
		d.nextHeavy = map[cluster.NodeID]time.Duration{}
	}
	d.nextHeavy[node] = now + heavyPause
	return true
}

// sound returns once an echo has come from a node, or its pulses have stopped too. A heavy one is not sent again.
func (t *Table) sound(node cluster.NodeID, bytes int) {
	ctx, stop := context.WithCancel(t.replicas.Ctx)
	defer stop()
	t.replicas.Go(func() {
		defer stop()
		for !t.echoesTo(ctx, node, bytes, echoLimit) && bytes < heavyEcho && sched.Sleep(ctx, t.rt, echoPause) == nil {
		}
	})
	missingAfter := func(d time.Duration) bool {
		if sched.Sleep(ctx, t.rt, d) != nil {
			return false
		}
		p := t.Pulses.get(node)
		return p.watched && !p.unheard
	}
	for missingAfter(t.Pulses.echoPatience()) {
		if t.witnessed(ctx, node, bytes) && missingAfter(witnessLimit) && !t.Woken() {
			t.cfg.Log.Warn("the link to a node carries only small messages; check the MTU and the bandwidth at both ends", "node", node)
			t.setNarrow(node, true)
			t.putOnTrial(node)
			for missingAfter(echoPause) {
			}
			t.setNarrow(node, false)
		}
		if bytes >= heavyEcho {
			return
		}
	}
}

// witnessed reports whether another node's echo comes promptly. If not, the fault may be this node's, or every link's.
func (t *Table) witnessed(ctx context.Context, suspect cluster.NodeID, bytes int) bool {
	witness := t.witness(suspect)
	return witness != 0 && t.echoesTo(ctx, witness, bytes, witnessLimit)
}

// witness returns any other peer that is heard, or zero.
func (t *Table) witness(suspect cluster.NodeID) cluster.NodeID {
	others := t.Pulses.matching(func(p *partner) bool { return p.watched && !p.unheard && p.id != suspect })
	if len(others) == 0 {
		return 0
	}
	return others[t.rt.Rand()%uint64(len(others))]
}

func (t *Table) setNarrow(node cluster.NodeID, narrow bool) {
	t.Pulses.setNarrow(node, narrow)
	t.replicas.Wake()
}

func (ps *Pulses) setNarrow(id cluster.NodeID, narrow bool) {
	ps.update(id, func(p *partner) { p.narrow = narrow })
}

func (ps *Pulses) update(id cluster.NodeID, change func(*partner)) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if i, found := ps.search(id); found {
		change(ps.list[i])
	}
}

// shutOutNarrow has a peer with a narrow link count as silent, if no other fails: a majority may need even that one. It needs ps.mu.
func (ps *Pulses) shutOutNarrow() {
	for _, p := range ps.list {
		p.shutOut = p.narrow && !slices.ContainsFunc(ps.list, func(o *partner) bool {
			return o != p && o.watched && (o.unheard || o.deaf || o.narrow)
		})
	}
}

func (ps *Pulses) matching(is func(*partner) bool) (ids []cluster.NodeID) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for _, p := range ps.list {
		if is(p) {
			ids = append(ids, p.id)
		}
	}
	return ids
}
