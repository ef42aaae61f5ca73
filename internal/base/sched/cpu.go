package sched

import (
	"syscall"
	"time"
)

// CPUTime returns how long this process has run on all cores together, or zero if the Runtime cannot tell.
func CPUTime(rt Runtime) time.Duration {
	if r, ok := rt.(interface{ CPUTime() time.Duration }); ok {
		return r.CPUTime()
	}
	return 0
}

func (realRuntime) CPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for wrong arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
