package repair

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
)

const presentTimeout = 5 * time.Second

// Release decides whether the group can do without a node's disk. The manifest only says where files should be, so it asks the disks.
//
// All holders must have each file of which the node has a copy. A node that does not answer may have any file,
// so each must then have the copies that a new one needs. A file that the node lacks cannot be lost with it.
func (l *Leader) Release(ctx context.Context, leaver cluster.NodeID) *Release {
	var files []cluster.FileRef
	for _, f := range l.State.Files() {
		if slices.Contains(f.Ref.Holders, leaver) {
			return &Release{fmt.Sprintf("slice %v has yet to move", f.Ref.ID)}
		}
		if f.Live {
			files = append(files, *f.Ref)
		}
	}
	need, why := l.Layout().DurableCopies(), "it does not answer, and may have a copy"
	if has, err := l.present(ctx, leaver, files); err == nil {
		files = slices.DeleteFunc(files, func(f cluster.FileRef) bool { _, found := has[f.ID]; return !found })
		need, why = cluster.Copies, "it has a copy"
	}
	sound := l.soundCopies(ctx, files)
	for _, f := range files {
		if n := sound[f.ID]; n < min(need, len(f.Holders)) {
			(&Notifier{*l, append([]cluster.NodeID{leaver}, f.Holders...)}).Notify(ctx) // their audits mend it
			return &Release{fmt.Sprintf("%s of slice %v, which only %d of its %d holders confirm", why, f.ID, n, len(f.Holders))}
		}
	}
	return &Release{}
}

// soundCopies counts the holders that confirm each file.
func (l *Leader) soundCopies(ctx context.Context, files []cluster.FileRef) map[cluster.FileID]int {
	named := map[cluster.NodeID][]cluster.FileRef{}
	for _, f := range files {
		for _, node := range f.Holders {
			named[node] = append(named[node], f)
		}
	}
	nodes := slices.Sorted(maps.Keys(named))
	answers := make([]map[cluster.FileID]bool, len(nodes))
	_ = sched.Each(l.Runtime, len(nodes), len(nodes), func(i int) error {
		answers[i], _ = l.present(ctx, nodes[i], named[nodes[i]]) // a silent holder confirms nothing
		return nil
	})
	confirmed := map[cluster.FileID]int{}
	for _, has := range answers {
		for id, sound := range has {
			if sound {
				confirmed[id]++
			}
		}
	}
	return confirmed
}

// present returns the files of which a node has a copy, and whether that is sound.
func (l *Leader) present(ctx context.Context, node cluster.NodeID, files []cluster.FileRef) (map[cluster.FileID]bool, error) {
	if err := l.Ping(ctx, node); err != nil {
		return nil, err
	}
	ctx, cancel := l.Runtime.WithTimeout(ctx, presentTimeout)
	defer cancel()
	reply, err := presentMethod.Call(ctx, l.Net, node, &presentRequest{files})
	if err != nil {
		return nil, err
	}
	has := map[cluster.FileID]bool{}
	for _, id := range reply.Damaged {
		has[id] = false
	}
	for _, id := range reply.Sound {
		has[id] = true
	}
	return has, nil
}
