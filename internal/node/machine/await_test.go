package machine

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/sim"
)

// Every dump shows the same goroutine at a lock and nobody at work, as a run of readers can make it look.
func TestANodeThatMovesBetweenDumpsIsNotDeadlocked(t *testing.T) {
	const dump = "goroutine 1 [running]:\n\ngoroutine 7 [sync.RWMutex.Lock]:\n"
	for _, moves := range []bool{false, true} {
		w := sim.NewWorld(1)
		err := w.Run(func() {
			began := w.Now()
			stuck := func() bool {
				phase := (w.Now() - began) % sampleEvery
				return !moves || phase < 2*time.Second || phase > 4*time.Second
			}
			if got := AwaitDeadlock(context.Background(), w.Main(), stuck, func() string { return dump }); got == moves {
				w.Failf("moves is %t, and the verdict %t", moves, got)
			}
		})
		if err != nil {
			t.Error(err)
		}
	}
}

// On a starved core, a socket's reader is always waiting for its turn, and the log's writer is seldom idle.
func TestBusyLoopsOfAStarvedNodeHideNoDeadlock(t *testing.T) {
	w := sim.NewWorld(1)
	err := w.Run(func() {
		began := w.Now()
		dump := func() string {
			writer := "syscall"
			if (w.Now()-began)%sampleEvery/time.Second == 3 {
				writer = "select"
			}
			return "goroutine 1 [running]:\n\ngoroutine 7 [sync.RWMutex.Lock]:\n\n" +
				"goroutine 8 [runnable]:\ninternal/poll.runtime_pollWait(0x7f, 0x72)\n\ngoroutine 9 [" + writer + "]:\n"
		}
		if !AwaitDeadlock(context.Background(), w.Main(), func() bool { return w.Now()-began < time.Minute }, dump) {
			w.Failf("no verdict in a minute")
		}
	})
	if err != nil {
		t.Error(err)
	}
}

func TestANodeInAnEndlessLoopExits(t *testing.T) {
	const dump = "goroutine 1 [running]:\n\ngoroutine 7 [sync.RWMutex.Lock]:\n\ngoroutine 8 [runnable]:\n"
	var broken error
	w := sim.NewWorld(1)
	err := w.Run(func() {
		if !AwaitDeadlock(context.Background(), w.Main(), func() bool { return w.Now() < time.Hour }, func() string { return dump }) {
			broken = errors.New("it has stood still for an hour, and goes on")
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	knownbug.Expect(t, "k19_endless_loop_never_exits", broken)
}
