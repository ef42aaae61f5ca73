package node

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/retention"
)

// rulesTimeout bounds the wait for the control group, also in a preview, whose count may take far longer.
const rulesTimeout = 20 * time.Second

// ErrRulesChanged refuses a change whose preview is out of date.
var ErrRulesChanged = errors.New("the retention rules have changed since the preview, so nothing was changed")

// Retention returns the committed rules.
func (n *Node) Retention(ctx context.Context) ([]admin.RetentionRule, error) {
	_, err := n.Control.ReadCut(ctx)
	return retentionOf(n.Control.Topology()), err
}

func retentionOf(t *cluster.Topology) []admin.RetentionRule {
	rules, unconfirmed := []admin.RetentionRule{}, retention.Unconfirmed(t)
	for i, r := range t.Retention {
		rules = append(rules, admin.RetentionRule{Selector: r.Selector, Keep: time.Duration(r.KeepNanos), Unconfirmed: unconfirmed[i]})
	}
	for _, r := range t.Suspended {
		rules = append(rules, admin.RetentionRule{Selector: r.Selector, Keep: time.Duration(r.KeepNanos), Suspended: true})
	}
	return rules
}

// ChangeRetention sets or deletes one rule.
func (n *Node) ChangeRetention(ctx context.Context, req admin.RetentionChange) ([]admin.RetentionRule, error) {
	change, _, err := n.checkChange(ctx, req)
	if err != nil {
		return nil, err
	}
	err = n.Control.Decide(ctx, func(t *cluster.Topology) error {
		next, basis := *t, retention.Basis(t)
		if err := change.Apply(&next); err != nil {
			return err
		}
		// An edit is run again if the answer to it is lost, and then finds nothing left to change.
		if req.Basis != "" && req.Basis != basis && retention.Basis(&next) != basis {
			return ErrRulesChanged
		}
		*t = next
		return nil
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
func (n *Node) PreviewRetention(ctx context.Context, req admin.RetentionChange) (admin.Loss, error) {
	change, before, err := n.checkChange(ctx, req)
	if err != nil {
		return admin.Loss{}, err
	}
	after, loss := before.Next(), admin.Loss{Basis: retention.Basis(before)}
	if err := change.Apply(after); err != nil {
		return admin.Loss{}, err
	}
	for _, narrowing := range retention.Narrowings(before, after) {
		counted, err := n.Leaders.CountExpiring(ctx, &narrowing)
		if err != nil {
			return admin.Loss{}, err
		}
		loss.Series, loss.Points, loss.Spared = loss.Series+counted.Series, loss.Points+counted.Points, loss.Spared+counted.Spared
	}
	return loss, nil
}

// checkChange returns a change that is well formed, with the committed topology.
func (n *Node) checkChange(ctx context.Context, req admin.RetentionChange) (change retention.Change, _ *cluster.Topology, _ error) {
	rule := cluster.RetentionRule{Selector: strings.TrimSpace(req.Selector), KeepNanos: int64(req.Keep)}
	switch {
	case req.Suspended || req.Resume && req != admin.RetentionChange{Resume: true, Basis: req.Basis}:
		return change, nil, cluster.Errorf(cluster.BadRequest, "resume goes with no other field, and only a restore or an override suspends rules")
	case req.Reset && req != admin.RetentionChange{Reset: true, Basis: req.Basis}:
		return change, nil, cluster.Errorf(cluster.BadRequest, "reset goes with no other field")
	case req.Keep < 0:
		return change, nil, cluster.Errorf(cluster.BadRequest, "keep_ns is negative")
	case rule.Selector == "" && req.Selector != "":
		return change, nil, cluster.Errorf(cluster.BadRequest, "selector: it is blank")
	}
	ctx, cancel := n.Home.Runtime.WithTimeout(ctx, rulesTimeout)
	defer cancel()
	if _, err := n.Control.ReadCut(ctx); err != nil {
		return change, nil, err
	}
	rule.Selector = retention.NameIn(n.Control.Topology(), rule.Selector)
	isAbsent := func(t *cluster.Topology) bool {
		return req.Delete && !slices.ContainsFunc(slices.Concat(t.Retention, t.Suspended), func(r cluster.RetentionRule) bool { return r.Selector == rule.Selector })
	}
	if isAbsent(n.Control.Topology()) { // the rule may be on its way
		if err := n.Control.Supersede(ctx); err != nil {
			return change, nil, err
		}
	}
	t := n.Control.Topology()
	if isAbsent(t) {
		return change, nil, cluster.Errorf(cluster.BadRequest, "no rule has the selector %q", strings.TrimSpace(req.Selector))
	}
	return retention.Change{Rule: rule, Delete: req.Delete, Resume: req.Resume, Reset: req.Reset}, t, nil
}
