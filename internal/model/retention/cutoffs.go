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
			if r.KeepNanos == 0 || was.KeepNanos == 0 {
				continue
			}
			closed := was.OpenFrom()
			if r.KeepNanos > was.KeepNanos {
				closed = CountBack(closed, r.KeepNanos-was.KeepNanos)
			}
			if closed > r.OpenFrom() {
				r.ClosedNanos = closed - r.KeepFrom
			}
		}
	}
	return rules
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
