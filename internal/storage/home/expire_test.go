package home

import (
	"errors"
	"math"
	"testing"

	"github.com/shardline/shardline/internal/base/knownbug"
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
		"tightened after a step": {agreedTime{96, 97}, 9, 90},
		"the rule is relaxed":    {agreedTime{101, 999}, 20, 81},
	} {
		now := agreedTime{base + c.now.earliest, base + c.now.latest}
		if got := now.cutoffs([]state.Rule{{KeepNanos: c.keep}}, logged)[0].KeepFrom - base; got != c.want {
			t.Errorf("%s: got %d, want %d", name, got, c.want)
		}
	}
}

func TestCutoffOfANewRuleStartsFromThatOfTheRest(t *testing.T) {
	base := unsetClock
	logged := []state.Rule{{Selector: `{_db="a"}`, KeepFrom: math.MinInt64}, {KeepFrom: base + 90, KeepNanos: 10}}
	steppedBack := agreedTime{base + 96, base + 96}
	for name, c := range map[string]struct {
		rule state.Rule
		want int64
	}{
		"it is shorter":                 {state.Rule{Selector: "wind", KeepNanos: 9}, 90},
		"it is longer":                  {state.Rule{Selector: "wind", KeepNanos: 11}, 85},
		"it may take from an exemption": {state.Rule{Selector: `{_db="a/b"}`, KeepNanos: 9, Takes: true}, 87},
	} {
		if got := steppedBack.cutoffs([]state.Rule{c.rule}, logged)[0].KeepFrom - base; got != c.want {
			t.Errorf("%s: got %d, want %d", name, got, c.want)
		}
	}
}

func TestABucketsNewRuleAfterAStepBackOpensNoExpiredTime(t *testing.T) {
	base := unsetClock
	logged := []state.Rule{{KeepFrom: base + 90, KeepNanos: 10}}
	bucket := state.Rule{Selector: `{_db="a/b"}`, KeepNanos: 9, Takes: true}
	var broken error
	if (agreedTime{base + 96, base + 96}).cutoffs([]state.Rule{bucket}, logged)[0].KeepFrom < logged[0].KeepFrom {
		broken = errors.New("a bucket's shorter rule opens expired times")
	}
	knownbug.Expect(t, "k36_expired_time_written_again", broken)
}
