package repair

import (
	"context"
	"slices"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/holder"
)

const searchWidth = 16

// search asks members for copies of files.
type search struct {
	rt       sched.Runtime
	store    *holder.Store
	topology *cluster.Topology
}

// lost returns those of some files of which no member has a copy, in whatever state.
//
// Every holder must say so, and every other active node that knows the question. The holders are asked first,
// since they settle most cases.
func (s search) lost(ctx context.Context, files []cluster.FileRef) []cluster.FileRef {
	files = slices.DeleteFunc(slices.Clone(files), func(f cluster.FileRef) bool { // a holder has only just joined
		return slices.ContainsFunc(f.Holders, func(id cluster.NodeID) bool { return int(id) > len(s.topology.Nodes) })
	})
	var holders, others []cluster.Node
	for _, node := range s.topology.Nodes {
		switch {
		case node.State == cluster.Removed:
		case slices.ContainsFunc(files, func(f cluster.FileRef) bool { return slices.Contains(f.Holders, node.ID) }):
			holders = append(holders, node)
		case node.State != cluster.Dead:
			others = append(others, node)
		}
	}
	return s.absentFrom(ctx, others, s.absentFrom(ctx, holders, files))
}

func (s search) absentFrom(ctx context.Context, nodes []cluster.Node, files []cluster.FileRef) []cluster.FileRef {
	if len(files) == 0 {
		return nil
	}
	questions, answers := holder.Ask(files, holder.Ever), make([]*holder.Presence, len(nodes))
	_ = sched.Each(s.rt, len(nodes), searchWidth, func(i int) error {
		if has, err := s.store.PresentOn(ctx, nodes[i].ID, questions); err == nil {
			answers[i] = has
		}
		return nil
	})
	for i, node := range nodes {
		found := map[cluster.FileID]bool{}
		if has := answers[i]; has != nil {
			for _, id := range slices.Concat(has.Sound, has.Damaged, has.Unread) {
				found[id] = true
			}
		}
		mustAnswer := node.State == cluster.Active
		files = slices.DeleteFunc(files, func(f cluster.FileRef) bool {
			return found[f.ID] || answers[i] == nil && (mustAnswer || slices.Contains(f.Holders, node.ID))
		})
	}
	return files
}

// givenUp reports whether an override has lost all of some files: it has removed a holder of each, or has restarted
// their group from a manifest that may be out of date, and no member has any of them. No wait would bring them back, so
// the node is as restored as it can be. The status goes on showing the loss.
func (a *Auditor) givenUp(ctx context.Context, files []cluster.FileRef, inventory *Inventory) bool {
	t := a.cfg.Control.Topology()
	for _, f := range files {
		removed := slices.ContainsFunc(f.Holders, func(id cluster.NodeID) bool { return t.Node(id).State == cluster.Removed })
		if outdated := inventory.Overridden && cluster.Leapt(f.ID.Job, inventory.Applied); len(f.Holders) < 2 || !removed && !outdated {
			return false
		}
	}
	return len(search{a.cfg.Runtime, a.cfg.Store, t}.lost(ctx, files)) == len(files)
}
