package retention

import (
	"math"
	"slices"
)

// Cutoffs returns the rules as they are to be logged at a time, after the logged ones. Points expire by that time alone.
// If it has gone back, all that the logged rules may have expired stays closed, less what a rule now keeps longer.
func Cutoffs(rules []Rule, now int64, logged []Rule) []Rule {
	rules = slices.Clone(rules)
	for i := range rules {
		r := &rules[i]
		r.KeepFrom = CountBack(now, r.KeepNanos)
		for _, was := range logged {
			r.closeExpired(was)
		}
	}
	return rules
}

// Closing returns a group's logged rules, with all closed that those of other groups may have expired since the same reset.
func Closing(rules, theirs []Rule) []Rule {
	rules = slices.Clone(rules)
	for i := range rules {
		for _, was := range theirs {
			if was.Resets == rules[i].Resets {
				rules[i].closeExpired(was)
			}
		}
	}
	return rules
}

// Times returns what Closing needs of another group's rules.
func Times(rules []Rule) (times []Rule) {
	for _, r := range rules {
		times = append(times, Rule{KeepFrom: r.KeepFrom, KeepNanos: r.KeepNanos, ClosedNanos: r.ClosedNanos, Resets: r.Resets})
	}
	return times
}

func (r *Rule) closeExpired(was Rule) {
	if r.KeepNanos == 0 || was.KeepNanos == 0 {
		return
	}
	closed := was.OpenFrom()
	if r.KeepNanos > was.KeepNanos {
		closed = CountBack(closed, r.KeepNanos-was.KeepNanos)
	}
	if closed > r.OpenFrom() {
		r.ClosedNanos = closed - r.KeepFrom
	}
}

// CountBack returns the cut-off of a rule at a time. It takes a keep of zero for ever.
func CountBack(t, keepNanos int64) int64 {
	if keepNanos == 0 || t < math.MinInt64+keepNanos {
		return math.MinInt64
	}
	return t - keepNanos
}

// SinceReset returns the logged rules, or none if an operator has reset the cut-offs since.
func SinceReset(logged []Rule, resets uint64) []Rule {
	if len(logged) > 0 && logged[0].Resets != resets {
		return nil
	}
	return logged
}
