package consensus

import (
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/liveness"
)

const (
	askInterval = 2 * liveness.PulseInterval
	// campaignStagger keeps survivors, which notice a failure together, from splitting their votes.
	campaignStagger = 25 * time.Millisecond
	campaignRetry   = 100 * time.Millisecond
	// A quiet leader sends heartbeats each quietInterval. A follower gives up on a live node after lostLimit.
	quietInterval = 3 * time.Second
	lostLimit     = 8 * time.Second
	never         = time.Duration(1<<63 - 1)
)

// election is the state of a replica that does not lead.
type election struct {
	campaignAt time.Duration
	attempts   int           // since there was a leader
	unheard    time.Duration // from the leader
	reask      atomic.Bool   // see Host.Reask
}

// tick does the replica's timed work, and returns when it next has any before the next pulse.
// elapsed is zero between pulses, and leaves out any long pause of this process.
func (r *replica) tick(now, elapsed time.Duration) time.Duration {
	next := never
	if r.inquiry != nil {
		if now >= r.askAt {
			r.ask()
		}
		next = r.askAt
		r.conclude()
	}
	if r.role == raft.StateLeader {
		r.tickLeader(now, elapsed)
	} else if !r.silent {
		next = min(next, r.tickElection(now, elapsed))
	}
	r.tickCheckpoints(now)
	r.evict()
	r.advance()
	return next
}

func (r *replica) tickElection(now, elapsed time.Duration) time.Duration {
	if r.leader != 0 {
		r.unheard += elapsed
		if r.unheard < lostLimit && !r.host.peers.Pulses.Silent(r.leader) {
			return never
		}
		r.host.log.Info("the leader is silent", "group", r.group, "leader", r.leader)
		r.forgetLeader()
	}
	if !r.members.IsVoter(r.host.self) || r.mustNotLead(r.store.last()) {
		return never
	}
	if now >= r.campaignAt {
		_ = r.raft.Campaign()
		r.advance()
		r.attempts++
		r.scheduleCampaign(campaignRetry)
	}
	return r.campaignAt
}

// forgetLeader frees this replica to vote and to campaign.
func (r *replica) forgetLeader() {
	if r.leader != 0 && r.role == raft.StateFollower {
		_ = r.raft.ForgetLeader()
		r.advance()
	}
}

// roleChanged follows a change of role, leader or term.
func (r *replica) roleChanged(wasLeader, newTerm, voted bool) {
	if wasLeader {
		r.resign()
	}
	r.unheard = 0
	switch {
	case r.role == raft.StateLeader:
		r.attempts = 0
		r.takeLead()
	case r.leader != 0:
		r.attempts = 0
	case wasLeader && !voted:
		// Most often a member has restarted, and the best candidate is still this one.
		r.campaignAt = 0
		r.host.wake.Notify()
	case newTerm:
		r.scheduleCampaign(campaignRetry) // an election is on, and its votes must reach the disks
	case r.attempts == 0:
		r.scheduleCampaign(0)
	}
}

// scheduleCampaign picks this replica's turn. After failed attempts, or on slow disks, it waits longer.
func (r *replica) scheduleCampaign(pause time.Duration) {
	h, now := r.host, r.host.rt.Now()
	rank := 0
	for _, node := range r.byPreference(r.members.Voters) {
		if node == h.self && !h.stopping.Load() {
			break
		}
		if !h.peers.Pulses.Fading(node, now) {
			rank++
		}
	}
	if pause > 0 {
		pause = pause*time.Duration(min(1+r.attempts/4, 5)) + 2*min(h.writer.lag(now), time.Second)
		pause += time.Duration(h.rt.Rand() % uint64(pause/2))
	}
	r.campaignAt = now + pause + time.Duration(rank)*campaignStagger
	h.wake.Notify()
}

// byPreference sorts nodes as SetMembers ordered them, with any others last.
func (r *replica) byPreference(nodes []cluster.NodeID) []cluster.NodeID {
	place := func(node cluster.NodeID) int {
		if i := slices.Index(r.want, node); i >= 0 {
			return i
		}
		return len(r.want)
	}
	nodes = slices.Clone(nodes)
	slices.SortStableFunc(nodes, func(a, b cluster.NodeID) int { return place(a) - place(b) })
	return nodes
}
