package repair

import (
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
)

func TestANodeWaitsForJobsFromBeforeItsStart(t *testing.T) {
	a := &Auditor{unrestored: map[cluster.GroupID]uint64{7: 0}}
	for _, step := range []struct {
		applied, oldestJob uint64
		outlasted          bool
	}{{100, 90, false}, {120, 90, false}, {130, 100, false}, {140, 101, true}} {
		if got := a.outlasted(workingGroup{7, step.applied, step.oldestJob}); got != step.outlasted {
			t.Errorf("%+v gave %v", step, got)
		}
	}
}

func TestJobsThatBeginDuringARestoreDoNotProlongIt(t *testing.T) {
	a := &Auditor{unrestored: map[cluster.GroupID]uint64{7: 0}}
	for _, w := range []workingGroup{{Group: 7, Applied: 10}, {Group: 7, Applied: 50, OldestJob: 40}} {
		if !a.outlasted(w) {
			t.Errorf("at index %d, it waits for the job %d", w.Applied, w.OldestJob)
		}
	}
}
