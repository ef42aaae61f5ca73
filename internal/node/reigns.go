package node

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/consensus"
)

// A home group that has a replica gone and another restarted is stuck under the restart rule. But the cut says how far it
// was confirmed, so a replica whose log reaches that far may restart it, in a new reign. docs/internals/replication.md argues this.

const (
	// reignPatience is how long a group may be without a leader before its replicas ask why. It also separates their tries.
	reignPatience = time.Second
	// rollCallLimit is how long a member may take to answer. One that is wrongly left out costs a needless reign: see absences.
	rollCallLimit = 500 * time.Millisecond
	reignLimit    = 10 * time.Second // for the first heir: see crowning.limit
	reignWidth    = 8                // groups at once; each heir holds a copy of its state
)

// watchLeaderless restarts the stuck groups whose best log is on this node, until ctx ends.
func (n *Node) watchLeaderless(ctx context.Context) {
	rt := n.cfg.Runtime
	since, absent := map[cluster.GroupID]time.Duration{}, map[cluster.GroupID]absences{}
	for pause := reignPatience / 10; sched.Sleep(ctx, rt, pause) == nil; {
		n.mu.Lock()
		replicas := n.replicas
		n.mu.Unlock()
		var due []cluster.GroupID
		still := map[cluster.GroupID]time.Duration{}
		for _, id := range replicas {
			if id == cluster.ControlGroup {
				continue
			}
			led := n.isLed(id)
			if n.crowning.note(n.Control.Topology().Reign(id), led); led {
				delete(absent, id)
				continue
			}
			at, known := since[id]
			switch {
			case !known:
				still[id] = rt.Now()
			case rt.Now()-at >= reignPatience && n.Control.InContact():
				if due = append(due, id); absent[id] == nil {
					absent[id] = absences{}
				}
			default:
				still[id] = at
			}
		}
		n.restartStuck(ctx, due, absent)
		if since, pause = still, reignPatience/10; len(still) == 0 {
			pause = sched.Beat(rt, reignPatience/2)
		}
	}
}

// isLed reports whether this node's replica knows a leader. An heir is none until its partner has stored an entry.
func (n *Node) isLed(group cluster.GroupID) bool {
	s := n.Host.Status(group)
	return s.Leader != 0 && (s.Leader != n.cfg.Net.Self() || s.Leading || s.Stuck || len(s.Voters) != 2)
}

func (n *Node) restartStuck(ctx context.Context, groups []cluster.GroupID, absent map[cluster.GroupID]absences) {
	rt, stuck := n.cfg.Runtime, make([]consensus.Survivors, len(groups))
	_ = sched.Each(rt, len(groups), len(groups), func(i int) error {
		if survivors, complete := n.rollCall(ctx, groups[i], absent[groups[i]]); survivors.Stuck(complete) {
			stuck[i] = survivors
		}
		return nil
	})
	_ = sched.Each(rt, len(groups), reignWidth, func(i int) error {
		if heir, partner := stuck[i].Pair(); heir == n.cfg.Net.Self() && partner != 0 {
			if err := n.beginReign(ctx, groups[i], stuck[i], partner); err != nil && ctx.Err() == nil {
				n.cfg.Log.Warn("a group has no leader, and cannot be restarted from this replica", "group", groups[i], "error", err)
			}
		}
		return nil
	})
}

// absences says since when the members of a group with no leader have not answered. Each is awaited for as long as a reign
// without it would take, which is next to nothing unless the state is large. So the choice loses at most that time.
type absences map[cluster.NodeID]time.Duration

// awaits is told whether a member has answered. Its last pulse dates the first silence.
func (n *Node) awaits(absent absences, group cluster.GroupID, member cluster.NodeID, answered bool) bool {
	now := n.cfg.Runtime.Now()
	if answered {
		absent[member] = now
		return false
	}
	if _, known := absent[member]; !known {
		absent[member] = n.Control.Router().Peers().Pulses.HeardAt(member)
	}
	return absent[member] != 0 && now-absent[member] < n.Host.ReignTime(group) && !n.Control.Topology().Node(member).Gone()
}

// rollCall returns the replicas of a group that answer and have space, and whether those are all that its layout names. It returns
// none while an heir is at work or a member is awaited, or during an override, which stops groups on purpose, and may stop the control group before a reign has begun.
func (n *Node) rollCall(ctx context.Context, group cluster.GroupID, absent absences) (_ consensus.Survivors, complete bool) {
	ctx, cancel := n.cfg.Runtime.WithTimeout(ctx, rollCallLimit)
	defer cancel()
	t := n.Control.Topology()
	members := notRemoved(t, t.Group(group).Members())
	replies, answered := make([]*standingReply, len(members)), make([]bool, len(members))
	_ = sched.Each(n.cfg.Runtime, len(members), len(members), func(i int) error {
		reply, err := n.askStanding(ctx, members[i], group)
		if answered[i] = err == nil; err == nil && (reply.Overriding || reply.Running && !reply.DiskFull) {
			replies[i] = reply
		}
		return nil
	})
	survivors, waits := consensus.Survivors{}, false
	for i, reply := range replies {
		if waits = n.awaits(absent, group, members[i], answered[i]) || waits; reply == nil {
			continue
		}
		if reply.Overriding {
			return nil, false
		}
		if members[i] == n.cfg.Net.Self() {
			reply.Standing.Led = n.isLed(group)
		}
		survivors[members[i]] = reply.Standing
	}
	if waits {
		return nil, false
	}
	return survivors, !slices.Contains(replies, nil)
}

// beginReign makes this node's replica the heir, if it has all that was confirmed.
func (n *Node) beginReign(ctx context.Context, group cluster.GroupID, survivors consensus.Survivors, partner cluster.NodeID) error {
	running := ctx // it may wait for the heirs of other groups, however large they are
	ctx, cancel := n.cfg.Runtime.WithTimeout(ctx, n.crowning.limit(group, n.Control.Topology().Reign(group).Term+cluster.OverrideLeap))
	defer cancel()
	confirmed, err := n.requireConfirmed(ctx, group) // a claim would stop the replicas that do have it
	if err != nil {
		return err
	}
	last := survivors[n.cfg.Net.Self()].Last
	if err := n.Control.SuspendIfOverridden(ctx, confirmed, cluster.Position{Group: group, Index: last.Index, Term: last.Term}); err != nil {
		return err
	}
	former := n.Control.Topology().Reign(group).Term
	if !survivors.Know(former) || n.isLed(group) {
		return nil // what they said is out of date
	}
	reign := cluster.Reign{Group: group, Term: survivors.NextTerm(former), Heir: n.cfg.Net.Self()}
	if err := n.Control.Claim(ctx, reign, former, partner); err != nil {
		return err
	}
	if _, err := n.Host.Supersede(group, reign.Term); err != nil {
		return err
	}
	if _, err := n.requireConfirmed(ctx, group); err != nil { // only now can neither the cut nor the log change
		return err
	}
	_, err = n.revive(running, &revival{Ballot: ballot{group, reign.Term}, Partner: partner})
	return err
}

// requireConfirmed returns a group's index in the cut, and fails unless this node's log has every entry up to that.
func (n *Node) requireConfirmed(ctx context.Context, group cluster.GroupID) (uint64, error) {
	confirmed, err := n.Control.Confirmed(ctx, group)
	if err != nil {
		return 0, err
	}
	if !n.Host.Holds(*confirmed) {
		return 0, fmt.Errorf("entry %d was confirmed, and only a node that does not answer can have it", confirmed.Index)
	}
	return confirmed.Index, nil
}
