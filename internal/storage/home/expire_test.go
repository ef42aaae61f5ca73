package home

import (
	"testing"

	"github.com/shardline/shardline/internal/storage/state"
)

func TestCutoffMovesOnlyWithAMajorityOfClocks(t *testing.T) {
	base := unsetClock
	logged := []state.Rule{{KeepFrom: base + 90, KeepNanos: 10}}
	for name, c := range map[string]struct {
		now        agreedTime
		keep, want int64
	}{
		"time passes":            {agreedTime{101, 102}, 10, 91},
		"one clock is ahead":     {agreedTime{101, 999}, 10, 91},
		"one clock is behind":    {agreedTime{5, 101}, 10, 90},
		"most clocks step back":  {agreedTime{96, 97}, 10, 90},
		"most clocks were ahead": {agreedTime{50, 51}, 10, 41},
		"the rule is relaxed":    {agreedTime{101, 999}, 20, 81},
	} {
		now := agreedTime{base + c.now.earliest, base + c.now.latest}
		if got := now.cutoffs([]state.Rule{{KeepNanos: c.keep}}, logged)[0].KeepFrom - base; got != c.want {
			t.Errorf("%s: got %d, want %d", name, got, c.want)
		}
	}
}
