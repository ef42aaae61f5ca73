package gate

import (
	"context"
	"time"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/base/tuning"
)

// starvation is how long a thread of this node waits for cores that other processes have.
//
// Such a node has its queue in the kernel, which knows nothing of clients. Each of a request's many hops waits there,
// and a garbage collection waits for each thread in turn. So work that is in no hurry keeps out of that queue. A low
// priority would not do, as its threads would be set aside while others wait for their locks.
type starvation struct {
	rt    sched.Runtime
	cores int

	mu   locks.Mutex[starvation]
	mean time.Duration
	at   time.Duration // of the latest sample
}

// measure goes to the end of the kernel's queue, and returns by how much the recent waits there exceed a long turn.
// What the node's own threads use meanwhile does not count, so a node that has its cores is never starved.
func (s *starvation) measure() time.Duration {
	const memory, longest = 500 * time.Millisecond, 10 * tuning.LongTurn // one pause of the process is no queue
	began := s.rt.Now()
	used := sched.Yield(s.rt)
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.rt.Now()
	sample := max(-longest, min(now-began-used/time.Duration(s.cores), longest))
	weight := min(max(float64(now-s.at)/float64(memory), 1.0/4), 1)
	s.mean += time.Duration(weight * float64(sample-s.mean))
	s.at = now
	return max(0, s.mean-tuning.LongTurn)
}

// restFor returns the rest after some work: so many times the wait in the kernel's queue, and at most as many times the work.
func (s *starvation) restFor(times int, work time.Duration) time.Duration {
	return time.Duration(times) * min(s.measure(), work)
}

func (c *Cores) rest(ctx context.Context, d time.Duration) {
	if d > 0 {
		_ = sched.Sleep(ctx, c.rt, d) // the work will see that ctx has ended
	}
}

// Pace returns a function for one goroutine's long computation to call often, with no lock held. On a starved node it
// rests after each long turn, and with nil Cores never. It returns ctx's error.
func (c *Cores) Pace(ctx context.Context) func() error {
	if c == nil {
		return ctx.Err
	}
	since := c.rt.Now()
	return func() error {
		if c.rt.Now()-since >= tuning.LongTurn {
			c.rest(ctx, c.starvation.restFor(tuning.GiveWay, tuning.LongTurn))
			since = c.rt.Now()
		}
		return ctx.Err()
	}
}
