package liveness

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
)

// A leader that reaches one follower keeps its lead, but can store no file if it misses two of the holders. So a node is
// unfit while it is half cut: two nodes answer it only by way of a peer.
const (
	cutLook, largeCutLook = 2 * time.Second, 10 * time.Second
	// cutProof separates the two looks that a verdict needs, as nodes that have just started take a moment to connect.
	cutProof = 500 * time.Millisecond
	// mostMissed nodes are tried at each look.
	mostMissed = 4
)

// Reaches reports whether a node answers a ping by way of another, or directly if that is zero.
type Reaches func(via, to cluster.NodeID, within time.Duration) bool

type halfCut struct {
	reaches  atomic.Pointer[Reaches]
	nextLook atomic.Int64
	is       atomic.Bool
}

// UseRelays lets HalfCut find out.
func (t *Table) UseRelays(reaches Reaches) { t.halfCut.reaches.Store(&reaches) }

// HalfCut returns the latest verdict, and begins the next look if that is due. It does not wait.
func (t *Table) HalfCut() bool {
	c, pause := &t.halfCut, cutLook
	if t.rt.Now() < time.Duration(c.nextLook.Load()) {
		return c.is.Load()
	}
	if t.Pulses.Large() {
		pause = largeCutLook
	}
	conclude := func(is bool) {
		c.is.Store(is)
		c.nextLook.Store(int64(t.rt.Now() + pause))
	}
	missed := t.missed()
	if len(missed) < 2 || c.reaches.Load() == nil || !t.mayGiveWay() {
		conclude(false)
		return false
	}
	c.nextLook.Store(int64(never))
	t.replicas.Go(func() {
		is := t.relayedOnly(missed) && sched.Sleep(t.replicas.Ctx, t.rt, cutProof) == nil && t.relayedOnly(missed)
		if is && !c.is.Load() {
			t.giveWay("it is cut off from nodes that others reach; check the network")
		}
		conclude(is)
	})
	return c.is.Load()
}

// missed returns the members that this node does not hear.
func (t *Table) missed() []cluster.NodeID {
	nodes, topo := t.Pulses.matching(func(p *partner) bool { return p.watched && (p.unheard || p.deaf) }), t.topology()
	if t.mu.TryLock() { // no pulse waits for queries
		for _, p := range t.known {
			if p.verdict == Down {
				nodes = append(nodes, p.id)
			}
		}
		t.mu.Unlock()
	}
	slices.Sort(nodes)
	return slices.DeleteFunc(slices.Compact(nodes), func(id cluster.NodeID) bool { return topo == nil || topo.Node(id).State == cluster.Removed })
}

// relayedOnly reports whether two of some nodes answer by way of a peer, and not directly.
func (t *Table) relayedOnly(nodes []cluster.NodeID) bool {
	relays := t.Pulses.matching(func(p *partner) bool { return p.watched && !slices.Contains(nodes, p.id) })
	if len(relays) == 0 {
		return false
	}
	reaches, lot := *t.halfCut.reaches.Load(), int(t.rt.Rand()>>33)
	answers := make([][2]bool, min(len(nodes), mostMissed))
	paths := [2]cluster.NodeID{0, relays[t.rt.Rand()%uint64(len(relays))]}
	_ = sched.Each(t.rt, 2*len(answers), 2*len(answers), func(i int) error {
		answers[i/2][i%2] = reaches(paths[i%2], nodes[(lot+i/2)%len(nodes)], witnessLimit)
		return nil
	})
	return len(slices.DeleteFunc(answers, func(by [2]bool) bool { return by[0] || !by[1] })) >= 2
}
