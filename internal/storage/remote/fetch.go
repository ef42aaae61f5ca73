package remote

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
)

const (
	// One read makes at most mostTries requests, and takes at most readTimeout.
	mostTries   = 5
	readTimeout = 15 * time.Second
	// firstPause follows a failure, and doubles with each.
	firstPause = 20 * time.Millisecond
	// leastHedge keeps a store that is as quick as a disk from being asked twice for every hiccup.
	leastHedge = 10 * time.Millisecond
	// usualAnswer is the least at which the median begins, since the first answer is the quickest of several.
	usualAnswer = 40 * time.Millisecond
	// usualRate is what one request to an object store moves in a second.
	usualRate = 50 << 20
	// Each answer earns hedgeShare of a hedge, up to mostHedges. A store that is slow for all thus gets few more requests.
	hedgeShare, mostHedges = 0.1, 100
)

var errSilent = errors.New("it does not answer")

// record is how the stores have done lately.
type record struct {
	mu     locks.Mutex[record]
	median time.Duration // of an answer's time
	hedged float64       // hedges that have yet to be earned
	// A read has failed at failedAt, and no request has been answered since.
	failure  error
	failedAt time.Duration
	// So many reads are under way, and none has been answered since heardAt.
	reading int
	heardAt time.Duration
	latest  blocks // of the read that last began or ended
}

func (r *record) count(b blocks, change int, now time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.reading == 0 {
		r.heardAt = now
	}
	r.reading, r.latest = r.reading+change, b
}

func (r *record) answered(began, now time.Duration) {
	const step = 16
	took := now - began
	r.mu.Lock()
	defer r.mu.Unlock()
	r.failure, r.hedged, r.median = nil, max(0, r.hedged-hedgeShare), cmp.Or(r.median, max(took, usualAnswer))
	r.heardAt = now
	if took > r.median {
		r.median += r.median/step + 1
	} else {
		r.median -= r.median / step
	}
}

// slowAfter returns how long a request for so many bytes may take before it is made again.
func (r *record) slowAfter(bytes int) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return max(leastHedge, 2*cmp.Or(r.median, usualAnswer)) + time.Duration(bytes)*time.Second/usualRate
}

func (r *record) mayHedge() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.hedged >= mostHedges {
		return false
	}
	r.hedged++
	return true
}

// Trouble returns why a read has failed in the last minute, or says that reads hang, unless a store has answered since.
func (c *Client) Trouble() error {
	c.record.mu.Lock()
	defer c.record.mu.Unlock()
	switch r, now := &c.record, c.cfg.Runtime.Now(); {
	case r.failure != nil && now-r.failedAt < time.Minute:
		return r.failure
	case r.reading > 0 && now-r.heardAt > time.Second:
		return errSilent
	}
	return nil
}

// Check is Trouble, but first asks the store again. A node that has had nothing to read since an outage cannot know that it is over.
func (c *Client) Check(ctx context.Context) error {
	if c.Trouble() == nil {
		return nil
	}
	ctx, cancel := c.cfg.Runtime.WithTimeout(ctx, time.Second)
	defer cancel()
	c.record.mu.Lock()
	b := c.record.latest
	c.record.mu.Unlock()
	b.end = b.first + 1
	if got := c.race(ctx, b); got.err == nil {
		buffers.Put(got.frames)
	}
	return c.Trouble()
}

type answer struct {
	frames []byte
	err    error
}

// fetch returns some blocks as they lie in their object, checked.
func (c *Client) fetch(ctx context.Context, b blocks) ([]byte, error) {
	locks.CheckNoSlotHeld()
	limited, cancel := c.cfg.Runtime.WithTimeout(ctx, readTimeout)
	defer cancel()
	c.record.count(b, 1, c.cfg.Runtime.Now())
	got := c.race(limited, b)
	c.record.count(b, -1, c.cfg.Runtime.Now())
	if got.err == nil {
		return got.frames, nil
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	if IsDamage(got.err) {
		c.damage.note(b)
	} else {
		c.record.mu.Lock()
		c.record.failure, c.record.failedAt = got.err, c.cfg.Runtime.Now()
		c.record.mu.Unlock()
	}
	return nil, cluster.Errorf(cluster.Unavailable, "the offload store cannot supply %s: %v", b.name.Key, got.err)
}

// race makes a request, and another whenever the last has failed or is slow, until one brings the right bytes.
func (c *Client) race(ctx context.Context, b blocks) answer {
	rt, slow := c.cfg.Runtime, c.record.slowAfter(b.bytes())
	answers, arrived := make(chan answer, mostTries), make(chan struct{}, mostTries)
	tries, failures, last := 0, 0, answer{err: errSilent}
	for failures < mostTries {
		idle := tries == failures
		if idle || tries < mostTries && len(c.requests) > 0 && c.record.mayHedge() {
			if c.requests.Acquire(ctx, rt) != nil {
				break
			}
			if tries++; !idle {
				c.metrics.hedges.Inc()
			}
			rt.Go(func() { // a directory on a server that hangs heeds no context, so the request has a buffer of its own
				defer c.requests.Release()
				answers <- c.request(ctx, b)
				arrived <- struct{}{}
			})
		}
		if err := rt.Wait(ctx, arrived, slow); errors.Is(err, sched.ErrTimeout) {
			slow += slow / 2
			continue
		} else if err != nil {
			break
		}
		if last = <-answers; last.err == nil {
			return last
		}
		if failures++; failures == tries && failures < mostTries {
			pause := firstPause << (failures - 1)
			_ = sched.Sleep(ctx, rt, pause/2+time.Duration(rt.Rand()%uint64(pause))) // the next wait sees ctx
		}
	}
	if errors.Is(last.err, context.DeadlineExceeded) {
		last.err = errSilent
	}
	return last
}

func (c *Client) request(ctx context.Context, b blocks) answer {
	from, err := c.Store(b.name.Object.Store)
	if err != nil {
		return answer{err: err}
	}
	frames, began := buffers.Get(b.bytes())[:b.bytes()], c.cfg.Runtime.Now()
	c.metrics.reads.Inc()
	c.metrics.readBytes.Add(float64(len(frames)))
	err = from.ReadAt(ctx, b.name.Key, frames, b.first*frameBytes)
	for block := b.first; block < b.end && err == nil; block++ {
		if !b.seed(block).matches(b.frame(frames, block)) {
			err = fmt.Errorf("%w at offset %d", errWrongBytes, block*frameBytes)
		}
	}
	if err != nil {
		if !errors.Is(ctx.Err(), context.Canceled) {
			c.metrics.failures.Inc()
		}
		buffers.Put(frames)
		return answer{err: err}
	}
	c.record.answered(began, c.cfg.Runtime.Now())
	return answer{frames: frames}
}
