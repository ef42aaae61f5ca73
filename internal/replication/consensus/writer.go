package consensus

import (
	"context"
	"math"
	"time"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/replication/raftlog"
)

// writer puts the updates of all groups into the log, in order. Those that arrive during one fsync
// share the next.
type writer struct {
	writing activity

	mu       locks.Mutex[writer]
	queue    []write
	queued   sched.Signal
	hold     hold
	released sched.Signal // from that
	busy     bool         // in a write, since began
	began    time.Duration
	took     time.Duration // by the last write
	tookTill time.Duration // when took stops saying anything about the disk
	mayTrim  bool

	// Since when entries have been in the queue, and in the write in progress, or never.
	queuedAt, entriesAt time.Duration
}

type write struct {
	update raftlog.Update
	done   func() // runs once the update and all before it are durable; never after a failure
}

func (h *Host) enqueue(update raftlog.Update, done func()) {
	w := &h.writer
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(update.Entries) > 0 {
		w.queuedAt = min(w.queuedAt, h.rt.Now())
		if w.hold.note(update.Group) {
			w.released.Notify()
		}
	}
	w.queue = append(w.queue, write{update, done})
	w.queued.Notify()
}

// store writes one update and waits for it.
func (h *Host) store(update raftlog.Update) error {
	done := make(chan struct{})
	h.enqueue(update, func() { close(done) })
	if h.rt.Wait(h.ctx, done, sched.Forever) != nil {
		return context.Cause(h.ctx)
	}
	return nil
}

func (h *Host) drain() {
	w := &h.writer
	for h.wait(h.ctx, w.queued) == nil && h.ctx.Err() == nil {
		h.awaitHold()
		w.mu.Lock()
		batch, trim := w.queue, w.mayTrim && !h.trimming.Load()
		w.queue, w.mayTrim = nil, w.mayTrim && !trim
		w.entriesAt, w.queuedAt = w.queuedAt, never
		w.mu.Unlock()
		if err := h.writeBatch(batch); err != nil {
			h.stop(err)
		} else if trim {
			h.trim()
		}
	}
}

func (h *Host) writeBatch(batch []write) error {
	var updates []raftlog.Update
	var bytes int64
	for _, b := range batch {
		if u := b.update; u.Reset || u.State != nil || len(u.Entries) > 0 {
			updates = append(updates, u)
		}
		for _, e := range b.update.Entries {
			bytes += int64(e.Size)
		}
	}
	tell := func() {
		for _, b := range batch {
			if b.done != nil {
				b.done()
			}
		}
	}
	if len(updates) == 0 {
		tell()
		return nil
	}
	w, began := &h.writer, h.rt.Now()
	// A large write is not a stall: allow it 50 MB/s.
	w.begin(began + time.Duration(bytes)*20)
	w.writing.expect(diskPatience + time.Duration(bytes)*timePerByte)
	defer w.rest()
	return h.disk.WriteAndTell(updates, func() {
		w.writing.rest()
		now := h.rt.Now()
		w.end(now)
		h.metrics.syncSeconds.Observe((now - began).Seconds())
		h.metrics.logBytes.Add(float64(bytes))
		h.segment.Store(h.disk.LastSegment())
		tell()
		w.begin(h.rt.Now()) // a sole voter has yet to sync its mark
		w.writing.expect(diskPatience)
	})
}

func (w *writer) begin(now time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.busy, w.began = true, now
}

func (w *writer) end(now time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.busy, w.took = false, max(now-w.began, 1) // a lag of zero means no write
	w.tookTill = now + time.Second + w.took
}

func (w *writer) rest() {
	w.writing.rest()
	w.mu.Lock()
	defer w.mu.Unlock()
	w.busy = false
}

// lag says how slow the disk is at present.
func (w *writer) lag(now time.Duration) time.Duration {
	lag := w.waiting(now)
	w.mu.Lock()
	defer w.mu.Unlock()
	if now < w.tookTill {
		return max(lag, w.took)
	}
	return lag
}

// waiting says how long the write in progress has taken.
func (w *writer) waiting(now time.Duration) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.busy {
		return 0
	}
	return max(now-w.began, 0)
}

// holdingUp says how long the write in progress has kept entries waiting. Only then are the followers writing
// too, so that their disks can be compared with this one.
func (w *writer) holdingUp(now time.Duration) time.Duration {
	waiting := w.waiting(now)
	w.mu.Lock()
	defer w.mu.Unlock()
	return min(waiting, max(now-min(w.entriesAt, w.queuedAt), 0))
}

// requestTrim has the writer delete the segments that no group needs.
func (h *Host) requestTrim() {
	h.writer.mu.Lock()
	h.writer.mayTrim = true
	h.writer.mu.Unlock()
	h.enqueue(raftlog.Update{}, nil)
}

// trim runs between writes, so every written entry knows its segment. The deleting runs beside the next
// writes, as it syncs the directory for each segment.
func (h *Host) trim() {
	needed := uint64(math.MaxUint64)
	h.mu.Lock()
	replicas := h.ordered
	for _, stored := range h.stored {
		if len(stored.Entries) > 0 {
			needed = min(needed, stored.Entries[0].Segment)
		}
	}
	h.mu.Unlock()
	for _, r := range replicas {
		r.mu.Lock()
		needed = min(needed, r.firstSegment())
		r.mu.Unlock()
	}
	needed = min(needed, h.disk.LastSegment())
	h.trimming.Store(true)
	h.spawn(func() {
		if err := h.disk.Trim(needed); err != nil {
			h.stop(err)
		}
		if h.short != nil && h.short() {
			h.disk.DropSpares()
		}
		h.trimming.Store(false)
		h.writer.queued.Notify() // another trim may have been requested
	})
}

// firstSegment returns the oldest segment that the replica needs.
func (r *replica) firstSegment() uint64 {
	if r.replacing > 0 {
		return 0 // it has dropped entries that still count on the disk
	}
	first := uint64(math.MaxUint64)
	if len(r.store.entries) > 0 && r.store.entries[0].Segment > 0 {
		first = r.store.entries[0].Segment
	}
	for _, u := range r.pinning {
		first = min(first, u.stored[0].Segment)
	}
	return first
}
