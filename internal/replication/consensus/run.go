package consensus

import (
	"context"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/liveness"
)

const (
	eagerFor = 10 * time.Second // after the last work
	// In a large cluster, a busy moment must not rouse all nodes for long, as their pulses would prolong it. Nor must a disk that
	// is too quick to count as stalled.
	largeEagerFor, largeSlowDisk = 2 * time.Second, 200 * time.Millisecond
	// Work is rare while it comes less often than each rareWork, give or take a workBurst.
	rareWork, workBurst = 200 * time.Millisecond, 5
	bracedFor           = 2 * time.Second // after the last such work
)

// Run drives the replicas until ctx ends or the disk fails, and then closes the log. Only a failure is an error.
func (h *Host) Run(ctx context.Context) error {
	var (
		wakeAt   = h.rt.Now()
		pulsedAt = wakeAt - liveness.IdleInterval
	)
	h.requestTrim()
	h.spawn(h.watch)
	for ctx.Err() == nil && h.ctx.Err() == nil {
		h.ticking.expect(stuckAfter)
		now := h.rt.Now()
		if h.regroup.Swap(false) {
			h.watchPeers()
		}
		disk := h.writer.lag(now)
		// Disks are judged by each other, which needs fresh word of them.
		if pulses := &h.peers.Pulses; disk > liveness.PulseInterval/2 && (!pulses.Large() || disk > largeSlowDisk+pulses.Leniency()) {
			h.Rouse()
		}
		eager, braced := now < time.Duration(h.eagerTill.Load()), now < time.Duration(h.bracedTill.Load())
		if braced {
			h.peers.Pulses.Brace(now)
		}
		verdictAt := h.peers.Pulses.Judge(now, max(now-wakeAt, 0), disk, eager)
		interval, elapsed := h.peers.Pulses.Interval(), time.Duration(0)
		if beat := pulsedAt - pulsedAt%interval + interval; now >= beat { // on a beat, with the node's other loops
			h.peers.NoteTimer(max(now-max(wakeAt, beat), 0), interval)
			pulsedAt, elapsed = now, min(now-pulsedAt, liveness.IdleInterval)
			lag := disk
			if stall := h.Stall(); stall != nil {
				lag = max(disk, now-stall.since)
			}
			h.peers.Pulses.Due(now, liveness.Pulse{
				Deaf: h.deaf.Load(), DiskNanos: int64(lag), Share: h.share.Load(), Braced: braced, Halted: h.halted.Load(),
				Stopping: h.stopping.Load(), Loan: h.loan.Load(), NoLead: h.peers.HalfCut(),
			}, func(to cluster.NodeID, m liveness.Pulse) { h.send(to, kindPulse, 0, &m) })
		}
		wakeAt = min(verdictAt, pulsedAt-pulsedAt%interval+interval, h.tickReplicas(elapsed))
		if at := time.Duration(h.workedAt.Load()) + liveness.PulseInterval; at > now && !eager {
			wakeAt = min(wakeAt, at)
		}
		_ = h.rt.Wait(ctx, h.wake, max(wakeAt-h.rt.Now(), 0))
	}
	return h.close()
}

// Rouse says that somebody is waiting for a group, so that a failed leader should be noticed quickly.
func (h *Host) Rouse() {
	now, till, span := h.rt.Now(), time.Duration(h.eagerTill.Load()), eagerFor
	if h.peers.Pulses.Large() {
		span = largeEagerFor
	}
	if till < now+span-time.Second {
		h.eagerTill.Store(int64(now + span))
		h.wake.Notify()
	}
}

// noteWork rouses a node whose proposals and reads come often. Around rare ones, quick pulses would cost many times what the
// work does. A caller whose leader does not answer asks the other replicas, and that rouses them.
func (h *Host) noteWork() {
	now := h.rt.Now()
	ahead := max(time.Duration(h.workTill.Load())-now, 0) + rareWork
	h.workTill.Store(int64(now + min(ahead, workBurst*rareWork)))
	if ahead > workBurst*rareWork {
		h.Rouse()
	} else if now > time.Duration(h.workedAt.Load())+liveness.PulseInterval { // Run looks once at how the disk takes it
		h.workedAt.Store(int64(now))
		h.wake.Notify()
	}
}

// Brace says that work is coming which may stop a healthy node for a moment, this one or any that it writes to. For the
// next seconds, this node and its peers take longer to call a node silent.
func (h *Host) Brace() {
	h.bracedTill.Store(int64(h.rt.Now() + bracedFor))
	h.Rouse()
}

// tickReplicas passes over a replica that is busy, so that pulses never wait for it.
func (h *Host) tickReplicas(elapsed time.Duration) time.Duration {
	next, now := never, h.rt.Now()
	for _, r := range h.all() {
		r.owed = max(r.owed, elapsed)
		if !r.mu.TryLock() {
			next = min(next, now+campaignStagger/5)
			continue
		}
		if !r.stopped && h.ctx.Err() == nil {
			next = min(next, r.tick(now, r.owed))
		}
		r.owed = 0
		r.mu.Unlock()
	}
	return next
}

func (h *Host) watchPeers() {
	var nodes, closeNodes []cluster.NodeID
	for _, r := range h.all() {
		v := r.view.Load()
		nodes = append(append(append(nodes, v.Voters...), v.Learners...), v.Leader)
		closeNodes = append(closeNodes, v.Leader)
		if v.Leader == 0 || v.Leader == h.self {
			closeNodes = append(append(closeNodes, v.Voters...), v.Learners...)
		}
	}
	slices.Sort(nodes)
	h.peers.Pulses.Watch(slices.DeleteFunc(slices.Compact(nodes), func(n cluster.NodeID) bool { return n == 0 || n == h.self }), closeNodes, h.rt.Now())
}

// SetShare says how many bytes of memory this node has for each state machine. Pulses carry that to its peers.
func (h *Host) SetShare(bytes int64) { h.share.Store(bytes) }

// SetLoan sets the liveness.Pulse.Loan of this node.
func (h *Host) SetLoan(percent int64) { h.loan.Store(percent) }

// Loan returns the least loan of this node and of the group's members that are not silent.
func (h *Host) Loan(group cluster.GroupID) (percent int64) {
	percent, status := h.loan.Load(), h.Status(group)
	for _, nodes := range [][]cluster.NodeID{status.Voters, status.Learners} {
		for _, node := range nodes {
			if node == h.self {
				continue
			}
			if peer := h.peers.Pulses.Of(node, h.rt.Now()); !peer.Silent {
				percent = min(percent, peer.Loan)
			}
		}
	}
	return percent
}

// Share returns the least share of this node and of the group's members that it has heard from.
func (h *Host) Share(group cluster.GroupID) int64 {
	least, status := h.share.Load(), h.Status(group)
	for _, nodes := range [][]cluster.NodeID{status.Voters, status.Learners} {
		for _, node := range nodes {
			if share := h.peers.Pulses.Of(node, h.rt.Now()).Share; share > 0 {
				least = min(least, share)
			}
		}
	}
	return least
}
