package node

import (
	"context"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/selector"
)

// maxRetentionRules bounds the work for each new series.
const maxRetentionRules = 100

// Retention returns the committed rules.
func (n *Node) Retention(ctx context.Context) ([]admin.RetentionRule, error) {
	_, err := n.Control.ReadCut(ctx)
	return retentionOf(n.Control.Topology()), err
}

func retentionOf(t *cluster.Topology) []admin.RetentionRule {
	rules := []admin.RetentionRule{}
	for _, r := range t.Retention {
		rules = append(rules, admin.RetentionRule{Selector: r.Selector, Keep: time.Duration(r.KeepNanos)})
	}
	for _, r := range t.Suspended {
		rules = append(rules, admin.RetentionRule{Selector: r.Selector, Keep: time.Duration(r.KeepNanos), Suspended: true})
	}
	return rules
}

// ChangeRetention sets or deletes one rule.
func (n *Node) ChangeRetention(ctx context.Context, change admin.RetentionChange) ([]admin.RetentionRule, error) {
	if _, err := n.checkedRules(ctx, change); err != nil {
		return nil, err
	}
	err := n.Control.Edit(ctx, func(t *cluster.Topology) error {
		if change.Resume {
			t.Retention, t.Suspended = t.ResumedRules(), nil
			return nil
		}
		changed, err := ruleList(t.Retention).with(change)
		if err == nil {
			t.Retention = changed
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	// A write that follows a success must meet the new rules: its sender drops points that are called too old.
	if err := n.Leaders.AwaitRetention(ctx); err != nil {
		return nil, cluster.Errorf(cluster.Unavailable, "the change is saved, but some series keep their old rule until their group answers: %v", err)
	}
	return retentionOf(n.Control.Topology()), nil
}

// PreviewRetention counts the stored points that a change would delete at once.
func (n *Node) PreviewRetention(ctx context.Context, change admin.RetentionChange) (admin.Loss, error) {
	var loss admin.Loss
	rules, err := n.checkedRules(ctx, change)
	if err != nil {
		return loss, err
	}
	now := n.Home.Runtime.Wall().UnixNano()
	changed := ruleList(n.Control.Topology().ResumedRules())
	losses := changed.expired(now)
	if !change.Resume {
		changed, err = rules.with(change)
		if err != nil {
			return loss, err
		}
		losses = rules.losses(changed, strings.TrimSpace(change.Selector), now)
	}
	if n.Control.Topology().Has(cluster.Release4) {
		losses = spellOut(losses, rules.selectors(), changed.selectors())
	}
	for _, d := range losses {
		counted, err := n.Leaders.Delete(ctx, &d, nil)
		if err != nil {
			return loss, err
		}
		loss.Series, loss.Points = loss.Series+counted.Series, loss.Points+counted.Points
	}
	return loss, nil
}

// checkedRules returns the committed rules, if a change to them is well formed.
func (n *Node) checkedRules(ctx context.Context, change admin.RetentionChange) (ruleList, error) {
	selector := strings.TrimSpace(change.Selector)
	switch {
	case change.Suspended || change.Resume && change != admin.RetentionChange{Resume: true}:
		return nil, cluster.Errorf(cluster.BadRequest, "resume goes with no other field, and only a restore suspends rules")
	case change.Keep < 0:
		return nil, cluster.Errorf(cluster.BadRequest, "keep_ns is negative")
	case selector == "" && change.Selector != "":
		return nil, cluster.Errorf(cluster.BadRequest, "selector: it is blank")
	}
	if _, err := n.Control.ReadCut(ctx); err != nil {
		return nil, err
	}
	rules := ruleList(n.Control.Topology().Retention)
	if change.Delete && rules.find(selector) < 0 {
		return nil, cluster.Errorf(cluster.BadRequest, "no rule has the selector %q", selector)
	}
	return rules, nil
}

// ruleList is retention rules, in the order in which they are tried.
type ruleList []cluster.RetentionRule

func (l ruleList) find(selector string) int {
	return slices.IndexFunc(l, func(r cluster.RetentionRule) bool { return r.Selector == selector })
}

// with returns the rules after a change. A new rule goes last, but before the one for all series.
func (l ruleList) with(change admin.RetentionChange) (ruleList, error) {
	rule := cluster.RetentionRule{Selector: strings.TrimSpace(change.Selector), KeepNanos: int64(change.Keep)}
	changed, at := slices.Clone(l), l.find(rule.Selector)
	switch {
	case change.Delete:
		return slices.DeleteFunc(changed, func(r cluster.RetentionRule) bool { return r.Selector == rule.Selector }), nil
	case at >= 0:
		changed[at] = rule
	case len(l) >= maxRetentionRules:
		return nil, cluster.Errorf(cluster.BadRequest, "there are %d retention rules, which is the limit", len(l))
	case l.find("") >= 0:
		at = l.find("")
		changed = slices.Insert(changed, at, rule)
	default:
		at, changed = len(l), append(changed, rule)
	}
	if err := changed.checkPrice(); err != nil && len(changed) > len(l) {
		return nil, err
	}
	err := changed.checkReached(at)
	if rest := l.find(""); err == nil && len(changed) > len(l) && rest >= 0 && l.checkReached(rest) == nil {
		err = changed.checkReached(rest + 1)
	}
	return changed, err
}

// checkPrice holds the rules to the budget of one request, since every group keeps them compiled.
func (l ruleList) checkPrice() error {
	var budget selector.Budget
	for _, r := range l {
		if err := budget.AddSelectors(r.Selector); err != nil {
			return cluster.Errorf(cluster.BadRequest, "selector: %v", err)
		}
	}
	return nil
}

// checkReached fails if a rule cannot be read, or if earlier rules leave it no series.
func (l ruleList) checkReached(at int) error {
	selectors := make([]selector.Selector, at+1)
	for i, r := range l[:at+1] {
		if r.Selector == "" {
			continue
		}
		var err error
		selectors[i], err = selector.Parse(r.Selector)
		if err != nil {
			return cluster.Errorf(cluster.BadRequest, "selector: %v", err)
		}
	}
	var earlier []string
	for _, i := range selectors[at].ShadowedBy(selectors[:at]) {
		earlier = append(earlier, l[i].Selector)
	}
	if earlier == nil {
		return nil
	}
	name := "the rest"
	if l[at].Selector != "" {
		name = l[at].Selector
	}
	return cluster.Errorf(cluster.BadRequest, "the rule for %s would never apply: all its series match %s, and the first rule "+
		"that matches decides. Set narrower rules before wider ones", name, strings.Join(earlier, " or "))
}

// expired returns dry runs that count all that the rules do not keep now.
func (l ruleList) expired(now int64) (losses []chart.Deletion) {
	var earlier []string
	for _, r := range l {
		if r.KeepNanos > 0 {
			losses = append(losses, chart.Deletion{
				Selectors: []string{r.Selector}, Except: slices.Clone(earlier), Start: math.MinInt64, End: now - r.KeepNanos, DryRun: true,
			})
		}
		earlier = append(earlier, r.Selector)
	}
	return losses
}

// losses returns dry runs that count what would expire now if the rule with a selector were changed. That is,
// for each rule that would keep some of its series for less time, their older points.
func (l ruleList) losses(changed ruleList, selector string, now int64) (losses []chart.Deletion) {
	var kept int64 // so far, of the series that the change is about
	if at := l.find(selector); at >= 0 {
		kept = l[at].KeepNanos
	} else if rest := l.find(""); rest >= 0 {
		kept = l[rest].KeepNanos
	}
	from, to := changed.find(selector), changed.find(selector)+1
	if from < 0 { // its series fall to the later rules
		from, to = l.find(selector), len(changed)
	}
	var earlier []string
	before, after := l.selectors(), changed.selectors()
	for i, r := range changed[:to] {
		widens := changed.find(selector) < 0 && !slices.Equal(before[r.Selector], after[r.Selector]) // it takes a bucket back
		if (i >= from || widens) && r.KeepNanos > 0 && (kept == 0 || r.KeepNanos < kept) {
			losses = append(losses, chart.Deletion{
				Selectors: []string{selector}, Only: r.Selector, Except: slices.Clone(earlier),
				Start: math.MinInt64, End: now - r.KeepNanos, DryRun: true,
			})
		}
		earlier = append(earlier, r.Selector)
	}
	return losses
}

// selectors maps each rule to the selectors that pick its series: see selector.RuleSelectors.
func (l ruleList) selectors() map[string][]string {
	var texts []string
	for _, r := range l {
		texts = append(texts, r.Selector)
	}
	selectors := map[string][]string{}
	for i, parts := range selector.RuleSelectors(texts) {
		selectors[texts[i]] = parts
	}
	return selectors
}

// spellOut replaces the rules that dry runs name with their selectors, as they are after a change. A rule that the
// change deletes has those from before it.
func spellOut(losses []chart.Deletion, before, after map[string][]string) (spelt []chart.Deletion) {
	all := func(rules ...string) (selectors []string) {
		for _, rule := range rules {
			switch {
			case after[rule] != nil:
				selectors = append(selectors, after[rule]...)
			case before[rule] != nil:
				selectors = append(selectors, before[rule]...)
			default:
				selectors = append(selectors, rule)
			}
		}
		return selectors
	}
	for _, d := range losses {
		d.Selectors, d.Except = all(d.Selectors...), all(d.Except...)
		for _, d.Only = range all(d.Only) {
			spelt = append(spelt, d)
		}
	}
	return spelt
}
