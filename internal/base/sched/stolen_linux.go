package sched

import (
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// threadClock returns the caller's thread, and how long that has run. It makes raw calls, as an ordinary one has Go's
// monitor poll for a millisecond.
func threadClock() (thread int, ran time.Duration) {
	runtime.LockOSThread() // or the two could be of different threads
	defer runtime.UnlockOSThread()
	var t unix.Timespec
	// It fails only for wrong arguments.
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_THREAD_CPUTIME_ID, uintptr(unsafe.Pointer(&t)), 0) //nolint:gosec // as unix.ClockGettime
	return unix.Gettid(), time.Duration(t.Nano())
}
