package server

import (
	"context"
	"fmt"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/base/tuning"
)

// watchMemory returns an error if the node cannot start within its --memory. One that has started is never stopped, as its
// groups would then fill the other nodes. It logs when its memory is used up.
func (s *server) watchMemory(ctx context.Context) error {
	if err := s.awaitLoaded(ctx); err != nil {
		return err
	}
	for told := false; sched.Sleep(ctx, sched.Real, sched.Beat(sched.Real, 10*time.Second)) == nil; {
		exhausted := s.shares.Spare.Exhausted()
		if exhausted && !told {
			s.cfg.Log.Error("the node has used up its --memory, and takes only small requests; if this lasts, restart it with more")
		} else if told && !exhausted {
			s.cfg.Log.Info("the node has memory again")
		}
		told = exhausted
	}
	return nil
}

// awaitLoaded returns once the node has caught up, or as soon as the indexes that it has read so far fill its heap.
func (s *server) awaitLoaded(ctx context.Context) error {
	heap, _ := tuning.Heap(s.cfg.Memory)
	for began := time.Now(); sched.Sleep(ctx, sched.Real, min(10*time.Millisecond+time.Since(began)/64, time.Second)) == nil; {
		n := s.node.Load()
		if n == nil {
			continue
		}
		caughtUp := n.CaughtUp() == nil
		if index := n.Home.IndexBytes(); index > heap {
			return fmt.Errorf("--memory: %d MiB are too little for this node, as its index of series and files alone takes %d MiB or more; "+
				"its data is unharmed, so start it with the --memory that it had before, or more", s.cfg.Memory>>20, index>>20)
		}
		if caughtUp {
			break
		}
	}
	return nil
}
