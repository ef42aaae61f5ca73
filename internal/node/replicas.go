package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/consensus"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/replication/raftlog"
	"github.com/shardline/shardline/internal/storage/state"
)

// followTopology starts and removes replicas as the topology changes, until ctx ends.
func (n *Node) followTopology(ctx context.Context) error {
	for {
		t, changed := n.Control.Watch()
		if err := n.checkTopology(t); err != nil {
			return errors.Join(err, n.save(t))
		}
		n.Repair.Removals.Follow(t)
		forgotten := int(n.cfg.Net.Self()) > len(t.Nodes) // by an override; it keeps its data
		if !forgotten {
			if err := n.follow(ctx, t); err != nil {
				return err
			}
		}
		if forgotten || t.Node(n.cfg.Net.Self()).State == cluster.Removed {
			_ = sched.Sleep(ctx, n.cfg.Runtime, StopGrace)
			return ErrRemoved
		}
		if err := n.awaitChange(ctx, t, changed); err != nil {
			return err
		}
	}
}

// originPause is how often a node that waits for a child's first state looks at the parent.
const originPause = 5 * time.Millisecond

// awaitChange returns once there is a newer topology, or a replica of a newborn group can be started.
func (n *Node) awaitChange(ctx context.Context, t *cluster.Topology, changed <-chan struct{}) error {
	parent, child, splitting := t.Newborn()
	if !splitting || !slices.Contains(t.Group(child).Members(), n.cfg.Net.Self()) || n.Host.Status(child).Running || n.cfg.overrated(t) {
		return n.cfg.Runtime.Wait(ctx, changed, sched.Forever)
	}
	for n.firstState(parent, child) == nil {
		if n.Home.Origin(parent, child) != nil {
			limited, cancel := n.cfg.Runtime.WithTimeout(ctx, standingLimit)
			_, _ = n.Control.ReadCut(limited) // or the next try does
			cancel()
		}
		if err := n.cfg.Runtime.Wait(ctx, changed, originPause); !errors.Is(err, sched.ErrTimeout) {
			return err
		}
	}
	return ctx.Err() // a node that is stopping cannot start the replica, and would try for ever
}

// firstState returns a child's first state, if the parent's replica here has it and a cut has the child. Until then a
// restart of the parent may undo the split.
func (n *Node) firstState(parent, child cluster.GroupID) *state.Origin {
	cut := n.Control.KnownCut()
	if int(child) >= len(cut) || cluster.Leapt(n.Host.Status(parent).Applied, cut[parent]) {
		return nil
	}
	return n.Home.Origin(parent, child)
}

// prepareChild gives a group that is born of a split its first state, if the parent's replica here has that. It reports
// whether the replica may start. While the group is being born it must not start empty, or all its replicas might.
func (n *Node) prepareChild(t *cluster.Topology, id cluster.GroupID) (mayStart bool, _ error) {
	homes := t.Homes()
	if id == cluster.ControlGroup || int(id) < homes.First {
		return true, nil
	}
	parent := homes.ParentOf(id)
	if origin := n.firstState(parent, id); origin != nil {
		return true, n.Host.Fork(parent, id, raftlog.Position{Term: origin.Term, Index: origin.Index}, origin.Voters, origin.State)
	}
	_, newborn, splitting := t.Newborn()
	return !splitting || id != newborn, nil
}

// follow saves the topology first, so that the disk never holds a replica that its topology would delete.
func (n *Node) follow(ctx context.Context, t *cluster.Topology) error {
	if err := n.changing.Acquire(ctx, n.cfg.Runtime); err != nil {
		return err
	}
	defer n.changing.Release()
	if err := n.save(t); err != nil {
		return fmt.Errorf("save the topology: %w", err)
	}
	if err := n.cfg.checkVersion(t); err != nil {
		return err
	}
	var replicas []cluster.GroupID
	stored := n.Host.Stored()
	for _, id := range t.GroupIDs() {
		g, started := t.Group(id), slices.Contains(n.replicas, id)
		if !started && id != cluster.ControlGroup && n.cfg.overrated(t) {
			continue
		}
		if slices.Contains(g.Members(), n.cfg.Net.Self()) {
			if !started {
				mayStart, err := n.prepareChild(t, id)
				if err != nil {
					return fmt.Errorf("store the first state of %s: %w", consensus.GroupName(id), err)
				}
				if !mayStart && !slices.Contains(stored, id) {
					continue
				}
				if err := n.startReplica(id, g); err != nil {
					return fmt.Errorf("start a replica of %s: %w", consensus.GroupName(id), err)
				}
			}
			n.Host.SetMembers(id, g.Replicas, notRemoved(t, g.Leaving))
			n.Host.SetCompany(id, placement.HasCompany(t, id, n.cfg.Net.Self()))
			n.Host.Outdate(id, t.Reign(id).Term)
			replicas = append(replicas, id)
		} else if started || slices.Contains(stored, id) {
			if err := n.Host.Remove(id); err != nil {
				return fmt.Errorf("remove the replica of %s: %w", consensus.GroupName(id), err)
			}
			if started && id != cluster.ControlGroup {
				n.Home.RemoveReplica(id)
			}
		}
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.replicas, n.followed = replicas, t.Version
	return nil
}

func (n *Node) startReplica(id cluster.GroupID, g cluster.Group) error {
	peers := notRemoved(n.Control.Topology(), g.Members())
	if id == cluster.ControlGroup {
		return n.Host.Start(id, n.service.StateMachine(), peers)
	}
	return n.Host.Start(id, n.Home.AddReplica(id), peers)
}

// Stuck returns nil while all replicas and the log make progress, or else the reason.
func (n *Node) Stuck() error {
	if stall := n.Host.Stall(); stall != nil {
		return errors.New("the node is stuck: " + stall.Reason)
	}
	return nil
}

// DiffersAt returns the log index at which this node's replica of a group last differed from its leader, or zero if it agreed.
func (n *Node) DiffersAt(group cluster.GroupID) uint64 {
	if group == cluster.ControlGroup {
		return n.service.DiffersAt()
	}
	return n.Home.DiffersAt(group)
}

func (n *Node) countDiffering() (count float64) {
	for _, group := range n.Control.Topology().GroupIDs() {
		if n.DiffersAt(group) > 0 || n.Host.Status(group).Diverged != "" {
			count++
		}
	}
	return count
}

// troubles is what the cluster's status says of this node, and of its replica of a group.
func (n *Node) troubles(group cluster.GroupID) (troubles []string) {
	if stall := n.Host.Stall(); stall != nil {
		troubles = append(troubles, "is stuck: "+stall.Reason)
	}
	if n.Host.Peers().SlowDisk() {
		troubles = append(troubles, "has a slow disk: its syncs take far longer than its peers', so it hands over its leads")
	}
	if index := n.DiffersAt(group); index > 0 {
		troubles = append(troubles, fmt.Sprintf("has a replica of %s that differed from its leader at entry %d", consensus.GroupName(group), index))
	}
	if n.wasAway() || n.lags(group) {
		troubles = append(troubles, "has fallen behind, and is catching up")
	}
	if n.Store.Unchecked() > 0 {
		troubles = append(troubles, "is checking its slices")
	}
	return troubles
}

// Health returns nil while the node can serve requests, or else the reason.
func (n *Node) Health() error {
	if err := n.Stuck(); err != nil {
		return err
	}
	if !n.Control.InContact() {
		if err := n.Control.Topology().CheckRolls(); err != nil {
			return fmt.Errorf("the control group does not answer: %s", cluster.AsError(err).Message)
		}
		return errors.New("the control group does not answer")
	}
	return nil
}

// CaughtUp returns nil if each replica has all that was committed before it started, or else the reason.
func (n *Node) CaughtUp() error {
	if err := n.Health(); err != nil {
		return err
	}
	n.mu.Lock()
	replicas, followed := n.replicas, n.followed
	n.mu.Unlock()
	t := n.Control.Topology()
	if followed < t.Version || n.cfg.overrated(t) {
		return errors.New("the replicas are being started")
	}
	if parent, child, splitting := t.Newborn(); splitting && n.Home.Origin(parent, child) != nil {
		replicas = append(slices.Clip(replicas), child) // it may be about to start
	}
	for _, id := range replicas {
		if !n.Host.Status(id).CaughtUp {
			return fmt.Errorf("the replica of %s is catching up", consensus.GroupName(id))
		}
	}
	return nil
}
