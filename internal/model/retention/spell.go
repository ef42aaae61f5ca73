package retention

import (
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
)

// Spell returns the rules that the groups are to log, but for their KeepFrom. It does for all replicas what each
// release might do a little otherwise. A rule may become several of one name.
func Spell(t *cluster.Topology) []Rule {
	rules := SpellList(t.Retention)
	if slices.Contains(Unconfirmed(t), true) {
		rules = append(rules, spellFormer(t.FormerReading(), t.Retention)...)
	}
	for i := range rules {
		rules[i].Resets = t.RetentionResets
	}
	return rules
}

// SpellAlike reports whether two topologies have the same rules, with the same meaning.
func SpellAlike(a, b *cluster.Topology) bool {
	return slices.Equal(a.Retention, b.Retention) && a.FormerReading() == b.FormerReading() && a.RetentionResets == b.RetentionResets && a.StandbyClock() == b.StandbyClock()
}

// Unconfirmed says of each rule in force whether it may have kept more before an upgrade. While one may, the list
// keeps what either reading of it does.
func Unconfirmed(t *cluster.Topology) []bool {
	marks := make([]bool, len(t.Retention))
	for i, r := range t.Retention {
		marks[i] = t.FormerReading() != 0 && (r == guard || mayDiffer(r, t.FormerReading()))
	}
	return marks
}

func mayDiffer(r cluster.RetentionRule, former cluster.Version) bool {
	return slices.ContainsFunc(spellAtRelease4([]cluster.RetentionRule{r}), func(part Rule) bool {
		return namesBucket(part) || part.Selector != "" && len(part.Conditions) == 0
	}) || former < cluster.Version3 && !selector.LoggedAlike(r.Selector)
}

// spellFormer reads a list as a cluster at an earlier version did.
func spellFormer(v cluster.Version, list []cluster.RetentionRule) []Rule {
	switch {
	case v == cluster.Version3:
		return spellAtRelease4(list)
	case slices.ContainsFunc(spellAtRelease4(list), namesBucket): // older replicas cannot tell which series that protects
		return slices.Insert(asText(list), 0, Rule{Selector: "{" + series.PolicyLabel + `!=""}`})
	}
	return asText(list)
}

// SpellList is Spell for rules that are all confirmed. Whoever has rules but no topology uses this.
func SpellList(list []cluster.RetentionRule) (rules []Rule) {
	for _, r := range list {
		parts, err := selector.RuleParts(r.Selector)
		if err != nil { // it might have protected anything
			parts, r.KeepNanos = []selector.Part{{}}, 0
		}
		for _, part := range parts {
			rules = append(rules, Rule{
				Selector: r.Selector, KeepNanos: r.KeepNanos, Parsed: true, Conditions: part.Conditions(),
				Current: true, Yields: part.Yields, Takes: part.Takes,
			})
		}
	}
	takes := false
	for i := range slices.Backward(rules) { // most lists thus stay plain
		rules[i].Yields, takes = rules[i].Yields && takes, takes || rules[i].Takes
	}
	return rules
}

func spellAtRelease4(list []cluster.RetentionRule) (rules []Rule) {
	texts := make([]string, len(list))
	for i, r := range list {
		texts[i] = r.Selector
	}
	for i, parts := range selector.Release4Selectors(texts) {
		for _, text := range parts {
			rule := Rule{Selector: list[i].Selector, Parsed: true}
			if conditions, err := selector.Release4Conditions(text); err == nil { // or it keeps all
				rule.Conditions, rule.KeepNanos = conditions, list[i].KeepNanos
			}
			rules = append(rules, rule)
		}
	}
	return rules
}

func asText(list []cluster.RetentionRule) (rules []Rule) {
	for _, r := range list {
		rules = append(rules, Rule{Selector: r.Selector, KeepNanos: r.KeepNanos})
	}
	return rules
}

func namesBucket(r Rule) bool {
	return slices.ContainsFunc(r.Conditions, func(c selector.Condition) bool { return c.Label == selector.Release4Bucket })
}
