package leaders

import (
	"context"
	"math"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/replication/route"
)

// ExpiryTime waits until every group has logged this node's rules, and returns the latest time from which any counts its
// cut-offs back. That is zero if none has said.
func (c *Client) ExpiryTime(ctx context.Context) (int64, error) {
	var (
		mu     locks.Mutex[RetentionReply]
		latest int64
	)
	version := c.Control.Topology().Version
	err := c.inEveryGroup(ctx, func(group cluster.GroupID, _ uint64) error {
		reply, err := route.Call(ctx, c.Router, group, RetentionMethod, &Question{group, version})
		if err != nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		latest = max(latest, reply.Reached)
		return nil
	})
	return latest, err
}

// CountExpiring counts the stored points that a narrowing would expire now, by the clocks of each group.
func (c *Client) CountExpiring(ctx context.Context, n *retention.Narrowing) (chart.Deleted, error) {
	cut, err := c.readCut(ctx)
	if err != nil {
		return chart.Deleted{}, err
	}
	times := chart.Range{Start: math.MinInt64, End: c.Runtime.Wall().UnixNano() - n.KeepNanos}
	common := c.commonRequest(&chart.Deletion{Selectors: []string{""}, DryRun: true})
	common.Narrowing = n
	return c.deleteInGroups(ctx, common, times, cut, nil)
}
