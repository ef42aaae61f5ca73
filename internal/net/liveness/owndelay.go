package liveness

import (
	"context"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/base/tuning"
)

// ownDelay is how long this node's messages wait for its own cores.
//
// Where messages have filled the cores, no reply comes in time, so none can say so, and the silence looks like a partition.
// A ping to oneself tells the two apart: it crosses no link, and counts from the moment it leaves.
type ownDelay struct {
	pinging bool
	at      time.Duration // when that ping left, or else when the latest came back
	took    time.Duration // of the latest
}

// OwnDelay returns how long a call now waits for this node's own cores. That is zero unless pings to others have been late.
// While it is long, each call has it measured again.
func (t *Table) OwnDelay() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.ownDelay(t.rt.Now())
}

// ownDelay needs t.mu.
func (t *Table) ownDelay(now time.Duration) time.Duration {
	delay := t.own.took
	if t.own.pinging {
		delay = max(delay, now-t.own.at)
	} else if now-t.own.at > tuning.Calm {
		delay = 0
	}
	if delay < tuning.Jam || t.Woken() {
		return 0
	}
	t.pingSelf(now)
	return delay
}

// pingSelf starts such a ping, unless one is under way or has just been prompt. It needs t.mu.
func (t *Table) pingSelf(now time.Duration) {
	if t.own.pinging || t.own.took < tuning.Jam && now-t.own.at < tuning.Jam {
		return
	}
	t.own.pinging, t.own.at = true, now
	t.rt.Go(func() {
		// A call to oneself may be a plain function call. Waking from a sleep passes the queues of the kernel and the runtime.
		_ = sched.Sleep(context.Background(), t.rt, time.Millisecond)
		_, _ = t.cfg.Net.Call(context.Background(), t.Self(), PingMethod, nil)
		t.mu.Lock()
		defer t.mu.Unlock()
		t.own = ownDelay{at: t.rt.Now(), took: t.rt.Now() - now}
		if t.Woken() {
			t.own.took = 0
		}
	})
}
