package sched

import "time"

// Stretch is work of one goroutine that waits for nothing. Its zero measures nothing.
type Stretch struct {
	thread int
	ran    time.Duration
	clock  threadClocker // or nil for the system's
}

// threadClocker is a Runtime that tells for how long the running goroutine has computed, and a number for that.
type threadClocker interface {
	ThreadClock() (thread int, ran time.Duration)
}

func (s Stretch) read() (thread int, ran time.Duration) {
	if s.clock != nil {
		return s.clock.ThreadClock()
	}
	return threadClock()
}

// BeginStretch takes two system calls.
func BeginStretch(rt Runtime) (s Stretch) {
	s.clock, _ = rt.(threadClocker)
	if _, isReal := rt.(realRuntime); isReal || s.clock != nil {
		s.thread, s.ran = s.read()
	}
	return s
}

// Stolen returns for how much of the time that the stretch has lasted its thread had no core, because the kernel or a
// hypervisor gave that to others. It returns zero if it cannot tell, as when the goroutine has changed threads.
func (s Stretch) Stolen(lasted time.Duration) time.Duration {
	if s.thread == 0 {
		return 0
	}
	thread, ran := s.read()
	if thread != s.thread {
		return 0
	}
	return max(0, lasted-(ran-s.ran))
}
