package bench

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Traffic is the way in which a fleet's points are cut into requests.
type Traffic string

// The kinds of traffic. Collectors gather many devices into large requests. With posts, each device sends its own.
const (
	Collectors Traffic = "collectors"
	Posts      Traffic = "posts"
)

// The habits of devices that post.
const (
	onTickOneIn  = 4 // so many flush when the clock reaches a whole interval; the others at any time
	tickSpread   = 50 * time.Millisecond
	repeatOneIn  = 100 // of requests, as if the answer had been lost
	flakyOneIn   = 10  // of devices, whose links hold up requests
	lateOneIn    = 10  // of a flaky device's requests
	mostLateness = 8   // intervals, by which a repeat or a late request follows its time
)

// flaky reports whether some of a device's posts are overtaken by its later ones.
func flaky(device int) bool { return device%flakyOneIn == flakyOneIn-1 }

// poster is one device that posts.
type poster struct {
	*feedWriter
	o      *FeedOptions
	random *rand.Rand
	others sync.WaitGroup // its repeats and late requests

	mu    sync.Mutex
	holes []int64 // where the requests that are not yet acknowledged begin, ascending
	next  int64   // where the one after them will begin
}

// post sends the device's points until ctx ends. The first request is due within an interval of first.
func (w *feedWriter) post(ctx context.Context, t *Target, o FeedOptions, first time.Time) {
	device := w.devices.from
	p := &poster{feedWriter: w, o: &o, random: rand.New(rand.NewPCG(uint64(device), 0)), next: o.Start}
	link := t.newUplink(device)
	defer link.close()
	defer p.others.Wait()
	if o.script != nil {
		p.markHeld(link)
		first = first.Add(p.upTo(o.script.Periods[0].Length / 2)) // no fleet is built in one interval
	}
	spread := o.Every
	if p.random.IntN(onTickOneIn) == 0 {
		spread = min(spread, tickSpread)
	}
	offset := p.upTo(spread)
	sender := &lineSender{fleet: o.Fleet, write: link.write}
	for due, every := first, o.Every; ; {
		if o.script != nil {
			every = o.script.Periods[o.script.periodAt(due)].PostEvery
		}
		due = due.Add(every - offset).Truncate(every).Add(offset)
		// Those that flush together must not also render together.
		if !sleepUntil(ctx, due.Add(-every/4-p.upTo(every/2))) {
			return
		}
		start := p.open(due.UnixNano())
		sender.render(lineRequest{w.devices, start, due.UnixNano()})
		if flaky(device) && p.random.IntN(lateOneIn) == 0 {
			p.sendLater(ctx, sender, due, func() { p.close(start) })
			continue
		}
		if sender.deliver(ctx, &o, due) {
			p.close(start)
		}
		if p.random.IntN(repeatOneIn) == 0 {
			p.sendLater(ctx, sender, due, func() {})
		}
	}
}

// markHeld tells the posts that a paused node held up from those through healthy nodes.
func (p *poster) markHeld(link *uplink) {
	var heldUntil atomic.Int64
	link.tried = func(node int, began time.Time) {
		if now := time.Now(); p.o.script.stoodStill(node, began, now) {
			heldUntil.Store(now.UnixNano())
		}
	}
	record := p.o.record
	p.o.record = func(w written) {
		w.held = w.due.UnixNano() < heldUntil.Load()
		record(w)
	}
}

func (p *poster) upTo(d time.Duration) time.Duration {
	return time.Duration(p.random.Int64N(max(1, int64(d))))
}

func (p *poster) sendLater(ctx context.Context, sender *lineSender, due time.Time, delivered func()) {
	later := lineSender{write: sender.write, text: bytes.Clone(sender.text), points: sender.points}
	due = due.Add(p.o.Every + p.upTo((mostLateness-1)*p.o.Every))
	p.others.Go(func() {
		if later.deliver(ctx, p.o, due) {
			delivered()
		}
	})
}

// open begins a request that reaches up to end, and returns its start.
func (p *poster) open(end int64) (start int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	start, p.next = p.next, end
	p.holes = append(p.holes, start)
	return start
}

func (p *poster) close(start int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.holes = slices.DeleteFunc(p.holes, func(hole int64) bool { return hole == start })
	if len(p.holes) > 0 {
		p.acked.Store(p.holes[0])
	} else {
		p.acked.Store(p.next)
	}
}
