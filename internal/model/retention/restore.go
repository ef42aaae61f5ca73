package retention

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/selector"
)

// Restore suspends a backup's rules together with the cluster's own. Those that an earlier restore brought give way.
// Two lists can contradict each other, so no order is always right. If this one would change what the operator's
// rules mean, it refuses and leaves the topology. A standby's rules are not its operator's.
func Restore(t *cluster.Topology, backupID string, rules []cluster.RetentionRule) error {
	own := Resumed(list(t.Suspended).without(t.RestoredRules), t.Retention)
	merged := Resumed(rules, own)
	known := t.RuleOriginsKnown || len(t.Suspended) == 0
	if t.Standby == nil && !known && t.Restore.Backup != backupID {
		if err := checkHarmless(list(t.Suspended).without(t.RestoredRules), rules); err != nil {
			return err
		}
	}
	if t.Standby == nil {
		m := merger{before: Resumed(t.Suspended, t.Retention), own: own, backup: rules, after: list(merged).withoutGuard().read()}
		if err := m.check(); err != nil {
			return err
		}
	}
	t.Suspended, t.Retention = merged, nil
	t.RestoredRules, t.RuleOriginsKnown = list(rules).without(own), known
	return nil
}

// Disown records that all suspended rules came from a backup, as a standby's do.
func Disown(t *cluster.Topology) {
	t.RestoredRules, t.RuleOriginsKnown = nil, false
	if len(t.Suspended) > 0 {
		t.RestoredRules, t.RuleOriginsKnown = slices.Clone(t.Suspended), true
	}
}

// checkHarmless takes suspended rules that may be the operator's or an earlier backup's, as nothing records that before
// cluster.Version6. It fails if keeping one could delete points that this backup's rules keep.
func checkHarmless(doubtful, backup list) error {
	for _, rule := range doubtful {
		var theirs int64
		if at := backup.find(rule.Selector); at >= 0 {
			theirs = backup[at].KeepNanos
		}
		if shorter(rule.KeepNanos, theirs) {
			return cluster.Errorf(cluster.BadRequest, "the suspended retention rule for %s may be yours or an earlier backup's, and could delete points "+
				"that this backup keeps. Nothing was changed. Run `%s`, and restore. If the rule is yours, set it again before --resume",
				cmp.Or(rule.Selector, "the rest"), deleteCommand(rule))
		}
	}
	return nil
}

// merger is what a restore would do to a cluster's rules. Of those before it, own are the operator's.
type merger struct {
	before, own, backup list
	after               readList
}

func (m merger) check() error {
	for i, winner := range m.after.list {
		for j, loser := range m.after.list {
			if drop, is := m.conflict(i, j); is {
				return refuseMerger(winner, loser, drop, "the backup's", "restore, and ")
			}
		}
	}
	return nil
}

// conflict reports whether the rule at one place may get series that are due to the rule at another, and which rule
// the operator can delete to go on.
func (m merger) conflict(i, j int) (drop cluster.RetentionRule, is bool) {
	winner, loser := m.after.list[i], m.after.list[j]
	if winner.KeepNanos == loser.KeepNanos || loser.Selector == "" || !m.after.mayOverlap(i, j) {
		return drop, false
	}
	isShorter := shorter(winner.KeepNanos, loser.KeepNanos)
	isNew := func(r cluster.RetentionRule) bool { return !slices.Contains(m.before, r) }
	switch winnerWas, loserWas := slices.Index(m.before, winner), slices.Index(m.before, loser); {
	case loserWas < 0: // the backup's rules keep their order, but a bucket's rule of the operator's can have series pass one by
		if isShorter && j < i {
			drop = m.after.diverting(j, i, func(r cluster.RetentionRule) bool { return r != winner && m.backup.find(r.Selector) < 0 })
		}
		return drop, drop.Selector != ""
	case j < i && m.after.diverting(j, i, isNew).Selector == "": // the loser is tried first, and keeps its series
	case winnerWas < 0: // a rule of the backup may come first if the backup has both, or if it deletes no more
		return loser, isShorter && m.backup.find(loser.Selector) < 0
	case loserWas < winnerWas && slices.Contains(m.own, winner):
		return winner, true
	case loserWas < winnerWas:
		return loser, slices.Contains(m.own, loser)
	}
	return drop, false
}

func (l readList) mayOverlap(i, j int) bool { return selector.MayOverlap(l.parts[i], l.parts[j]) }

// diverting returns a bucket's rule, if one counts, for which a series may pass by the rule at one place and meet that at another.
func (l readList) diverting(from, to int, counts func(cluster.RetentionRule) bool) (none cluster.RetentionRule) {
	yields := func(p selector.Part) bool { return p.Yields }
	takes := func(p selector.Part) bool { return p.Takes }
	if !slices.ContainsFunc(l.parts[from], yields) || slices.ContainsFunc(l.parts[to], yields) {
		return none
	}
	for at := to; at < len(l.list); at++ {
		if slices.ContainsFunc(l.parts[at], takes) && counts(l.list[at]) && l.mayOverlap(at, from) && l.mayOverlap(at, to) {
			return l.list[at]
		}
	}
	return none
}
