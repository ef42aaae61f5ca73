package node

import (
	"context"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/consensus"
	"github.com/shardline/shardline/internal/replication/raftlog"
)

func (n *Node) cutAheadPath() string {
	return n.cfg.FS.PathJoin(n.cfg.path(LogDir), raftlog.CutAheadFile)
}

// recallLostEnd comes after the log has been opened, which may write the file.
func (n *Node) recallLostEnd() {
	_, err := n.cfg.FS.Stat(n.cutAheadPath())
	n.lostEnd.Store(err == nil)
}

// leastLogEnd is consensus.Config.Committed. It leaves to checkCuts a loss that was accepted, or that another node may make good.
func (n *Node) leastLogEnd(group cluster.GroupID) uint64 {
	if cut := n.Control.KnownCut(); int(group) < len(cut) && !n.lostEnd.Load() && n.onlyMember(group) {
		return cut[group]
	}
	return 0
}

// onlyMember reports whether there is no sign of another node that could have a group's entries.
func (n *Node) onlyMember(group cluster.GroupID) bool {
	self := n.cfg.Net.Self()
	other := func(m cluster.Node) bool { return m.ID != self && m.State != cluster.Removed }
	return n.rulesAlone() && slices.Equal(n.Host.Status(group).Voters, []cluster.NodeID{self}) &&
		!slices.ContainsFunc(n.Control.Topology().Nodes, other)
}

// stoppedMidLeap reports whether an earlier leapPast has stopped a group, and not revived it. Such a group never leads.
func (n *Node) stoppedMidLeap(group cluster.GroupID) bool {
	s := n.Host.Status(group)
	return s.Running && s.Superseded && !s.Unproven && n.onlyMember(group)
}

// leapPast overrides a group whose only voter is here, which moves its log past the cut.
func (n *Node) leapPast(ctx context.Context, group cluster.GroupID, cut cluster.Cut) error {
	standing, err := n.Host.Standing(group)
	if err != nil {
		return err
	}
	ctx, cancel := n.cfg.Runtime.WithTimeout(ctx, overrideLimit)
	defer cancel()
	b := ballot{group, consensus.Survivors{n.cfg.Net.Self(): standing}.NextTerm(n.Control.Topology().Reign(group).Term)}
	if _, err := n.Host.Supersede(group, b.Term); err != nil {
		return err
	}
	_, err = n.revive(ctx, &revival{Ballot: b, Cut: cut})
	return err
}

// hasApplied reports whether no replica here is behind a cut, which is nil if unknown.
func (n *Node) hasApplied(cut cluster.Cut) bool {
	for g, index := range cut {
		if n.Host.Status(cluster.GroupID(g)).Applied < index {
			return false
		}
	}
	return cut != nil
}
