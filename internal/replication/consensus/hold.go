package consensus

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
)

// hold keeps the writer from beginning while more updates are on their way. The writer's mutex guards it.
//
// On a short tick, each leader's entries come at a moment of their own, and would take two or three syncs. A write waits for
// the last of them in any case. So the writer awaits the groups that have had entries on both ticks before.
type hold struct {
	until   time.Duration
	counted bool // it ends once none is awaited

	awaited, now, before []cluster.GroupID // the last two have had entries on this tick, and on the one before
}

func (h *hold) beginTick(until time.Duration) {
	h.awaited = slices.DeleteFunc(append(h.awaited[:0], h.now...), func(g cluster.GroupID) bool { return !slices.Contains(h.before, g) })
	h.before, h.now = h.now, h.before[:0]
	if len(h.awaited) > 0 {
		h.until, h.counted = until, true
	}
}

// note takes a group's entries, and reports whether they end the hold. Those of a cut always do, as they are of an earlier tick.
func (h *hold) note(group cluster.GroupID) (ends bool) {
	if group != cluster.ControlGroup && !slices.Contains(h.now, group) {
		h.now = append(h.now, group)
	}
	h.awaited = slices.DeleteFunc(h.awaited, func(g cluster.GroupID) bool { return g == group || group == cluster.ControlGroup })
	if ends = h.counted && len(h.awaited) == 0; ends {
		h.until, h.counted = 0, false
	}
	return ends
}

// BeginTick says that the first parts of a short tick have come, and that leaders wait so long for the rest.
func (h *Host) BeginTick(wait time.Duration) {
	h.writer.mu.Lock()
	defer h.writer.mu.Unlock()
	h.writer.hold.beginTick(h.rt.Now() + wait + gatherSpread)
}

// holdAll has no write begin until some time.
func (w *writer) holdAll(until time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.hold.until, w.hold.counted = until, false
}

// awaitHold belongs to the writer's goroutine.
func (h *Host) awaitHold() {
	w := &h.writer
	w.mu.Lock()
	left := w.hold.until - h.rt.Now()
	select {
	case <-w.released: // of an earlier hold
	default:
	}
	w.mu.Unlock()
	if left > 0 {
		_ = h.rt.Wait(h.ctx, w.released, left)
	}
}
