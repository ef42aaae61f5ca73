package repair

import (
	"context"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/storage/state"
)

// Owed returns the nodes that have yet to be given a file which is short of copies, or to pass on its only one, sorted.
// Their audits cannot tell. A third copy is not owed where a disk is tight, nor any copy of a file that no live node has.
func (l Leader) Owed(files []state.FileInfo, tight []cluster.NodeID) (nodes []cluster.NodeID) {
	layout, lacking := l.Layout(), l.Lacking.Files(l.Runtime.Now())
	for _, f := range files {
		if f.Live && len(lacking[f.Ref.ID]) < layout.ActiveCopies(f.Ref) {
			nodes = append(nodes, owedFile(layout, f, tight)...)
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

func owedFile(l *placement.Layout, f state.FileInfo, tight []cluster.NodeID) []cluster.NodeID {
	wanted := l.Holders.Of(f.Ref.ID.Group, f.Window)
	need := min(cluster.Copies, len(wanted))
	if slices.ContainsFunc(wanted, func(n cluster.NodeID) bool { return slices.Contains(tight, n) }) {
		need = l.DurableCopies()
	}
	if l.ActiveCopies(f.Ref) >= need || len(wanted) < l.DurableCopies() {
		return nil
	}
	owed := slices.DeleteFunc(slices.Clone(wanted), func(n cluster.NodeID) bool { return slices.Contains(f.Ref.Holders, n) })
	if l.ActiveCopies(f.Ref) == 1 && slices.ContainsFunc(owed, func(n cluster.NodeID) bool { return !slices.Contains(tight, n) }) {
		owed = append(owed, f.Ref.Holders...) // the others may have become ready while it was dead
	}
	return owed
}

// Supplied returns those of some groups that owe this node no file, by a topology that is at least as new as its own.
func (a *Auditor) Supplied(ctx context.Context, groups []cluster.GroupID) []cluster.GroupID {
	reply, err := a.census.ask(ctx, groups)
	if err != nil {
		return nil
	}
	return slices.DeleteFunc(slices.Concat(reply.Involved, reply.Clear), func(g cluster.GroupID) bool { return slices.Contains(reply.Owing, g) })
}
