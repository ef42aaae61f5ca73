package sched

import (
	"runtime"
	"testing"
	"time"
)

func TestAStretchTellsWorkFromTimeWithoutACore(t *testing.T) {
	const each = 20 * time.Millisecond
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	began, s := time.Now(), BeginStretch(Real)
	for _, ran := threadClock(); ran < s.ran+each; {
		_, ran = threadClock()
	}
	time.Sleep(each)
	lasted := time.Since(began)
	if stolen := s.Stolen(lasted); stolen < each/2 || stolen > lasted-each {
		t.Errorf("%v of %v were stolen, with %v each of work and of sleep", stolen, lasted, each)
	}
}
