package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/liveness"
	"github.com/shardline/shardline/internal/replication/consensus"
	"github.com/shardline/shardline/internal/replication/placement"
)

const (
	standingEvery = 500 * time.Millisecond
	// absence is how long the process must stand still to count as having been away.
	absence = 2 * time.Second
	// mostLag is how long a ready node may take to apply an acknowledged entry. It is found out within twice that.
	mostLag = 5 * time.Second
)

var errAway = errors.New("the node is catching up after an absence")

// standing is how far a node can be counted on.
type standing struct {
	mu       locks.Mutex[standing]
	arrived  bool          // it has been ready since its start
	watched  bool          // watchStanding runs
	lookedAt time.Duration // by that
	away     bool          // it was paused or cut off, and has yet to learn what it missed
	cut      cluster.Cut   // what its replicas must have applied
	control  uint64        // the same for the control group

	returns       uint64 // rises while it is away or counts as dead, as its files may then be given to others
	suppliedAfter uint64 // above returns once no group owes it or its domain a copy
}

// watchStanding notes, until ctx ends, what the replicas must have applied for the node to be ready.
func (n *Node) watchStanding(ctx context.Context) {
	rt, s := n.cfg.Runtime, &n.standing
	var (
		next       cluster.Cut
		nextAt     time.Duration
		hadContact bool
	)
	for ; ctx.Err() == nil; _ = sched.Sleep(ctx, rt, sched.Beat(rt, standingEvery)) {
		inContact, dead := n.Control.InContact(), n.countsAsDead()
		s.mu.Lock()
		s.away = s.away || s.overslept(rt.Now()) || hadContact && !inContact
		s.watched, s.lookedAt = true, rt.Now()
		away := s.away
		if away || dead {
			s.returns++
		}
		hadContact = hadContact || inContact
		if !away && rt.Now() >= nextAt {
			s.cut, next, nextAt = laterCut(s.cut, next), n.Control.KnownCut(), rt.Now()+mostLag
		}
		s.mu.Unlock()
		if away && inContact {
			n.learnWhatWasMissed(ctx)
		}
	}
}

func laterCut(a, b cluster.Cut) cluster.Cut {
	if slices.Compare(a, b) > 0 {
		return a
	}
	return b
}

// overslept needs s.mu.
func (s *standing) overslept(now time.Duration) bool { return s.watched && now-s.lookedAt > absence }

// learnWhatWasMissed ends an absence, if the control group answers.
func (n *Node) learnWhatWasMissed(ctx context.Context) {
	rt, t, limit := n.cfg.Runtime, n.Control.Topology(), absence/2
	if t.IsLarge() { // all nodes may have been away, and clients' requests come first
		limit = 4 * liveness.HeartbeatPeriod(t)
		_ = sched.Sleep(ctx, rt, time.Duration(rt.Rand()%uint64(limit)))
	}
	ctx, cancel := rt.WithTimeout(ctx, limit)
	defer cancel()
	cut, err := n.Control.ReadCut(ctx)
	if err != nil {
		return
	}
	var control uint64
	if members := n.Control.Topology().Control.Members(); slices.Contains(members, n.cfg.Net.Self()) {
		for _, view := range n.Control.Router().Survey(ctx, members, cluster.ControlGroup) {
			control = max(control, view.Commit)
		}
	}
	n.Repair.Resume()
	s := &n.standing
	s.mu.Lock()
	defer s.mu.Unlock()
	s.away, s.cut, s.control = false, cut, control
	if t.IsLarge() && !n.Host.Woken() { // those waits were no new absence
		s.lookedAt = rt.Now()
	}
}

// wasAway reports whether the node has yet to learn what it missed.
func (n *Node) wasAway() bool {
	s := &n.standing
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.away || s.overslept(n.cfg.Runtime.Now())
}

// lags reports whether this node is a voter of a group, and lacks entries that it should have by now.
func (n *Node) lags(group cluster.GroupID) bool {
	s, due := &n.standing, uint64(0)
	s.mu.Lock()
	if group == cluster.ControlGroup {
		due = s.control
	} else if int(group) < len(s.cut) {
		due = s.cut[group]
	}
	s.mu.Unlock()
	status, self := n.Host.Status(group), n.cfg.Net.Self()
	return status.Running && status.Applied < due && slices.Contains(status.Voters, self) &&
		slices.Contains(n.Control.Topology().Group(group).Replicas, self)
}

// awaited returns an error if a group has too few voters, and this node has yet to become one of them.
func (n *Node) awaited() error {
	t, self := n.Control.Topology(), n.cfg.Net.Self()
	want := min(cluster.Copies, placement.Members(t))
	for _, id := range t.GroupIDs() {
		voters := t.Group(id).Replicas
		if slices.Contains(voters, self) {
			voters = n.Host.Status(id).Voters
		}
		if len(voters) < want && !slices.Contains(voters, self) && t.Stores(self) {
			return fmt.Errorf("%s has yet to gain a replica here", consensus.GroupName(id))
		}
	}
	return nil
}

// Ready returns nil once the node has caught up, checked and restored its slices, and been given those that are short of copies,
// and its domain has its share of every group and slice, or else the reason. It then stays ready while it is healthy, keeps up, and knows of no damaged file: a replica that it gains later is
// not yet counted on.
func (n *Node) Ready() error {
	if err := n.Health(); err != nil {
		return err
	}
	if n.wasAway() {
		return errAway
	}
	if self := n.Control.Topology().Node(n.cfg.Net.Self()); self.State == cluster.Dead {
		return fmt.Errorf("the cluster counts this node as dead until it can call it at %s; if this lasts, check --advertise and the firewall", self.Addr)
	}
	if left := n.Store.Unchecked(); left > 0 {
		return fmt.Errorf("%d slices have yet to be checked", left)
	}
	if !n.Repair.Restored() {
		return errors.New("the slices are being restored" + n.Repair.Obstacle())
	}
	n.mu.Lock()
	replicas := n.replicas
	n.mu.Unlock()
	if i := slices.IndexFunc(replicas, n.lags); i >= 0 {
		return fmt.Errorf("the replica of %s is behind", consensus.GroupName(replicas[i]))
	}
	s := &n.standing
	s.mu.Lock()
	arrived := s.arrived
	s.mu.Unlock()
	if !arrived {
		if err := cmp.Or(n.CaughtUp(), n.awaited()); err != nil {
			return err
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.suppliedAfter <= s.returns {
		return errUnsupplied
	}
	s.arrived = true
	return nil
}
