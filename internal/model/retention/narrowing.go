package retention

import (
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
)

// Narrowings between them have, once each, the series that one topology keeps for less time than the one before it.
// There are none if it is plain from the rules that no series can lose.
func Narrowings(before, after *cluster.Topology) (narrowings []Narrowing) {
	n := Narrowing{Before: Spell(before), After: Spell(after)}
	if before.RetentionResets != after.RetentionResets { // cut-offs that were late may catch up
		n.Before = nil
	}
	for _, n.KeepNanos = range shorterTimes(NewPolicy(n.Before, nil), NewPolicy(n.After, nil)) {
		narrowings = append(narrowings, n)
	}
	return narrowings
}

// Picker is a Narrowing that is ready to match.
type Picker struct {
	before, after Policy
	keep          int64
}

// Picker compiles the narrowing's rules.
func (n *Narrowing) Picker() *Picker {
	before := NewPolicy(n.Before, nil)
	return &Picker{before, NewPolicy(n.After, before), n.KeepNanos}
}

// Matches reports whether s is one of the narrowing's series.
func (p *Picker) Matches(s series.Series) bool {
	return p.after.Keep(s) == p.keep && shorter(p.keep, p.before.Keep(s))
}

// shorterTimes returns, sorted, every time to which the keep of some series may fall.
func shorterTimes(before, after Policy) (times []int64) {
	if onlyLengthens(before, after) {
		return nil
	}
	for to := range after {
		for from := range len(before) + 1 {
			if shorter(after.keepAt(to), before.keepAt(from)) && mayMove(before, from, after, to) {
				times = append(times, after.keepAt(to))
				break
			}
		}
	}
	slices.Sort(times)
	return slices.Compact(times)
}

// mayMove reports whether a series may have one place before a change and another after it. It cannot if either
// policy has, ahead of its place there, a rule that surely would have got it.
func mayMove(before Policy, from int, after Policy, to int) bool {
	if before.hasTwoLists() || after.hasTwoLists() {
		return true
	}
	gets := func(ahead compiled) bool {
		return !ahead.Yields && (ahead.Selector == "" || ahead.matchesAs(after[to].Rule) || from < len(before) && ahead.matchesAs(before[from].Rule))
	}
	return !slices.ContainsFunc(before[:from], gets) && !slices.ContainsFunc(after[:to], gets)
}

func onlyLengthens(before, after Policy) bool {
	return slices.EqualFunc(before, after, func(b, a compiled) bool {
		return b.matchesAs(a.Rule) && b.Yields == a.Yields && !shorter(a.KeepNanos, b.KeepNanos)
	})
}
