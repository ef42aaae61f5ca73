package server

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/base/tuning"
	"github.com/shardline/shardline/internal/node/machine"
)

// watchMemory returns an error if the node cannot start within its --memory. One that has started is never stopped, as its
// groups would then fill the other nodes. It logs when its memory is used up.
func (s *server) watchMemory(ctx context.Context) error {
	if err := s.awaitLoaded(ctx); err != nil {
		return err
	}
	close(s.fits)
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

// onceItFits passes on the result of a check of readiness. It withholds a good one while watchMemory may yet end the process.
func (s *server) onceItFits(ctx context.Context, unready error) error {
	if unready == nil && sched.Real.Wait(ctx, s.fits, time.Second) != nil {
		return errors.New("the node is finding out whether it fits its --memory")
	}
	return unready
}

// awaitLoaded returns once the node has caught up, or as soon as the indexes that it has read so far keep it past its --memory.
func (s *server) awaitLoaded(ctx context.Context) error {
	for began := time.Now(); sched.Sleep(ctx, sched.Real, min(10*time.Millisecond+time.Since(began)/64, time.Second)) == nil; {
		n := s.node.Load()
		if n == nil {
			continue
		}
		caughtUp := n.CaughtUp() == nil
		if err := checkFit(s.cfg.Memory, n.Home.IndexBytes(), machine.HoldsOver); err != nil || caughtUp {
			return err
		}
	}
	return nil
}

// checkFit goes by what the process holds. The index's estimate may be twice too high, and tells only whether that can be the cause.
func checkFit(memory, indexEstimate int64, holdsOver func(bytes int64) bool) error {
	if heap, _ := tuning.Heap(memory); indexEstimate <= heap || !holdsOver(memory) {
		return nil
	}
	return fmt.Errorf("--memory: %d MiB are too little for this node, which holds more than that with its index of series and files; "+
		"its data is unharmed, so start it with more", memory>>20)
}
