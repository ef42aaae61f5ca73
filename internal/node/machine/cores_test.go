package machine

import (
	"testing"
	"time"
)

func TestAProcessIsBusyFromItsFirstLoadUntilItHasBeenCalm(t *testing.T) {
	var w workload
	now, used := time.Minute, time.Duration(0)
	for i, step := range []struct {
		lasts time.Duration
		share float64
		want  bool
	}{
		{time.Second, 0.1, false}, {weighEvery, 0.5, true}, {calmAfter - weighEvery, 0.1, true}, {weighEvery, 0.1, false},
	} {
		for end := now + step.lasts; now < end; {
			now, used = now+weighEvery, used+time.Duration(step.share*float64(weighEvery))
			if got := w.busy(now, used); got != step.want {
				t.Fatalf("step %d at %v: busy is %v", i, now, got)
			}
		}
	}
}
