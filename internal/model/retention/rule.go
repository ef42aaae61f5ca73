// Package retention says how long a list of rules keeps a series. Spell turns the operator's list into the rules
// that groups log, and a Policy reads those. Expiry, the count of what a change would delete, and the check for rules that
// never apply all rest on these, so they cannot disagree.
package retention

import (
	"slices"

	"github.com/shardline/shardline/internal/model/selector"
)

//go:generate go tool msgp -file rule.go -o rule_gen.go -io=false -tests=false
//msgp:vartuple Rule Narrowing

// Rule keeps the points from KeepFrom on, of the series that Selector matches. An empty Selector matches all.
type Rule struct {
	Selector  string
	KeepFrom  int64
	KeepNanos int64 // what KeepFrom is worked out from; zero is forever
	// If the rule is Parsed, Conditions say which series it matches, and Selector is only its name.
	Parsed     bool
	Conditions []selector.Condition
	// Current rules are read as since cluster.Version4, and come first. Any others are a list of their own.
	Current       bool
	Yields, Takes bool // see selector.Part
	// ClosedNanos is how far past KeepFrom points may have expired before the clocks went back. Those times stay closed.
	ClosedNanos int64
	Resets      uint64 // the topology's RetentionResets.
}

// OpenFrom returns the earliest time that cannot have expired.
func (r Rule) OpenFrom() int64 { return r.KeepFrom + r.ClosedNanos }

func (r Rule) matchesAs(other Rule) bool {
	return r.Selector == other.Selector && r.Parsed == other.Parsed && r.Current == other.Current && r.Takes == other.Takes &&
		slices.EqualFunc(r.Conditions, other.Conditions, func(a, b selector.Condition) bool {
			return a.Label == b.Label && a.Negated == b.Negated && a.Pattern == b.Pattern && slices.Equal(a.Values, b.Values)
		})
}

// Narrowing stands for the series that After keeps for KeepNanos, and that Before keeps longer.
type Narrowing struct {
	Before, After []Rule
	KeepNanos     int64
}
