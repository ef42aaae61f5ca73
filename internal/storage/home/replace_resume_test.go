package home

import (
	"errors"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/storage/state"
)

// askAboutAStray fails unless some leader asks the gateway of an orphaned step, while each leads for so long.
func askAboutAStray(term time.Duration) error {
	var s staging
	for now := time.Second; now < 10*askGatewayEvery; now += time.Second {
		if len(s.noteStrays([]state.LastingJob{{Job: 1, Runner: 2}}, now)) > 0 {
			return nil
		}
		if now%term == 0 {
			s.handOver()
		}
	}
	return errors.New("no leader has asked")
}

func TestAnOrphanedStepIsAskedAboutWhileLeadersChange(t *testing.T) {
	if err := askAboutAStray(time.Minute); err != nil {
		t.Fatal(err)
	}
	knownbug.Expect(t, "orphaned_step_waits_anew_with_each_leader", askAboutAStray(10*time.Second), "no leader has asked")
}
