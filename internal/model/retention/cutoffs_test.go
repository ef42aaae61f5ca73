package retention

import (
	"math"
	"testing"
)

func TestPointsExpireByTheClockAndExpiredTimesStayClosed(t *testing.T) {
	logged := []Rule{{Selector: `{_db="a"}`, KeepFrom: math.MinInt64}, {KeepFrom: 90, KeepNanos: 10}}
	for name, c := range map[string]struct {
		now            int64
		rule           Rule
		keepFrom, open int64
	}{
		"time passes":                 {101, Rule{KeepNanos: 10}, 91, 91},
		"the clocks step back":        {96, Rule{KeepNanos: 10}, 86, 90},
		"the clocks go far back":      {50, Rule{KeepNanos: 10}, 40, 90},
		"tightened after a step":      {96, Rule{KeepNanos: 9}, 87, 90},
		"relaxed":                     {101, Rule{KeepNanos: 20}, 81, 81},
		"relaxed after a step":        {50, Rule{KeepNanos: 20}, 30, 80},
		"relaxed for ever":            {50, Rule{}, math.MinInt64, math.MinInt64},
		"a new rule after a step":     {96, Rule{Selector: "wind", KeepNanos: 9}, 87, 90},
		"a bucket's after a step":     {96, Rule{Selector: `{_db="a/b"}`, KeepNanos: 9, Takes: true}, 87, 90},
		"a far shorter one, likewise": {96, Rule{Selector: "wind", KeepNanos: 1}, 95, 95},
	} {
		rules := logged
		for range 3 { // a round changes nothing while the time stands still
			rules = Cutoffs([]Rule{c.rule}, c.now, rules)
			if got := rules[0]; got.KeepFrom != c.keepFrom || got.OpenFrom() != c.open {
				t.Errorf("%s: it keeps from %d and is open from %d, want %d and %d", name, got.KeepFrom, got.OpenFrom(), c.keepFrom, c.open)
			}
		}
	}
}

func TestAResetForgetsTheLoggedCutoffsOnce(t *testing.T) {
	topology := current(rulesOf("wind"))
	logged := Cutoffs(Spell(topology), 90, nil)
	topology.RetentionResets++
	for _, c := range []struct{ now, open int64 }{{50, 49}, {40, 49}} {
		logged = Cutoffs(Spell(topology), c.now, SinceReset(logged, topology.RetentionResets))
		if got := logged[0].OpenFrom(); got != c.open {
			t.Errorf("at %d it is open from %d, want %d", c.now, got, c.open)
		}
	}
}
