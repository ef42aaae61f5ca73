package repair

import (
	"context"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/storage/state"
)

// Owed returns the nodes that must not yet be counted on, sorted. Their audits cannot tell. They have yet to be given a file
// which is short of copies, or to pass on its only one, or their domain has yet to get its share of the voters or of some file.
// A third copy is not owed where a disk is tight, nor any copy of a file that no live node has.
func (l Leader) Owed(files []state.FileInfo, voters, tight []cluster.NodeID) (nodes []cluster.NodeID) {
	layout, lacking := l.Layout(), l.Lacking.Files(l.Runtime.Now())
	var bare []cluster.NodeID
	for _, f := range files {
		if !f.Live || f.Ref.Offloaded() || len(lacking[f.Ref.ID]) >= layout.ActiveCopies(f.Ref) {
			continue
		}
		wanted := layout.Wanted(f.Ref, f.Window, f.Extent, lacking[f.Ref.ID])
		nodes = append(nodes, owedFile(layout, f.Ref, wanted, tight)...)
		if !anyOf(wanted, tight) {
			bare = append(bare, layout.Bare(f.Ref, wanted)...)
		}
	}
	nodes = append(nodes, layout.InDomainsOf(sortedSet(bare))...)
	if int(l.Group) < len(layout.Groups) && !anyOf(layout.Group(l.Group).Replicas, tight) {
		others, _ := placement.Unspread(layout.Topology, l.Group, voters)
		nodes = append(nodes, others...)
	}
	if len(voters) == 1 { // it is still a lone node, whose joiner may never come
		nodes = slices.DeleteFunc(nodes, func(n cluster.NodeID) bool { return n == voters[0] })
	}
	return sortedSet(nodes)
}

func sortedSet(nodes []cluster.NodeID) []cluster.NodeID {
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

func anyOf(nodes, among []cluster.NodeID) bool {
	return slices.ContainsFunc(nodes, func(n cluster.NodeID) bool { return slices.Contains(among, n) })
}

func owedFile(l *placement.Layout, ref *cluster.FileRef, wanted, tight []cluster.NodeID) []cluster.NodeID {
	need := min(cluster.Copies, len(wanted))
	if anyOf(wanted, tight) {
		need = l.DurableCopies()
	}
	if l.ActiveCopies(ref) >= need || len(wanted) < l.DurableCopies() {
		return nil
	}
	owed := slices.DeleteFunc(slices.Clone(wanted), func(n cluster.NodeID) bool { return slices.Contains(ref.Holders, n) })
	if l.ActiveCopies(ref) == 1 && slices.ContainsFunc(owed, func(n cluster.NodeID) bool { return !slices.Contains(tight, n) }) {
		owed = append(owed, ref.Holders...) // the others may have become ready while it was dead
	}
	return owed
}

// Supplied returns those of some groups that owe this node nothing, by a topology that is at least as new as its own.
func (a *Auditor) Supplied(ctx context.Context, groups []cluster.GroupID) []cluster.GroupID {
	reply, err := a.census.ask(ctx, groups)
	if err != nil {
		return nil
	}
	return slices.DeleteFunc(slices.Concat(reply.Involved, reply.Clear), func(g cluster.GroupID) bool { return slices.Contains(reply.Owing, g) })
}
