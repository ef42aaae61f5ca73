package retention

import (
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
)

// guard keeps every series that has a policy. Release 0.3.0 cannot match a bucket, and its leaders log the topology's rules as
// they stand. So while one may lead, what Spell protects must be in that list too. Every release takes the guard for an
// ordinary rule, and only a change that is counted removes it. Its second matcher tells it from an operator's rule.
var guard = cluster.RetentionRule{Selector: "{" + series.PolicyLabel + `!="",_for_bucket_rules=""}`}

func (l list) namesBucket() bool { return slices.ContainsFunc(spellAtRelease4(l), namesBucket) }

func (l list) withoutGuard() list {
	return slices.DeleteFunc(slices.Clone(l), func(r cluster.RetentionRule) bool { return r.Selector == guard.Selector })
}

func (l list) withGuard() list { return slices.Insert(l.withoutGuard(), 0, guard) }

func needsGuard(t *cluster.Topology) bool {
	return !t.Has(cluster.Release4) && list(t.Retention).namesBucket()
}

// Unguarded reports whether a leader of release 0.3.0 would expire what Spell keeps. An older release has then set the rules.
func Unguarded(t *cluster.Topology) bool { return needsGuard(t) && t.Retention[0] != guard }

// Guard mends a topology that is Unguarded, and not yet published.
func Guard(t *cluster.Topology) {
	if Unguarded(t) {
		t.Retention = list(t.Retention).withGuard()
	}
}

// keepsGuard reports whether a change, which has made the rules after, leaves the guard of the rules before it.
func (c Change) keepsGuard(before, after list) bool {
	return before.find(guard.Selector) >= 0 && !c.Resume && c.Rule.Selector != guard.Selector && (after.namesBucket() || !before.namesBucket())
}

func (c Change) checkGuard(t *cluster.Topology) error {
	if c.Rule.Selector == guard.Selector && (!c.Delete || needsGuard(t)) {
		return cluster.Errorf(cluster.BadRequest, "the cluster sets this rule itself, and keeps it while another names a bucket "+
			"and a node may go back to release 0.3.0: see `shardline admin upgrade`")
	}
	return nil
}
