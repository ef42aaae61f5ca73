package repair

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/holder"
	"github.com/shardline/shardline/internal/storage/state"
)

// confirmTimeout leaves the caller's survey the time to end.
const confirmTimeout = time.Second

// Unconfirmed returns the live files of which a holder has reported no copy, and confirms none now. A job names all holders
// once two have the file, and one whose audits stand still, as on a stalled disk, never reports that it lacks it.
func (l *Leader) Unconfirmed(ctx context.Context, files []state.FileInfo) map[cluster.FileID]bool {
	layout := l.Layout()
	unreported := l.Lacking.unreported(files, l.Runtime.Now())
	nodes := slices.DeleteFunc(slices.Sorted(maps.Keys(unreported)), func(n cluster.NodeID) bool {
		return !layout.Serves(n) // its files are short anyway
	})
	if len(nodes) == 0 {
		return nil
	}
	ctx, cancel := l.Runtime.WithTimeout(ctx, confirmTimeout)
	defer cancel()
	confirmed := make([][]cluster.FileID, len(nodes))
	_ = sched.Each(l.Runtime, len(nodes), searchWidth, func(i int) error {
		if has, err := l.Store.PresentOn(ctx, nodes[i], holder.Ask(unreported[nodes[i]], holder.Ever)); err == nil {
			confirmed[i] = slices.SortedFunc(slices.Values(slices.Concat(has.Sound, has.Unread)), cluster.CompareFileIDs)
		}
		return nil
	})
	unconfirmed := map[cluster.FileID]bool{}
	for i, node := range nodes {
		for _, ref := range unreported[node] {
			if _, has := slices.BinarySearchFunc(confirmed[i], ref.ID, cluster.CompareFileIDs); !has {
				unconfirmed[ref.ID] = true
			}
		}
	}
	return unconfirmed
}

// unreported returns the live files that each holder's last report does not have, but for those whose last copy may be on its way.
func (l *Lacking) unreported(files []state.FileInfo, now time.Duration) map[cluster.NodeID][]cluster.FileRef {
	l.mu.Lock()
	defer l.mu.Unlock()
	byNode := map[cluster.NodeID][]cluster.FileRef{}
	for _, f := range files {
		if at, isNew := l.built[f.Ref.ID.Job]; !f.Live || f.Ref.Offloaded() || isNew && now-at < lastCopyTime {
			continue
		}
		for _, node := range f.Ref.Holders {
			if _, has := slices.BinarySearchFunc(l.byNode[node].has.Sound, f.Ref.ID, cluster.CompareFileIDs); !has {
				byNode[node] = append(byNode[node], *f.Ref)
			}
		}
	}
	return byNode
}
