package machine

import (
	"context"
	"runtime"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
)

// Cores is how many cores the process was given, by the machine or by its container.
var Cores = runtime.GOMAXPROCS(0)

const (
	weighEvery = 500 * time.Millisecond
	// busyShare is the share of a core from which a message often finds the only thread at work.
	busyShare = 0.3
	// calmAfter keeps the threads through the gaps of a load, as each change stops all goroutines for a moment.
	calmAfter = 5 * time.Second
)

// UseCores runs Go code on a few more threads than cores. Go reads the network only when a thread has nothing
// else to do, or every 10 ms, and has no priorities. With all threads busy on queries, each hop of a write would
// wait behind them. A spare thread sleeps in the kernel, which runs it as soon as a message arrives.
//
// But Go also wakes a spare thread whenever a goroutine becomes ready, which is a quarter of what a quiet node costs.
// So until ctx ends, a node of one core has its spares only while it is busy, or isNeeded says that the whole cluster
// waits for it. On a crowded host, one thread may never get enough of a core to count as busy.
func UseCores(ctx context.Context, cores int, isNeeded func() bool) {
	threads := cores + max(2, cores/8)
	runtime.GOMAXPROCS(threads)
	if cores > 1 {
		return
	}
	go func() {
		rt := sched.Real
		w := workload{at: rt.Now(), used: sched.CPUTime(sched.Real), busyAt: rt.Now()}
		for sched.Sleep(ctx, rt, sched.Beat(rt, weighEvery)) == nil {
			if w.busy(rt.Now(), sched.CPUTime(sched.Real)) || isNeeded() {
				runtime.GOMAXPROCS(threads)
			} else {
				runtime.GOMAXPROCS(1)
			}
		}
	}()
}

// workload follows a process's use of the processor.
type workload struct{ at, used, busyAt time.Duration }

// busy takes the CPU time so far, and reports whether the process has lately been busy.
func (w *workload) busy(now, used time.Duration) bool {
	// A look that comes late was kept waiting, for the thread or for the machine.
	if (used - w.used).Seconds() >= busyShare*min(now-w.at, weighEvery).Seconds() {
		w.busyAt = now
	}
	w.at, w.used = now, used
	return now-w.busyAt < calmAfter
}
