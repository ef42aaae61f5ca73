package retention

import (
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/model/cluster"
)

// Suspend puts all rules of an unpublished topology out of force, until an operator resumes them.
func Suspend(t *cluster.Topology) {
	t.Suspended, t.Retention = Resumed(t.Suspended, t.Retention), nil
}

func (l list) without(others list) list {
	return slices.DeleteFunc(slices.Clone(l), func(r cluster.RetentionRule) bool { return slices.Contains(others, r) })
}

// Resumed merges suspended rules with those that were set since. The suspended ones keep their order, and one that was
// set again has its new time. The others come first, where they have been, but never so that they hide a suspended rule.
func Resumed(suspended, since []cluster.RetentionRule) []cluster.RetentionRule {
	if len(suspended) == 0 {
		return slices.Clone(since)
	}
	merged, next := list(slices.Clone(suspended)), 0
	for _, rule := range since {
		switch at := merged.find(rule.Selector); {
		case at >= 0:
			merged[at] = rule
		case rule.Selector == "":
			merged = append(merged, rule)
		default:
			at = merged.placeFor(rule, next)
			merged, next = slices.Insert(merged, at, rule), max(next, at)+1
		}
	}
	return merged
}

// placeFor returns the first place, from the best on and then from the start, where a new rule leaves all rules some series.
func (l list) placeFor(rule cluster.RetentionRule, best int) int {
	old, added := l.read(), list{rule}.read()
	places, hidden := l.end()+1, old.hidden()
	for i := range places {
		at := (best + i) % places
		with := readList{slices.Insert(slices.Clone(l), at, rule), slices.Insert(slices.Clone(old.parts), at, added.parts[0])}
		if with.hidden() == hidden {
			return at
		}
	}
	return min(best, l.end())
}

// hidden counts the rules that never apply.
func (l readList) hidden() (count int) {
	for at := range l.list {
		if l.checkReached(at) != nil {
			count++
		}
	}
	return count
}

// checkMerged fails if a rule that applied in the list that it came from would not in this one.
func (l list) checkMerged(sources ...list) error {
	merged := l.read()
	for _, source := range sources {
		was := source.read()
		for at, rule := range source {
			if err := merged.checkReached(l.find(rule.Selector)); err != nil && was.checkReached(at) == nil {
				return err
			}
		}
	}
	return nil
}

// checkOrder fails if merging would put a rule in force behind a later and shorter one. Only release 0.6.0 and earlier
// leave rules in force beside suspended ones.
func (l list) checkOrder(merged list) error {
	rules := l.read()
	for j, later := range l {
		for i, earlier := range l[:j] {
			if shorter(later.KeepNanos, earlier.KeepNanos) && merged.find(later.Selector) < merged.find(earlier.Selector) && rules.mayOverlap(i, j) {
				return refuseMerger(later, earlier, later, "the suspended ones", "and ")
			}
		}
	}
	return nil
}

func refuseMerger(winner, loser, drop cluster.RetentionRule, with, then string) error {
	return cluster.Errorf(cluster.BadRequest, "if the cluster's retention rules were merged with %s, the rule for %s could take series from that for %s. "+
		"Nothing was changed. Run `%s`, %sset that rule again. "+
		"Before --resume, check the order: the first rule that matches decides, and one that you delete and set again moves to the end",
		with, winner.Selector, loser.Selector, deleteCommand(drop), then)
}

func deleteCommand(rule cluster.RetentionRule) string {
	const command = "shardline admin retention --delete"
	if rule.Selector == "" {
		return command
	}
	return command + " --match '" + strings.ReplaceAll(rule.Selector, "'", `'\''`) + "'"
}
