package home

import (
	"context"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/admission/pace"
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

func (r *replica) finishingDue() bool {
	f, now := &r.compactor.finisher, r.svc.Runtime.Now()
	if now >= f.lookAt {
		f.lookAt, f.aged, f.seen = now+2*r.svc.Tuning.QuietAfter, f.seen, r.state.Stats().Applied
		f.more = r.unfinishedBytes() > 0
	}
	return f.more && r.placeForTiers() != nil && (r.svc.isIdle() || r.svc.Background.Ready(pace.Rewrite))
}

func (r *replica) unfinishedBytes() int64 { return r.state.UnfinishedBytes(r.compactor.written.Load()) }

// finishLayer starts to rewrite one layer, if it is the node's turn or there are no dashboards to spare.
func (r *replica) finishLayer(ctx context.Context) {
	c, place := &r.compactor, r.placeForTiers()
	if place == nil || !r.finishingDue() {
		return
	}
	holders := r.svc.currentLayout().Holders
	windows := r.state.UnfinishedWindows(c.finisher.aged, c.written.Load())
	ready := slices.IndexFunc(windows, func(window int64) bool {
		w := c.windows[window]
		return (w == nil || w.quiet || window == c.newest) && r.inputsUpTo(window) == 0 &&
			r.svc.Space.Check(holders.Of(r.group, window), space.Tight) == nil
	})
	if ready < 0 {
		c.finisher.more = false
		return
	}
	merge, points := r.state.PlanFinish(windows[ready], c.finisher.aged, c.written.Load())
	c.finisher.more = merge != nil
	if merge == nil {
		return
	}
	ended := func() {}
	if !r.svc.isIdle() {
		ended = r.svc.Background.Turn(pace.Rewrite)
	}
	merge.Sift = true
	if ended != nil {
		r.mergeIn(ctx, place, merge, points, ended)
	}
}
