package retention

import (
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/selector"
)

// NameIn returns the selector under which a topology has a rule, or is to have it. Before cluster.Release4 all replicas match
// a rule's text by the faulty matcher of 0.3.0, so a new one is respelt. It keeps that name, and answers to both.
func NameIn(t *cluster.Topology, rule cluster.RetentionRule, deleting bool) (string, error) {
	respelt, asText := selector.Respell(rule.Selector), !t.Has(cluster.Release4)
	switch at := list(t.Retention).find(rule.Selector); {
	case at >= 0 && asText && respelt != rule.Selector && !deleting && shorter(rule.KeepNanos, t.Retention[at].KeepNanos):
		return "", cluster.Errorf(cluster.BadRequest, "an older release set this rule, and its pattern may match more series than it names. "+
			"Delete it and set it again, or shorten it when the upgrade is complete: see `shardline admin upgrade`")
	case at < 0 && (asText || list(t.Retention).find(respelt) >= 0):
		return respelt, nil
	}
	return rule.Selector, nil
}
