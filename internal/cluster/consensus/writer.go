package consensus

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/cluster/raftlog"
	"github.com/shardline/shardline/internal/cluster/sched"
)

// writer puts the updates of all groups into the log, in order. Those that arrive during one fsync
// share the next.
type writer struct {
	mu       sync.Mutex
	queue    []write
	queued   sched.Signal
	busy     bool // in a write, since began
	began    time.Duration
	took     time.Duration // by the last write
	tookTill time.Duration // when took stops saying anything about the disk
	mayTrim  bool
}

type write struct {
	update raftlog.Update
	done   func() // runs once the update and all before it are durable; never after a failure
}

func (h *Host) enqueue(update raftlog.Update, done func()) {
	w := &h.writer
	w.mu.Lock()
	defer w.mu.Unlock()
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
		w.mu.Lock()
		batch, trim := w.queue, w.mayTrim
		w.queue, w.mayTrim = nil, false
		w.mu.Unlock()
		err := h.writeBatch(batch)
		if err == nil && trim {
			err = h.trim()
		}
		if err != nil {
			h.stop(err)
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
	if len(updates) > 0 {
		began := h.rt.Now()
		// A large write is not a stall: allow it 50 MB/s.
		h.writer.begin(began + time.Duration(bytes)*20)
		if err := h.disk.Write(updates); err != nil {
			return err
		}
		now := h.rt.Now()
		h.writer.end(now)
		h.metrics.syncSeconds.Observe((now - began).Seconds())
		h.metrics.logBytes.Add(float64(bytes))
		_, last := h.disk.Segments()
		h.segment.Store(last)
	}
	for _, b := range batch {
		if b.done != nil {
			b.done()
		}
	}
	return nil
}

func (w *writer) begin(now time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.busy, w.began = true, now
}

func (w *writer) end(now time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.busy, w.took = false, max(now-w.began, 0)
	w.tookTill = now + time.Second + w.took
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

// requestTrim has the writer delete the segments that no group needs.
func (h *Host) requestTrim() {
	h.writer.mu.Lock()
	h.writer.mayTrim = true
	h.writer.mu.Unlock()
	h.enqueue(raftlog.Update{}, nil)
}

// trim runs between writes, so every written entry knows its segment.
func (h *Host) trim() error {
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
	if first, last := h.disk.Segments(); min(needed, last) <= first {
		return nil
	}
	h.writer.begin(h.rt.Now())
	defer func() { h.writer.end(h.rt.Now()) }()
	return h.disk.Trim(needed)
}

// firstSegment returns the oldest segment that the replica needs.
func (r *replica) firstSegment() uint64 {
	switch {
	case r.replacing > 0:
		return 0 // it has dropped entries that still count on the disk
	case len(r.store.entries) > 0 && r.store.entries[0].Segment > 0:
		return r.store.entries[0].Segment
	}
	return math.MaxUint64
}
