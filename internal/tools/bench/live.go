package bench

import (
	"context"
	"errors"
	"math"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/tools/fleet"
)

// lineSender renders and sends line protocol requests, one at a time.
type lineSender struct {
	write  func(context.Context, []byte) (client.WriteResult, error)
	fleet  *fleet.Fleet
	text   []byte
	points int
}

// lineWriters are shared, as a fleet may have tens of thousands of senders.
var lineWriters = sync.Pool{New: func() any { return new(fleet.LineWriter) }}

func newLineSender(t *Target, f *fleet.Fleet, noRetry bool) *lineSender {
	return &lineSender{fleet: f, write: func(ctx context.Context, lines []byte) (client.WriteResult, error) {
		return t.client(noRetry).Write(ctx, lines, client.WriteOptions{})
	}}
}

func (s *lineSender) render(r lineRequest) {
	lines := lineWriters.Get().(*fleet.LineWriter)
	defer lineWriters.Put(lines)
	s.text, s.points = s.text[:0], 0
	for device := r.devices.from; device < r.devices.to; device++ {
		var n int
		s.text, n = lines.Append(s.text, s.fleet, device, r.start, r.end)
		s.points += n
	}
}

func (s *lineSender) send(ctx context.Context, due time.Time) written {
	var result client.WriteResult
	var err error
	if s.points > 0 {
		result, err = s.write(ctx, s.text)
	}
	return written{attempt: attempt{due: due, done: time.Now(), err: err}, points: s.points, replays: result.Replays}
}

// Feed writes a fleet's points as they happen.
//
// Each of its writers owns some devices, and repeats a request until it is acknowledged before it sends
// the next. So at any snapshot a series is complete up to its last point, and an answer can be checked.
// Only flaky devices that post are not.
type Feed struct {
	writers []feedWriter
	stop    context.CancelFunc
	running sync.WaitGroup
}

type feedWriter struct {
	devices span
	acked   atomic.Int64 // every earlier point is stored
}

// FeedOptions says what a Feed writes.
type FeedOptions struct {
	Fleet       *fleet.Fleet
	Part        Part
	Start       int64 // the time of the first points
	Traffic     Traffic
	Every       time.Duration
	BatchPoints int
	NoRetry     bool // a collector's failed try is logged, before the feed sends it again
	// Failed, if set, is told of each request that failed.
	Failed func(error)

	record func(written)
	script *Script // if set, it says how often devices post
}

// minWriters keeps a small fleet's devices on separate connections, as real ones are.
const minWriters = 40

// StartFeed starts writing. Stop ends it.
func StartFeed(ctx context.Context, t *Target, o FeedOptions) *Feed {
	devices := o.Part.devices(o.Fleet)
	requests := math.Round(float64(devices.len()) * o.Fleet.DeviceRate() * o.Every.Seconds() / float64(o.BatchPoints))
	if o.Traffic == Posts {
		requests = float64(devices.len())
	}
	f := &Feed{writers: make([]feedWriter, min(devices.len(), max(minWriters/max(o.Part.Of, 1), int(requests), 1)))}
	ctx, f.stop = context.WithCancel(ctx)
	first := time.Unix(0, max(o.Start, time.Now().UnixNano()))
	for i := range f.writers {
		w := &f.writers[i]
		w.devices = devices.piece(i, len(f.writers))
		w.acked.Store(o.Start)
		if o.Traffic == Posts {
			f.running.Go(func() { w.post(ctx, t, o, first) })
			continue
		}
		offset := o.Every * time.Duration(i+1) / time.Duration(len(f.writers))
		f.running.Go(func() { w.run(ctx, newLineSender(t, o.Fleet, o.NoRetry), o, first.Add(offset)) })
	}
	return f
}

func (w *feedWriter) run(ctx context.Context, sender *lineSender, o FeedOptions, due time.Time) {
	for ; ctx.Err() == nil; due = due.Add(o.Every) {
		// Rendering comes before the due time, so that the wait is the cluster's alone.
		sender.render(lineRequest{w.devices, w.acked.Load(), due.UnixNano()})
		if sender.deliver(ctx, &o, due) {
			w.acked.Store(due.UnixNano())
		}
	}
}

// deliver sends the rendered request when it is due, and repeats it until it is acknowledged or ctx ends.
func (s *lineSender) deliver(ctx context.Context, o *FeedOptions, due time.Time) (acknowledged bool) {
	for retry := due; sleepUntil(ctx, retry); retry = time.Now().Add(o.Every) {
		result := s.send(ctx, due)
		if ctx.Err() != nil {
			// Cut off, but its wait so far still counts.
			result.err, result.points = nil, 0
		}
		if o.record != nil && s.points > 0 {
			o.record(result)
		}
		if result.err != nil && o.Failed != nil {
			o.Failed(result.err)
		}
		if ctx.Err() == nil && (result.err == nil || errors.Is(result.err, client.RefusedPoints)) {
			return true
		}
	}
	return false
}

// ackedUntil returns the time before which all of a device's points are acknowledged, if the Feed writes it.
func (f *Feed) ackedUntil(device int) (int64, bool) {
	i := sort.Search(len(f.writers), func(i int) bool { return device < f.writers[i].devices.to })
	if i == len(f.writers) || device < f.writers[i].devices.from {
		return 0, false
	}
	return f.writers[i].acked.Load(), true
}

// Stop ends the writers and waits for them.
func (f *Feed) Stop() {
	f.stop()
	f.running.Wait()
}
