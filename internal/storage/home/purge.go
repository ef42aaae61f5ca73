package home

import (
	"context"
	"time"
)

// purgeTurn is how long a group goes on to further files in one turn.
const purgeTurn = time.Second

func (r *replica) purgeDue() bool {
	c := &r.compactor
	return len(c.wasteful) > 0 && int64(r.svc.Runtime.Now()) >= max(c.notBefore.Load(), r.svc.finishAt.Load())
}

// purge rewrites files without their deleted and expired points. One delete can touch every file, and charts need
// not wait for this, so it takes the node's turns to rewrite.
func (r *replica) purge(ctx context.Context) (purged bool, _ error) {
	if !r.purgeDue() {
		return false, nil
	}
	c, began, end := &r.compactor, r.svc.Runtime.Now(), r.svc.takeRewriteTurn()
	if end == nil {
		return false, nil
	}
	defer end()
	for windows := c.wasteful; len(windows) > 0 && r.svc.Runtime.Now()-began < purgeTurn; {
		w := c.windows[windows[0]]
		merge, points := r.state.PlanCompaction(windows[0], w.quiet, int64(r.svc.Tuning.FilePoints), r.inputsUpTo(windows[0]))
		if merge == nil {
			w.wasteful, windows = false, windows[1:]
			continue
		}
		merge.Sift = true
		if err := r.merge(ctx, merge, points); err != nil {
			return purged, err
		}
		purged = true
	}
	return purged, nil
}
