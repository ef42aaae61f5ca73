package sched

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// threadClock returns the caller's thread, and how long that has run.
func threadClock() (thread int, ran time.Duration) {
	runtime.LockOSThread() // or the two could be of different threads
	defer runtime.UnlockOSThread()
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t) // fails only for wrong arguments
	return unix.Gettid(), time.Duration(t.Nano())
}
