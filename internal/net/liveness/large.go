package liveness

import "time"

// mostPings may begin within the time for which one is awaited. When all of a gateway's calls to a thousand nodes are late,
// a ping for each would double its messages.
const mostPings = 32

// Suit adapts the verdicts to the size of the cluster: see cluster.Topology.IsLarge and Spared.
func (ps *Pulses) Suit(large, spared bool) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.large, ps.spared = large, spared
}

// Large reports whether Suit was told of a large cluster.
func (ps *Pulses) Large() bool {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return ps.large
}

// mayPing counts one, unless a large cluster has had enough for now. Whoever waits for a node asks again.
func (ps *Pulses) mayPing(now, patience time.Duration) bool {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if now-ps.pingsFrom >= patience {
		ps.pings, ps.pingsFrom = 0, now
	}
	ps.pings++
	return !ps.large || ps.pings <= mostPings
}

// echoPatience is longer for a spared voter. Its echo waits at the leader behind the calls of all nodes, and pulses do not.
func (ps *Pulses) echoPatience() time.Duration {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if ps.spared {
		return 10*echoPatience + ps.leniencyLocked()
	}
	if ps.large { // messages may fill the cores of some nodes before others'
		return 3*echoPatience + ps.leniencyLocked()
	}
	return echoPatience + ps.leniencyLocked()
}
