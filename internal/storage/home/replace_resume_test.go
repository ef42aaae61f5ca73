package home

import (
	"reflect"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/storage/state"
)

func TestALeaderAsksAtOnceOnlyAboutOldStrays(t *testing.T) {
	var s staging
	jobs := []state.LastingJob{{Job: 1, Runner: 2}, {Job: 9, Runner: 2}}
	for _, step := range []struct {
		now  time.Duration
		want []strayQuestion
	}{
		{time.Second, []strayQuestion{{gateway: 2, early: true, jobs: []uint64{1}}}},
		{askGatewayEvery, nil},
		{askGatewayEvery + time.Second, []strayQuestion{{gateway: 2, jobs: []uint64{1, 9}}}},
	} {
		if got := s.noteStrays(jobs, 5, step.now); !reflect.DeepEqual(got, step.want) {
			t.Errorf("at %v: got %+v, want %+v", step.now, got, step.want)
		}
	}
}
