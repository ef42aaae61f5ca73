package write

import (
	"bytes"
	"container/list"
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/cluster"
)

const (
	// outboxSenders is how many writes an Outbox tries at once: enough to share ticks, and few beside the Door's other waiters.
	outboxSenders = 128
	// outboxPause follows a try that has failed.
	outboxPause = 500 * time.Millisecond
	// partOverhead is what a waiting part takes beyond its data.
	partOverhead = 512
	// dropsLoggedEvery is the time that one line of the log sums dropped writes for.
	dropsLoggedEvery = 10 * time.Second
)

var (
	errOutboxFull = errors.New("too many such writes are waiting")
	errStopping   = errors.New("the node is stopping")
)

// Store is one try at a write.
type Store func(ctx context.Context, from Sender, parts []batch.Part) error

// Outbox does for a sender that has left what a 503 asks of one that stays: it sends the write again until it is stored.
//
// Only its memory bounds it. When that is full the oldest write goes, so a group that stays down cannot keep the others'
// writes out. Every write that is lost is counted and logged, since nobody else can be told.
type Outbox struct {
	rt   sched.Runtime
	most int64
	log  *slog.Logger

	mu      locks.Mutex[Outbox]
	store   Store
	waiting list.List // of *letter, in the order of their next tries
	senders int
	closed  bool
	stats   OutboxStats

	unlogged int64 // dropped since the last line
	example  []any // of those
}

// OutboxStats count the writes of senders that have left.
type OutboxStats struct {
	Writes, Bytes int64 // in the Outbox now
	// A write that a delete divides counts once for each device.
	Stored, Deleted, Dropped int64
}

// letter is a write in an Outbox.
type letter struct {
	from  Sender
	parts []batch.Part
	bytes int64
}

// NewOutbox returns one that holds so many bytes. Use must come before Add.
func NewOutbox(rt sched.Runtime, bytes int64, log *slog.Logger) *Outbox {
	return &Outbox{rt: rt, most: bytes, log: log}
}

// Use sets the way of all later tries. An Outbox outlives a node that its process opens again.
func (o *Outbox) Use(store Store) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.store = store
}

// Stats returns the counts.
func (o *Outbox) Stats() OutboxStats {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.stats
}

// Add takes a copy of a write whose sender has left, and of which any part may be stored already.
func (o *Outbox) Add(from Sender, parts []batch.Part) {
	// It keeps its time of arrival, by which leaders judge it against deletes, and nothing that holds on to its request.
	l := &letter{from: Sender{Client: from.Client, Arrived: from.Arrived, Patient: true, Left: func() bool { return true }}}
	for _, part := range parts {
		part.Data = bytes.Clone(part.Data)
		l.parts, l.bytes = append(l.parts, part), l.bytes+int64(len(part.Data))+partOverhead
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.closed {
		o.drop(from.Client, errStopping)
		return
	}
	if l.bytes > o.most {
		o.drop(from.Client, errors.New("it is too large to keep"))
		return
	}
	o.waiting.PushBack(l)
	o.stats.Writes, o.stats.Bytes = o.stats.Writes+1, o.stats.Bytes+l.bytes
	for o.stats.Bytes > o.most {
		o.drop(o.forget(o.next()).from.Client, errOutboxFull)
	}
	if o.senders < outboxSenders {
		o.senders++
		o.rt.Go(o.send)
	}
}

// next takes the first waiting letter, if there is one. It needs o.mu.
func (o *Outbox) next() *letter {
	if o.waiting.Len() == 0 {
		return nil
	}
	return o.waiting.Remove(o.waiting.Front()).(*letter)
}

// forget gives back a letter's memory. It needs o.mu.
func (o *Outbox) forget(l *letter) *letter {
	o.stats.Writes, o.stats.Bytes = o.stats.Writes-1, o.stats.Bytes-l.bytes
	return l
}

// send tries letters until none waits.
func (o *Outbox) send() {
	for l, store := o.take(); l != nil; l, store = o.take() {
		err := store(context.Background(), l.from, l.parts)
		var devices [][]batch.Part
		if IsOvertaken(err) { // that spoils only the writes of the devices that the delete names
			devices = byDevice(l.parts)
		}
		again := o.settle(l, err, len(devices) > 1)
		if len(devices) > 1 {
			for _, parts := range devices {
				o.Add(l.from, parts)
			}
		} else if again {
			_ = sched.Sleep(context.Background(), o.rt, outboxPause)
		}
	}
}

// take returns the next letter, or nil to a sender that must end.
func (o *Outbox) take() (*letter, Store) {
	o.mu.Lock()
	defer o.mu.Unlock()
	l := o.next()
	if l == nil {
		o.senders--
	}
	return l, o.store
}

// settle notes the outcome of a try, and reports whether the letter waits for another.
func (o *Outbox) settle(l *letter, err error, divided bool) (again bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	switch {
	case o.closed: // it has been counted
		return false
	case divided:
	case err == nil:
		o.stats.Stored++
	case IsOvertaken(err):
		o.stats.Deleted++
		o.report(l.from.Client, err)
	case cluster.Is(err, cluster.BadRequest):
		o.drop(l.from.Client, err)
	default:
		o.waiting.PushBack(l)
		return true
	}
	o.forget(l)
	return false
}

// Drop counts a write whose sender has left, and that could not be added.
func (o *Outbox) Drop(client string, why error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.drop(client, why)
}

func (o *Outbox) drop(client string, why error) {
	o.stats.Dropped++
	o.report(client, why)
}

// report logs the first loss at once, and the later ones in sums. It needs o.mu.
func (o *Outbox) report(client string, why error) {
	first := o.example == nil
	o.unlogged, o.example = o.unlogged+1, []any{"client", client, "reason", why}
	if first {
		o.flushLog()
		o.rt.Go(func() {
			for more := true; more; {
				_ = sched.Sleep(context.Background(), o.rt, dropsLoggedEvery)
				o.mu.Lock()
				if more = o.flushLog(); !more {
					o.example = nil
				}
				o.mu.Unlock()
			}
		})
	}
}

// flushLog reports whether there was anything to log. It needs o.mu.
func (o *Outbox) flushLog() bool {
	count := o.unlogged
	if o.unlogged = 0; count > 0 {
		o.log.Warn("dropped writes whose senders had left", append([]any{"count", count}, o.example...)...)
	}
	return count > 0
}

// Close goes on storing until ctx ends, and then drops what is left.
func (o *Outbox) Close(ctx context.Context) {
	for o.Stats().Writes > 0 && sched.Sleep(ctx, o.rt, 10*time.Millisecond) == nil {
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if left := o.stats.Writes; left > 0 {
		o.stats.Dropped, o.unlogged, o.example = o.stats.Dropped+left, o.unlogged+left, []any{"reason", errStopping}
	}
	o.closed, o.stats.Writes, o.stats.Bytes = true, 0, 0
	o.waiting.Init()
	o.flushLog()
}
