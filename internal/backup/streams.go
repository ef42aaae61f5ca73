package backup

import (
	"context"
	"math"
	"time"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
)

const (
	mostStreams = 16
	// briskRate is the bytes a second that one stream should keep. Its tuning.StreamBytes then queue for some 30 ms.
	briskRate = 8 << 20
	// perFile allows for the round trips and the sync that a file of any size needs.
	perFile = 150 * time.Millisecond
	// tellingBytes is the least size at which a file's time shows the rate of its stream.
	tellingBytes = 4 << 20
	// forgetAfter keeps one store from being judged by another.
	forgetAfter = time.Minute
)

// streams decides how many files move at once between a node and one source or destination.
//
// A stream has only so many bytes on their way, so it slows down when they wait in a queue: of the link, a disk or the
// store. Streams are added while each stays brisk, and taken away when they do not. That keeps the narrowest place
// full, with no queue that would hold up heartbeats, and no more open requests than the store can serve.
type streams struct {
	rt   sched.Runtime
	free sched.Semaphore

	mu              locks.Mutex[streams]
	places, running int
	best            float64 // the highest rate of one stream
	used            time.Duration
}

func newStreams(rt sched.Runtime) *streams {
	s := &streams{rt: rt, free: make(sched.Semaphore, mostStreams), places: 1}
	s.free.Release()
	return s
}

// move runs a transfer in its turn. The transfer returns how many bytes it moved, or 0 if it found nothing to do.
func (s *streams) move(ctx context.Context, transfer func() (int64, error)) error {
	if err := s.free.Acquire(ctx, s.rt); err != nil {
		return err
	}
	began := s.begin()
	bytes, err := transfer()
	s.end(bytes, began, err != nil)
	return err
}

func (s *streams) begin() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.rt.Now()
	if s.running == 0 && now-s.used > forgetAfter {
		s.best = 0
	}
	s.running++
	return now
}

func (s *streams) end(bytes int64, began time.Duration, failed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.used = s.rt.Now()
	wanted := s.places
	if failed {
		wanted = 1
	} else if bytes > 0 {
		wanted = s.judge(bytes, max(s.used-began, time.Microsecond))
	}
	s.running--
	s.places--
	for ; s.places < wanted; s.places++ {
		s.free.Release()
	}
}

// judge returns how many streams would each be just brisk. It adds one at most, and none while places go unused.
func (s *streams) judge(bytes int64, took time.Duration) int {
	if bytes >= tellingBytes {
		s.best = max(s.best, float64(bytes)/took.Seconds())
	}
	rate := float64(briskRate)
	if s.best > 0 { // a distant store is slow for each stream, with no queue at all
		rate = min(rate, s.best*2/3)
	}
	allowed := perFile.Seconds() + float64(bytes)/rate
	fit := math.Ceil(float64(s.running) * allowed / took.Seconds())
	return int(min(fit, float64(max(s.places, s.running+1)), mostStreams))
}
