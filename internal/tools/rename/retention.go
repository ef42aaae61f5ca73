package rename

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/retention"
)

// Each group moves its cut-offs at its own moments, so an old series may still show points that the new one refuses. Those
// that are past retention under both names are therefore left to expire where they are. No clock decides what is erased.

// expiryLag is well over the time for which a due point still shows.
const expiryLag = 5 * time.Minute

// checkRetention refuses a move into a rule that would drop points, and leaves out those that have only due ones.
func (c *Change) checkRetention(ctx context.Context, in *client.Client, moves []*Move) (left []*Move, _ error) {
	policies := c.policies()
	if len(policies) == 0 {
		return nil, errors.New("it is not certain what the retention rules keep: see `shardline admin retention`, and confirm them first")
	}
	if !slices.ContainsFunc(c.Retention, func(r admin.RetentionRule) bool { return r.Keep > 0 && !r.Suspended }) {
		return moves, nil
	}
	now, err := clockOf(ctx, in)
	if err != nil {
		return nil, err
	}
	for _, m := range moves {
		var keeps []int64
		for _, policy := range policies {
			old, next := policy.Keep(keyOf(m.From)), policy.Keep(keyOf(m.To))
			if from := retention.CountBack(now, next); (old == 0 || old > next) && m.First < from {
				return nil, fmt.Errorf("retention would drop the points of %s before %s: change its rule, or move only later ones with --start", m.To, client.At(time.Unix(0, from)))
			}
			keeps = append(keeps, old, next)
		}
		if !slices.Contains(keeps, 0) {
			m.keep = slices.Max(keeps)
		}
		if m.Last >= retention.CountBack(now, m.keep) || uint64(m.Last-m.First) > uint64(expiryLag) { // or a clock that is ahead would hide them
			left = append(left, m)
		}
	}
	return left, nil
}

// policies returns what the rules in force may mean. There is more than one only while some are unconfirmed.
func (c *Change) policies() []retention.Policy {
	var (
		rules       []cluster.RetentionRule
		unconfirmed []bool
	)
	for _, r := range c.Retention {
		if !r.Suspended {
			rules, unconfirmed = append(rules, cluster.RetentionRule{Selector: r.Selector, KeepNanos: int64(r.Keep)}), append(unconfirmed, r.Unconfirmed)
		}
	}
	return retention.Readings(rules, unconfirmed)
}

// keptFrom returns a time from which no group's cut-off refuses points yet.
func keptFrom(ctx context.Context, in *client.Client, keep int64) (int64, error) {
	if keep == 0 {
		return math.MinInt64, nil
	}
	now, err := clockOf(ctx, in)
	return retention.CountBack(now, keep), err
}

// clockOf returns a node's time, if this machine agrees. Groups go by a majority, so one clock must not decide.
func clockOf(ctx context.Context, in *client.Client) (int64, error) {
	scope := exactly([]client.Series{{Name: "_"}}, 0, 0)
	scope.Start, scope.End = "now-1s", "now"
	answer, err := in.Aggregate(ctx, &client.AggregateRequest{Scope: scope, Functions: []client.Function{client.Count}})
	if err != nil {
		return 0, err
	}
	if off := time.Since(time.Unix(0, answer.End)).Abs(); off > expiryLag {
		return 0, fmt.Errorf("a node's clock and this machine's differ by %v, so it is not certain what retention keeps: set the one that is wrong", off.Round(time.Second))
	}
	return answer.End, nil
}
