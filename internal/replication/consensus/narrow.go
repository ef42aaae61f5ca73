package consensus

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
	echoMethod = "consensus.Echo"
	echoBytes  = 9000

	// An echo has echoPatience. Another node's must then come within witnessLimit, and the first has as long again.
	echoPatience = 1250 * time.Millisecond
	witnessLimit = 400 * time.Millisecond
	// echoLimit is when an echo is sent anew. One that comes back at all, however late, clears its link.
	echoLimit = 10 * time.Second
	echoPause = 200 * time.Millisecond
	// doubtPause separates doubts of one node, which under load are nearly all in vain.
	doubtPause = time.Second
)

// doubts is what a node is doing about links that may be narrow.
type doubts struct {
	mu       locks.Mutex[doubts]
	next     map[cluster.NodeID]time.Duration // when each node may be doubted again
	sounding map[cluster.NodeID]bool

	blocked  cluster.NodeID // see Host.Blocked
	nextLook time.Duration
}

// DoubtLink says that a call to a leader is late. It does not wait.
func (h *Host) DoubtLink(leader cluster.NodeID) {
	d, now := &h.doubts, h.rt.Now()
	d.mu.Lock()
	due := now >= d.next[leader]
	if due {
		d.next[leader] = now + doubtPause
	}
	d.mu.Unlock()
	switch {
	case !due:
	case leader != h.self:
		h.net.Send(leader, quickLane, envelope(kindDoubt, 0, 0))
	default:
		for _, node := range h.peers.matching(func(p *peer) bool { return p.close }) {
			h.net.Send(node, quickLane, envelope(kindSoundMe, 0, 0))
		}
	}
}

func serveEcho(context.Context, cluster.NodeID, []byte) ([]byte, error) {
	return make([]byte, echoBytes), nil
}

// Echoes reports whether the largest packets pass to a node and back in time.
func (h *Host) Echoes(ctx context.Context, node cluster.NodeID, within time.Duration) bool {
	ctx, cancel := h.rt.WithTimeout(ctx, within)
	defer cancel()
	_, err := h.net.Call(ctx, node, echoMethod, make([]byte, echoBytes))
	return err == nil
}

// startSounding tries the link to a node, unless that is under way.
func (h *Host) startSounding(node cluster.NodeID) {
	mark := func(sounding bool) (was bool) {
		h.doubts.mu.Lock()
		defer h.doubts.mu.Unlock()
		was, h.doubts.sounding[node] = h.doubts.sounding[node], sounding
		return was
	}
	if !mark(true) {
		h.spawn(func() {
			h.sound(node)
			mark(false)
		})
	}
}

// sound returns once an echo has come from a node, or its pulses have stopped too.
func (h *Host) sound(node cluster.NodeID) {
	ctx, stop := context.WithCancel(h.ctx)
	defer stop()
	h.spawn(func() {
		defer stop()
		for !h.Echoes(ctx, node, echoLimit) && sched.Sleep(ctx, h.rt, echoPause) == nil {
		}
	})
	missingAfter := func(d time.Duration) bool {
		if sched.Sleep(ctx, h.rt, d) != nil {
			return false
		}
		p := h.peers.get(node)
		return p.watched && !p.unheard
	}
	for missingAfter(echoPatience + h.peers.leniency()) {
		if h.witnessed(ctx, node) && missingAfter(witnessLimit) && !h.Woken() {
			h.log.Warn("the link to a node carries only small messages; check the MTU and the bandwidth at both ends", "node", node)
			h.setNarrow(node, true)
			h.putOnTrial(node)
			for missingAfter(echoPause) {
			}
			h.setNarrow(node, false)
		}
	}
}

// witnessed reports whether another node's echo comes promptly. If not, the fault may be this node's, or every link's.
func (h *Host) witnessed(ctx context.Context, suspect cluster.NodeID) bool {
	witness := h.witness(suspect)
	return witness != 0 && h.Echoes(ctx, witness, witnessLimit)
}

// witness returns any other peer that is heard, or zero.
func (h *Host) witness(suspect cluster.NodeID) cluster.NodeID {
	others := h.peers.matching(func(p *peer) bool { return p.watched && !p.unheard && p.id != suspect })
	if len(others) == 0 {
		return 0
	}
	return others[h.rt.Rand()%uint64(len(others))]
}

func (h *Host) setNarrow(node cluster.NodeID, narrow bool) {
	h.peers.setNarrow(node, narrow)
	h.wake.Notify()
}

func (ps *peers) setNarrow(id cluster.NodeID, narrow bool) {
	ps.update(id, func(p *peer) { p.narrow = narrow })
}

func (ps *peers) update(id cluster.NodeID, change func(*peer)) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if i, found := ps.search(id); found {
		change(ps.list[i])
	}
}

// shutOutNarrow has a peer with a narrow link count as silent, if no other fails: a majority may need even that one. It needs ps.mu.
func (ps *peers) shutOutNarrow() {
	for _, p := range ps.list {
		p.shutOut = p.narrow && !slices.ContainsFunc(ps.list, func(o *peer) bool {
			return o != p && o.watched && (o.unheard || o.deaf || o.narrow)
		})
	}
}

func (ps *peers) matching(is func(*peer) bool) (ids []cluster.NodeID) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for _, p := range ps.list {
		if is(p) {
			ids = append(ids, p.id)
		}
	}
	return ids
}
