package state

import (
	"math"
	"testing"
)

// The group has no series, as after all their points have expired.
func TestASpanHasLostPointsIfItsExpiredTimesAreOpenAgain(t *testing.T) {
	all := func(from int64) []Rule { return []Rule{{KeepFrom: from}} }
	for name, c := range map[string]struct {
		later [][]Rule
		first int64
		want  bool
	}{
		"time passes":              {[][]Rule{all(200)}, 150, false},
		"a longer rule":            {[][]Rule{all(200), all(50)}, 199, true},
		"a span past the cut-off":  {[][]Rule{all(200), all(50)}, 200, false},
		"two longer rules":         {[][]Rule{all(200), all(50), all(10)}, 150, true},
		"no rule":                  {[][]Rule{all(200), nil}, 150, true},
		"an exception to the rule": {[][]Rule{all(200), {{Selector: "power", KeepFrom: math.MinInt64}, {KeepFrom: 200}}}, 150, true},
	} {
		for _, noted := range []bool{true, false} {
			s := New(0)
			for i, rules := range append([][]Rule{all(100)}, c.later...) {
				s.Apply(uint64(i+1), 1, Encode(&Retain{Rules: rules, Noted: noted}, nil))
			}
			if got := s.mayHaveErased(Replaced{First: c.first, Last: 300}, 1); got != (c.want && noted) || s.mayHaveErased(Replaced{}, s.Applied) {
				t.Errorf("%s, noted %v: got %v", name, noted, got)
			}
		}
	}
}
