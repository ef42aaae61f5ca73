package retention

import (
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
)

// guard keeps every series that has a policy. Release 0.5.0 put it before the rules of a cluster that came from 0.3.0,
// if one named a bucket. Only a change that is counted removes it. Its second matcher tells it from an operator's rule.
var guard = cluster.RetentionRule{Selector: "{" + series.PolicyLabel + `!="",_for_bucket_rules=""}`}

func (l list) namesBucket() bool { return slices.ContainsFunc(spellAtRelease4(l), namesBucket) }

func (l list) withoutGuard() list {
	return slices.DeleteFunc(slices.Clone(l), func(r cluster.RetentionRule) bool { return r.Selector == guard.Selector })
}

func (l list) withGuard() list { return slices.Insert(l.withoutGuard(), 0, guard) }

// keepsGuard reports whether a change, which has made the rules after, leaves the guard of the rules before it.
func (c Change) keepsGuard(before, after list) bool {
	return before.find(guard.Selector) >= 0 && !c.Resume && c.Rule.Selector != guard.Selector && (after.namesBucket() || !before.namesBucket())
}
