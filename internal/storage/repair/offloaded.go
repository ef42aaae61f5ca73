package repair

import (
	"cmp"
	"context"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/holder"
)

// offloadedCopy is when a node learnt that it need not keep a copy.
type offloadedCopy struct {
	at     time.Duration
	commit uint64
}

// dropOffloaded removes the copies of slices that lie in a store. It waits for SurplusDelay first, since queries in
// progress may not know of the objects, and as for a dead file until the log could lose its end.
func (a *Auditor) dropOffloaded(ctx context.Context, group cluster.GroupID, inventory *Inventory, before holder.Promises) (failure error) {
	now, known := a.cfg.Runtime.Now(), map[cluster.FileID]offloadedCopy{}
	fresh := offloadedCopy{now, a.cfg.Host.Status(group).Commit}
	a.mu.Lock()
	for _, id := range inventory.Offloaded {
		known[id] = cmp.Or(a.offloaded[group][id], fresh)
	}
	a.offloaded[group] = known
	a.mu.Unlock()
	for _, id := range inventory.Offloaded {
		wait := known[id].at + a.cfg.SurplusDelay - now
		a.schedule(group, max(wait, auditRetry)) // also for a copy that is being read, and so stays
		if wait > 0 || !a.cfg.Host.Secure(group, known[id].commit) {
			continue
		}
		err := a.bequeath(ctx, id, inventory.Heirs)
		if err == nil {
			err = a.cfg.Store.DropOffloaded(ctx, id, before)
		}
		failure = cmp.Or(failure, err)
	}
	return failure
}
