package liveness

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/base/tuning"
	"github.com/shardline/shardline/internal/model/cluster"
)

const (
	// A Distance pings so many nodes in turn, one ping in each soundingGap, and goes by the latest few of each.
	sounded, soundings = 3, 3
	soundingGap        = 150 * time.Millisecond
)

// Distance measures how long the way to other nodes is, apart from their queues: a queue varies, and a long way does not.
type Distance struct {
	peers *Table

	trip, measured atomic.Int64 // durations

	mu        locks.Mutex[Distance]
	measuring bool
	until     time.Duration
	recent    [sounded][soundings]sounding
}

type sounding struct{ at, took time.Duration }

// NewDistance returns a Distance that is zero until it is measured. The Table must have a Topology.
func NewDistance(peers *Table) *Distance { return &Distance{peers: peers} }

// RoundTrip returns the steady part of the longest round trip, or zero if none was lately measured. It takes no lock.
func (d *Distance) RoundTrip() time.Duration {
	trip := time.Duration(d.trip.Load())
	if trip == 0 || d.peers.rt.Now()-time.Duration(d.measured.Load()) > tuning.Calm {
		return 0
	}
	return trip
}

// Measure has the distance measured for the next few seconds. It does not wait.
func (d *Distance) Measure() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.until = d.peers.rt.Now() + tuning.Calm
	if !d.measuring {
		d.measuring = true
		d.peers.rt.Go(d.measure)
	}
}

func (d *Distance) measure() {
	rt := d.peers.rt
	for turn := 0; d.wanted(); turn++ {
		if nodes := d.neighbours(); len(nodes) > 0 {
			node, slot := turn%len(nodes), turn/len(nodes)%soundings
			rt.Go(func() { d.note(node, slot, d.sound(nodes[node])) })
		}
		_ = sched.Sleep(context.Background(), rt, soundingGap)
	}
}

func (d *Distance) wanted() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.measuring = d.peers.rt.Now() < d.until
	return d.measuring
}

// sound pings a node. No answer makes a sounding of zero.
func (d *Distance) sound(node cluster.NodeID) sounding {
	rt := d.peers.rt
	ctx, cancel := rt.WithTimeout(context.Background(), tuning.LongestRetry)
	defer cancel()
	sent := rt.Now()
	if _, err := d.peers.cfg.Net.Call(ctx, node, PingMethod, nil); err != nil {
		return sounding{}
	}
	return sounding{rt.Now(), rt.Now() - sent}
}

// neighbours returns the members that follow this node, so that no node gets the pings of all.
func (d *Distance) neighbours() (nodes []cluster.NodeID) {
	t := d.peers.cfg.Topology()
	if t == nil {
		return nil
	}
	self := slices.IndexFunc(t.Nodes, func(n cluster.Node) bool { return n.ID == d.peers.Self() })
	for i := 1; i < len(t.Nodes) && len(nodes) < sounded; i++ {
		if n := t.Nodes[(self+i)%len(t.Nodes)]; n.State != cluster.Removed && n.State != cluster.Dead {
			nodes = append(nodes, n.ID)
		}
	}
	return nodes
}

func (d *Distance) note(node, slot int, got sounding) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.recent[node][slot] = got
	now, longest := d.peers.rt.Now(), time.Duration(0)
	for _, latest := range d.recent {
		longest = max(longest, steady(latest, now))
	}
	d.measured.Store(int64(now))
	d.trip.Store(int64(longest))
}

// steady returns the quickest of a node's round trips, less twice their spread. One that is missing or old counts as zero.
func steady(latest [soundings]sounding, now time.Duration) time.Duration {
	var took [soundings]time.Duration
	for i, s := range latest {
		if now-s.at < 2*tuning.Calm {
			took[i] = s.took
		}
	}
	least, most := slices.Min(took[:]), slices.Max(took[:])
	return max(0, least-2*(most-least))
}
