package node

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/consensus"
	"github.com/shardline/shardline/internal/replication/control"
	"github.com/shardline/shardline/internal/replication/route"
	"github.com/shardline/shardline/internal/storage/repair"
)

// ErrNotDrained is wrapped by the refusal to remove a node that still holds copies.
var ErrNotDrained = errors.New("is not drained yet")

// ChangeNode drains, undrains or removes a member.
func (n *Node) ChangeNode(ctx context.Context, change admin.NodeChange) error {
	if _, err := n.Control.ReadCut(ctx); err != nil {
		return err
	}
	t := n.Control.Topology()
	member, ok := lastNamed(t, change.Name)
	if !ok {
		return cluster.Errorf(cluster.BadRequest, "no node is named %q", change.Name)
	}
	if member.State == cluster.Removed {
		if change.Action == admin.Undrain {
			return cluster.Errorf(cluster.BadRequest, "%s was removed", change.Name)
		}
		return nil
	}
	var edit func(*cluster.Topology, cluster.NodeID) error
	switch change.Action {
	case admin.Drain:
		if err := n.checkRoomToDrain(ctx, t, member); err != nil {
			return err
		}
		edit = control.Drain
	case admin.Undrain:
		return n.Control.Decide(ctx, func(t *cluster.Topology) error { return control.Undrain(t, member.ID) })
	case admin.Remove:
		if err := n.checkDrained(ctx, t, member); err != nil {
			return err
		}
		edit = func(next *cluster.Topology, id cluster.NodeID) error {
			// Meanwhile a group may have split, or the node been undrained.
			if next.Version != t.Version+1 && next.Node(id).State != cluster.Removed {
				return fmt.Errorf("%s %w: the cluster changed during the check", member.Name, ErrNotDrained)
			}
			return control.Remove(next, id)
		}
	default:
		return cluster.Errorf(cluster.BadRequest, "action is %q, want drain, undrain or remove", change.Action)
	}
	return n.Control.Edit(ctx, func(t *cluster.Topology) error { return edit(t, member.ID) })
}

// lastNamed also finds a removed node, so that an operator can repeat a command.
func lastNamed(t *cluster.Topology, name string) (cluster.Node, bool) {
	for _, m := range slices.Backward(t.Nodes) {
		if m.Name == name {
			return m, true
		}
	}
	return cluster.Node{}, false
}

func (n *Node) checkDrained(ctx context.Context, t *cluster.Topology, member cluster.Node) error {
	if member.State == cluster.Active {
		return fmt.Errorf("%s %w: it is active", member.Name, ErrNotDrained)
	}
	if why := n.unplaced(ctx, t); why != "" && !member.VoterOnly {
		return fmt.Errorf("%s %w: %s", member.Name, ErrNotDrained, why)
	}
	if count := control.ReplicasOn(t, member.ID); count > 0 {
		return fmt.Errorf("%s %w: it has %d replicas%s", member.Name, ErrNotDrained, count, holdUp(t, n.survey(ctx, t, false), member.ID))
	}
	var (
		size int64
		full string
	)
	groups := n.survey(ctx, t, true)[1:]
	for _, g := range groups {
		// A leader with an older topology could still give the node a file.
		if g.summary == nil || g.views[g.leader].TopologyVersion < t.Version {
			return fmt.Errorf("%s %w: %s has not counted its files", member.Name, ErrNotDrained, consensus.GroupName(g.id))
		}
		if int(member.ID) < len(g.summary.BytesByNode) {
			size += g.summary.BytesByNode[member.ID]
		}
		if disks := names(t, g.summary.ShortDisks); len(disks) > 0 {
			full = ", and the disk of " + disks[0] + " is nearly full"
		}
	}
	if size > 0 {
		return fmt.Errorf("%s %w: it has %d bytes of slices%s", member.Name, ErrNotDrained, size, full)
	}
	return n.checkCopies(ctx, t, member)
}

// holdUp says what keeps one of a leaver's groups from moving, if anything does.
func holdUp(t *cluster.Topology, groups []groupSurvey, leaver cluster.NodeID) string {
	for _, g := range groups {
		if !slices.Contains(g.members, leaver) {
			continue
		}
		if g.leader < 0 {
			return ", and " + consensus.GroupName(g.id) + " has no leader"
		}
		for i, id := range t.Group(g.id).Replicas {
			if !g.views[i].CaughtUp {
				return ", and " + consensus.GroupName(g.id) + " waits for " + t.Node(id).Name + " to catch up or be given up"
			}
		}
	}
	return ""
}

// checkCopies has every group make sure that its files are really on other disks.
func (n *Node) checkCopies(ctx context.Context, t *cluster.Topology, member cluster.Node) error {
	began := n.Repair.Removals.Ask(member.ID, n.cfg.Runtime.Now())
	return sched.Each(n.cfg.Runtime, len(t.Groups), len(t.Groups), func(g int) error {
		request := &repair.ReleaseRequest{Group: cluster.GroupID(g), Node: member.ID, Within: n.cfg.Runtime.Now() - began}
		release, err := route.Call(ctx, n.Control.Router(), request.Group, repair.ReleaseMethod, request)
		switch {
		case err != nil:
			return err
		case !release.Checked:
			return fmt.Errorf("%s %w: %s", member.Name, ErrNotDrained, release.Obstacle)
		case !release.Jobless:
			return fmt.Errorf("%s %w: %s", member.Name, ErrNotDrained, repair.Working(request.Group))
		}
		return nil
	})
}
