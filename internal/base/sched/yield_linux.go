package sched

import (
	"time"

	"golang.org/x/sys/unix"
)

// Yield implements Yielder. Go is told that the call may block, so no goroutine and no garbage collection waits for it.
func (realRuntime) Yield() time.Duration {
	before := processTime()
	_, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
	return processTime() - before
}

func processTime() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used) // every Linux has that clock
	return time.Duration(used.Nano())
}
