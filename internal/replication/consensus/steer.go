package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/admission/gate"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/liveness"
	"github.com/shardline/shardline/internal/replication/raftlog"
)

const (
	// transferPause separates a hand-over that failed from the next attempt.
	transferPause = 2 * time.Second
	// wedgedPause takes its place on a node that may answer no write until one succeeds.
	wedgedPause = 300 * time.Millisecond
	// burstGap is how long a node may be without a queue of queries in the midst of a burst.
	burstGap = 500 * time.Millisecond
)

// steer takes the next step towards the wanted members and leader, or away from a node that is stuck.
func (r *replica) steer(now time.Duration, followers []follower) {
	if r.transferee != 0 {
		return
	}
	if r.host.turns.QueriesQueue() {
		r.burstUntil = now + burstGap
	}
	s := situation{self: r.host.self, members: r.members, want: r.wanted(now), followers: followers}
	heir := s.relief(r.host.writer.holdingUp(now) - r.host.peers.Pulses.Leniency())
	if heir == 0 && (r.stuck() || r.host.Stall() != nil && !r.host.DiskStuck()) {
		heir = s.fittest(r.stuck())
	}
	pause := transferPause
	if r.host.wedged.Load() {
		if pause = wedgedPause; heir == 0 {
			heir = s.withoutHalted().fittest(false)
		}
	}
	stalled := heir != 0
	if !stalled && r.host.stopping.Load() {
		heir = s.successor()
	} else if !stalled && r.takesProposals() && len(s.want) > 0 {
		if kind, node := s.change(); node != 0 {
			if kind != pb.ConfChangeAddLearnerNode || !r.givesWay(now) {
				r.proposeChange(kind, node)
			}
			return
		}
		heir = s.heir()
		if quicker := s.quickerHeir(); heir == 0 && quicker != 0 && r.host.peers.SlowDisk() {
			heir = quicker
		}
		if heir == 0 && r.host.peers.Pulses.Sluggish() {
			heir = s.fitHeir(s.want)
		}
	}
	if heir != 0 && (r.transferUntil == 0 || now > r.transferUntil+pause) {
		r.host.log.Info("handing over the lead", "group", r.group, "to", heir, "stalled", stalled, "sluggish", r.host.peers.Pulses.Sluggish())
		r.transferee, r.transferUntil = heir, now+transferLimit
		r.raft.TransferLeader(uint64(heir))
		r.host.Rouse()
	}
}

// givesWay reports whether a new member should wait for a burst of queries to pass, since its checkpoint takes this node's
// cores and halts this replica for a moment. None waits past gate.MostYield, nor if the group is short of voters.
func (r *replica) givesWay(now time.Duration) bool {
	if r.recruitBy == 0 {
		r.recruitBy = now + gate.MostYield
	}
	return now < min(r.recruitBy, r.burstUntil) && len(r.members.Voters) >= cluster.Copies && r.group != cluster.ControlGroup
}

func (r *replica) proposeChange(kind pb.ConfChangeType, node cluster.NodeID) {
	without := func(nodes []cluster.NodeID) []cluster.NodeID {
		return slices.DeleteFunc(slices.Clone(nodes), func(n cluster.NodeID) bool { return n == node })
	}
	next := raftlog.Members{Voters: without(r.members.Voters), Learners: without(r.members.Learners)}
	switch kind {
	case pb.ConfChangeAddNode:
		next.Voters = append(next.Voters, node)
	case pb.ConfChangeAddLearnerNode:
		next.Learners = append(next.Learners, node)
	}
	result, _ := next.MarshalMsg(nil)
	r.advance()
	if r.role != raft.StateLeader {
		return
	}
	if r.raft.ProposeConfChange(&pb.ConfChange{Type: kind.Enum(), NodeId: new(uint64(node)), Context: result}) == nil {
		r.host.Rouse()
		r.changing, r.recruitBy = r.store.last().Index+1, 0
		r.host.log.Info("changing members", "group", r.group, "voters", next.Voters, "learners", next.Learners)
	}
}

// acksOwnRemovalFromThree spots an acknowledgement that must not count. With it, a change to two voters
// could commit on one of them alone, and the loss of that disk would leave no voter able to lead.
func (r *replica) acksOwnRemovalFromThree(m *pb.Message) bool {
	from := cluster.NodeID(m.GetFrom())
	return m.GetType() == pb.MsgAppResp && !m.GetReject() && r.store.state.Members.IsVoter(from) &&
		slices.ContainsFunc(r.store.pending, func(next raftlog.Members) bool {
			return len(next.Voters) == 2 && !next.IsVoter(from) && m.GetIndex() >= next.Index
		})
}

// situation is all that a leader's choice of the next step depends on.
type situation struct {
	self      cluster.NodeID
	members   raftlog.Members
	want      []cluster.NodeID
	followers []follower
}

func (s situation) follower(id cluster.NodeID) (follower, bool) {
	if i := slices.IndexFunc(s.followers, func(f follower) bool { return f.id == id }); i >= 0 {
		return s.followers[i], true
	}
	return follower{}, false
}

func (s situation) withoutHalted() situation {
	s.followers = slices.DeleteFunc(slices.Clone(s.followers), func(f follower) bool { return f.halted })
	return s
}

// change returns the next membership change, or node zero. A new member is a learner until it keeps up,
// and an old one leaves only when there are more voters than wanted.
func (s situation) change() (pb.ConfChangeType, cluster.NodeID) {
	for _, node := range s.members.Learners {
		if !slices.Contains(s.want, node) {
			return pb.ConfChangeRemoveNode, node
		}
	}
	if len(s.members.Voters) > len(s.want) {
		for _, healthy := range []bool{false, true} {
			for _, f := range s.followers {
				if f.keepsUp == healthy && s.members.IsVoter(f.id) && !slices.Contains(s.want, f.id) && s.worksWithout(f.id) {
					return pb.ConfChangeRemoveNode, f.id
				}
			}
		}
	}
	for _, node := range s.want {
		f, member := s.follower(node)
		if !member && node != s.self {
			return pb.ConfChangeAddLearnerNode, node
		}
		if f.keepsUp && !f.behind && !s.members.IsVoter(node) && len(s.members.Voters) <= len(s.want) {
			return pb.ConfChangeAddNode, node
		}
	}
	return 0, 0
}

// worksWithout reports whether a majority of the other voters keeps up.
func (s situation) worksWithout(node cluster.NodeID) bool {
	healthy := 1
	for _, f := range s.followers {
		if f.id != node && f.keepsUp && s.members.IsVoter(f.id) {
			healthy++
		}
	}
	return healthy > (len(s.members.Voters)-1)/2
}

// heir returns the voter that should lead instead of this one, or zero.
func (s situation) heir() cluster.NodeID {
	if !slices.Contains(s.want, s.self) {
		return s.fitHeir(s.want)
	}
	return s.fitHeir(s.want[:1]) // only the first is preferred
}

// fitHeir returns the first of some nodes that is fit to lead, or zero. Any disk will do if this node is leaving.
func (s situation) fitHeir(nodes []cluster.NodeID) cluster.NodeID {
	leaving := !slices.Contains(s.want, s.self)
	for _, node := range nodes {
		if f, _ := s.follower(node); f.keepsUp && !f.behind && !f.halted && f.steady && (leaving || !f.slower) && s.members.IsVoter(node) {
			return node
		}
	}
	return 0
}

// quickerHeir returns a voter that is fit to lead, if a majority's disks have long been quicker than this node's.
func (s situation) quickerHeir() (heir cluster.NodeID) {
	quicker := 0
	for _, node := range s.want {
		if f, _ := s.follower(node); f.quicker && f.keepsUp && s.members.IsVoter(node) {
			quicker++
			if heir == 0 && f.steady && !f.behind && !f.halted {
				heir = node
			}
		}
	}
	if quicker <= len(s.members.Voters)/2 {
		return 0
	}
	return heir
}

// relief returns who should lead if this node's disk has stalled and a majority's disks have not.
func (s situation) relief(disk time.Duration) (heir cluster.NodeID) {
	sound, best := 0, uint64(0)
	for _, f := range s.followers {
		if !f.silent && s.members.IsVoter(f.id) && liveness.Stalled(disk, f.disk) {
			sound++
			if f.match > best && !f.behind && !f.leaving {
				heir, best = f.id, f.match
			}
		}
	}
	if sound <= len(s.members.Voters)/2 {
		return 0
	}
	return heir
}

// fittest returns who should lead in place of a stuck node, which can still vote and store entries. Another stuck node
// will do only if it is this very replica that is stuck here.
func (s situation) fittest(desperate bool) (heir cluster.NodeID) {
	var best follower
	for _, f := range s.followers {
		if !f.silent && !f.behind && !f.leaving && !f.stopping && s.members.IsVoter(f.id) && (desperate || f.disk < stuckAfter) && f.match > best.match {
			best = f
		}
	}
	return best.id
}
