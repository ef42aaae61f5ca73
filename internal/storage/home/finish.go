package home

import (
	"context"
	"math"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/storage/space"
)

// finisher rewrites the files that no merge has replaced, and that are of an old format or lack their tiers. It is
// a part of the compactor, and each rewrite is a merge of one layer, so a crash leaves either the old files or the new.
type finisher struct {
	lookAt time.Duration // when to look for such files again
	seen   uint64        // the log index at the last look
	aged   uint64        // and at the one before
	more   bool          // there may be some from before aged
}

// sliceFormat returns the newest format that every node can read.
func sliceFormat(l *placement.Layout) int {
	if l.Has(cluster.SliceFormat2) {
		return 2
	}
	return 1
}

func (r *replica) finishingDue() bool {
	f, now := &r.compactor.finisher, r.svc.Runtime.Now()
	if now >= f.lookAt {
		f.lookAt, f.aged, f.seen = now+2*r.svc.Tuning.QuietAfter, f.seen, r.state.Stats().Applied
		f.more = r.state.UnfinishedBytes() > 0
	}
	return f.more && int64(now) >= r.svc.finishAt.Load() && sliceFormat(r.svc.currentLayout()) > 1
}

// finishLayer rewrites one layer, if it is the node's turn. A node's groups rewrite one at a time, and then all rest
// for as long again, so rewriting takes about half a core of each node, and a like share of its disk.
func (r *replica) finishLayer(ctx context.Context) (finished bool, err error) {
	c, rt := &r.compactor, r.svc.Runtime
	began, turn := rt.Now(), r.svc.finishAt.Load()
	if !r.finishingDue() || int64(began) < turn || !r.svc.finishAt.CompareAndSwap(turn, math.MaxInt64) {
		return false, nil
	}
	defer func() { r.svc.finishAt.Store(int64(2*rt.Now() - began)) }()
	holders := r.svc.currentLayout().Holders
	merge, points := r.state.PlanFinish(c.finisher.aged, func(window int64) bool {
		w := c.windows[window]
		return (w == nil || w.quiet || window == c.newest) && r.svc.Space.Check(holders.Of(r.group, window), space.Tight) == nil
	})
	if c.finisher.more = merge != nil; merge == nil {
		return false, nil
	}
	merge.Sift = true
	err = r.merge(ctx, merge, points)
	return err == nil, err
}
