package server

import (
	"context"
	"errors"
	"runtime/pprof"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/node/machine"
)

const (
	// stopLimit is how long the node's parts get to end, once its requests have. A crash loses nothing either.
	stopLimit = 5 * time.Second
	pollEvery = 500 * time.Millisecond
)

var errDeadlock = errors.New("the node is deadlocked or in an endless loop, and must be started again; please report the stacks in its log")

// supervise returns what run does, unless the node deadlocks, cannot fit its memory, or takes too long to end after ctx has.
func (s *server) supervise(ctx context.Context, run func() error) error {
	ended := make(chan error, 3)
	go func() { ended <- run() }()
	watching, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		if s.awaitDeadlock(watching) {
			ended <- errDeadlock
		}
	}()
	go func() {
		if err := s.watchMemory(watching); err != nil {
			ended <- err
		}
	}()
	select {
	case err := <-ended:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-ended:
		return err
	case <-time.After(stopLimit):
		s.cfg.Log.Error("parts of the node do not end, so it stops without them", "stacks", stacks(grouped))
		return nil
	}
}

// awaitDeadlock logs each time that the node is stuck. It returns false when ctx ends.
func (s *server) awaitDeadlock(ctx context.Context) bool {
	for sched.Sleep(ctx, sched.Real, sched.Beat(sched.Real, pollEvery)) == nil {
		reason := s.stuck()
		if reason == nil {
			continue
		}
		s.cfg.Log.Error("giving up all leads", "error", reason, "stacks", stacks(grouped))
		if machine.AwaitDeadlock(ctx, sched.Real, func() bool { return s.stuck() != nil }, func() string { return stacks(oneByOne) }) {
			return true
		}
		if ctx.Err() != nil {
			return false
		}
		s.cfg.Log.Info("the node is no longer stuck")
	}
	return false
}

func (s *server) stuck() error {
	if n := s.node.Load(); n != nil {
		return n.Stuck()
	}
	return nil
}

// These are levels of detail of package pprof.
const (
	grouped  = 1
	oneByOne = 2
)

func stacks(detail int) string {
	var text strings.Builder
	_ = pprof.Lookup("goroutine").WriteTo(&text, detail) // a Builder takes all
	return text.String()
}
