package machine

import (
	"context"
	"testing"
	"time"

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
	for _, c := range []struct {
		name, others string
		lasting      time.Duration
		exits        bool
	}{
		{"a loop under a lock", "goroutine 7 [sync.RWMutex.Lock]:\n\ngoroutine 8 [runnable]:\n", time.Hour, true},
		{"a loop with no lock", "goroutine 8 [running]:\n", time.Hour, true},
		{"slow work", "goroutine 7 [sync.RWMutex.Lock]:\n\ngoroutine 8 [runnable]:\n", 9 * time.Minute, false},
		{"a stalled disk on a busy node", "goroutine 7 [syscall, 9 minutes]:\n\ngoroutine 8 [runnable]:\n", time.Hour, false},
		{"nothing at work", "goroutine 7 [select]:\n", time.Hour, false},
	} {
		w := sim.NewWorld(1)
		err := w.Run(func() {
			began := w.Now()
			stuck, dump := func() bool { return w.Now()-began < c.lasting }, func() string { return "goroutine 1 [running]:\n\n" + c.others }
			if got := AwaitDeadlock(context.Background(), w.Main(), stuck, dump); got != c.exits {
				w.Failf("%s: the verdict is %t", c.name, got)
			}
		})
		if err != nil {
			t.Error(err)
		}
	}
}

// A starved node's timers all fire when it next gets a core, which is also when it takes its dump.
func TestLoopsThatWakeWithTheDumpHideNoDeadlock(t *testing.T) {
	const dump = "goroutine 1 [running]:\n\ngoroutine 7 [sync.Mutex.Lock]:\n\n" +
		"goroutine 8 [runnable]:\ngithub.com/shardline/shardline/internal/base/sched.realRuntime.Wait({{0x0?, 0x0?, 0x0?}}, 0x0)\n"
	var jam Jam
	for i := range jamSamples {
		if got, want := jam.Deadlocked(dump), i == jamSamples-1; got != want {
			t.Errorf("sample %d gives the verdict %v", i, got)
		}
	}
}

func TestTheReaderOfParkedSocketsHidesNoDeadlock(t *testing.T) {
	const dump = "goroutine 1 [running]:\n\ngoroutine 7 [sync.Mutex.Lock]:\n\n" +
		"goroutine 8 [syscall]:\nsyscall.Syscall6(0x0)\ngithub.com/shardline/shardline/internal/net/socket.(*rounds).poll(0x0)\n"
	var jam Jam
	for i := range jamSamples {
		if got, want := jam.Deadlocked(dump), i == jamSamples-1; got != want {
			t.Errorf("sample %d gives the verdict %v", i, got)
		}
	}
}
