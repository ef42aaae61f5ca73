package retention

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/selector"
)

// These bound the work for each series, which replicas do while they apply their log and writes wait.
const (
	maxRules = 100
	// See selector.Branches.
	maxRuleBranches, maxListBranches = 64, 400
)

// Change sets or deletes the rule with a selector.
type Change struct {
	Rule   cluster.RetentionRule
	Delete bool
	// Resume, in place of a rule, applies what a restore or an override has suspended and what an upgrade has left unconfirmed.
	Resume bool
	// Reset, in place of a rule, has all cut-offs count from the clocks as they are now.
	Reset bool
}

// Apply changes a topology that is not yet published, or refuses and leaves it. It is safe to apply a change again.
func (c Change) Apply(t *cluster.Topology) (err error) {
	if c.Rule.Selector == guard.Selector && !c.Delete {
		return cluster.Errorf(cluster.BadRequest, "this rule is left from an upgrade, and can only be deleted")
	}
	next, rules := *t, list(t.Retention).withoutGuard()
	next.Raise(max(t.InUse(), cluster.OldestVersion))
	switch {
	case c.Reset:
		next.RetentionResets++
	case c.Resume:
		suspended := list(t.Suspended).withoutGuard()
		next.Retention, next.Suspended, next.FormerRetention = Resumed(suspended, rules), nil, 0
		next.RestoredRules, next.RuleOriginsKnown = nil, false
		err = cmp.Or(list(next.Retention).checkMerged(suspended, rules), rules.checkOrder(next.Retention))
	case len(t.Suspended) > 0 && !c.Delete: // in force alone, the rule would take the series that those exempt
		next.Retention, next.RestoredRules = nil, list(t.RestoredRules).without(list{c.Rule})
		if next.Suspended, err = list(Resumed(list(t.Suspended).withoutGuard(), rules)).with(c); err == nil {
			err = rules.checkOrder(next.Suspended)
		}
	default:
		if next.Retention, err = rules.with(c); c.Delete {
			next.Suspended, _ = list(t.Suspended).with(c)
			next.RestoredRules = list(t.RestoredRules).without(list(t.Suspended).without(next.Suspended))
		}
	}
	if t.HeldBaton().Number != 0 { // or a rename would go on copying from a snapshot whose points this may expire
		next.Baton = new(cluster.Baton)
	}
	if c.keepsGuard(t.Retention, next.Retention) {
		next.Retention = list(next.Retention).withGuard()
	}
	if !slices.Contains(Unconfirmed(t), true) || !slices.Contains(Unconfirmed(&next), true) {
		next.FormerRetention = 0
	}
	switch {
	case t.Standby != nil:
		return cluster.StandbyRefusal(cluster.BadRequest)
	case t.Restore.Unfinished && (!c.Delete || len(Narrowings(t, &next)) > 0): // the points to come cannot be counted
		return cluster.Errorf(cluster.BadRequest,
			"the restore of backup %s is unfinished: let it end, or give it up with `shardline restore --abandon`", t.Restore.Backup)
	case err == nil:
		*t = next
	}
	return err
}

// Basis is the same for two topologies if any change means the same in both.
func Basis(t *cluster.Topology) string {
	return fmt.Sprintf("%016x", xxhash.Sum64(fmt.Appendf(nil, "%#v %#v %d %d %#v",
		append(list{}, t.Retention...), append(list{}, t.Suspended...), max(t.InUse(), cluster.OldestVersion), t.FormerReading(), t.Restore)))
}

// list is the operator's rules, in the order in which they are tried.
type list []cluster.RetentionRule

func (l list) find(text string) int {
	return slices.IndexFunc(l, func(r cluster.RetentionRule) bool { return r.Selector == text })
}

// end returns the place of the rule for all series, which comes last, or else the length.
func (l list) end() int {
	if at := l.find(""); at >= 0 {
		return at
	}
	return len(l)
}

// with returns the rules after one is set or deleted. What is checked is what the change adds, so a list that fails
// these checks can still be mended.
func (l list) with(c Change) (list, error) {
	changed, at := slices.Clone(l), l.find(c.Rule.Selector)
	switch {
	case c.Delete:
		return slices.DeleteFunc(changed, func(r cluster.RetentionRule) bool { return r.Selector == c.Rule.Selector }), nil
	case at >= 0:
		changed[at] = c.Rule
		return changed, changed.read().checkReached(at)
	case len(l) >= maxRules:
		return nil, cluster.Errorf(cluster.BadRequest, "there are %d retention rules, which is the limit", len(l))
	}
	at = l.end()
	changed = slices.Insert(changed, at, c.Rule)
	if err := changed.checkPrice(at); err != nil {
		return nil, err
	}
	rules := changed.read()
	err := rules.checkReached(at)
	if err == nil && at < len(l) && l.read().checkReached(at) == nil { // the rule for all series
		err = rules.checkReached(at + 1)
	}
	return changed, err
}

// checkPrice holds the rules to the budget of one request, since every group keeps them compiled, and to their branches.
func (l list) checkPrice(added int) error {
	var budget selector.Budget
	for _, r := range l {
		if err := budget.AddSelectors(r.Selector); err != nil {
			return cluster.Errorf(cluster.BadRequest, "selector: %v", err)
		}
	}
	own, all := selector.Branches(l[added].Selector), 0
	for _, r := range l {
		all += selector.Branches(r.Selector)
	}
	if own > maxRuleBranches || own > 0 && all > maxListBranches {
		return cluster.Errorf(cluster.BadRequest, "selector: its patterns have %d repetitions, alternatives and groups, and those of all rules %d. "+
			"The limits are %d and %d, since writes wait while rules are matched. A list of whole values, such as T1|T2, is free",
			own, all, maxRuleBranches, maxListBranches)
	}
	return nil
}

// readList is a list with the parts of each rule, which are nil if it cannot be read.
type readList struct {
	list
	parts [][]selector.Part
}

func (l list) read() readList {
	parts := make([][]selector.Part, len(l))
	for i, r := range l {
		parts[i], _ = selector.RuleParts(r.Selector)
	}
	return readList{l, parts}
}

// checkReached fails if a rule cannot be read, or if earlier rules leave it no series.
func (l readList) checkReached(at int) error {
	if l.parts[at] == nil {
		_, err := selector.RuleParts(l.list[at].Selector)
		return cluster.Errorf(cluster.BadRequest, "selector: %v", err)
	}
	var earlier []string
	for _, i := range selector.Shadows(l.parts[:at], l.parts[at]) {
		earlier = append(earlier, l.list[i].Selector)
	}
	if earlier == nil {
		return nil
	}
	return cluster.Errorf(cluster.BadRequest, "the rule for %s would never apply: all its series match %s, and the first rule "+
		"that matches decides. Set narrower rules before wider ones", cmp.Or(l.list[at].Selector, "the rest"), strings.Join(earlier, " or "))
}
