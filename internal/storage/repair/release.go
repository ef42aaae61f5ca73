package repair

import (
	"context"
	"fmt"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/holder"
)

// Release decides whether the group can do without a node's disk. The manifest only says where files should be, so it has
// the holders read their copies.
//
// All holders must have each file of which the node has a copy. A node that does not answer may have any file,
// so each must then have the copies that a new one needs. A file that the node lacks cannot be lost with it.
func (l *Leader) Release(ctx context.Context, req *ReleaseRequest) *Release {
	since := l.Runtime.Now() - req.Within
	var files []cluster.FileRef
	for _, f := range l.State.Files() {
		if slices.Contains(f.Ref.Holders, req.Node) {
			return &Release{Obstacle: fmt.Sprintf("slice %v has yet to move", f.Ref.ID)}
		}
		if f.Live && !f.Ref.Offloaded() {
			files = append(files, *f.Ref)
		}
	}
	need, why := l.Layout().DurableCopies(), "it does not say what it has, and may have a copy"
	if has, err := l.copiesOn(ctx, req.Node, files); err == nil {
		files = slices.DeleteFunc(files, func(f cluster.FileRef) bool { _, found := has[f.ID]; return !found })
		need, why = cluster.Copies, "it has a copy"
	}
	tallies, unread := l.Store.Confirm(ctx, holder.Ask(files, since)), 0
	for _, f := range files {
		switch has, want := tallies[f.ID], min(need, len(f.Holders)); {
		case has.Sound+has.Unread < want:
			(&Notifier{*l, append([]cluster.NodeID{req.Node}, f.Holders...)}).Notify(ctx) // their audits mend it
			return &Release{Obstacle: fmt.Sprintf("%s of slice %v, which only %d of its %d holders confirm",
				why, f.ID, has.Sound+has.Unread, len(f.Holders))}
		case has.Sound < want:
			unread++
		}
	}
	if unread > 0 {
		return &Release{Obstacle: fmt.Sprintf("the holders of %d slices are still reading their copies", unread)}
	}
	return &Release{Checked: true}
}

// Working is the obstacle of an open job.
func Working(group cluster.GroupID) string {
	return fmt.Sprintf("group %d is still making files that may lie on it, as for an import, a restore or a merge", group)
}

// copiesOn returns the files of which a node has a copy, in whatever state.
func (l *Leader) copiesOn(ctx context.Context, node cluster.NodeID, files []cluster.FileRef) (map[cluster.FileID]struct{}, error) {
	if err := l.Ping(ctx, node); err != nil {
		return nil, err
	}
	reply, err := l.Store.PresentOn(ctx, node, holder.Ask(files, holder.Ever))
	if err != nil {
		return nil, err
	}
	has := map[cluster.FileID]struct{}{}
	for _, id := range slices.Concat(reply.Sound, reply.Damaged, reply.Unread) {
		has[id] = struct{}{}
	}
	return has, nil
}
