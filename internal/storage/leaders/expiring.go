package leaders

import (
	"context"
	"math"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/selector"
)

var (
	errOlderLeader = cluster.Errorf(cluster.Unavailable, "a node of an older release leads some series, and cannot tell which of them would lose points")
	errOlderAsker  = cluster.Errorf(cluster.BadRequest, "this node's release cannot count a bucket's points during an upgrade: ask an upgraded node")
)

// CountExpiring counts the stored points that a narrowing would expire now, by the clocks of each group.
func (c *Client) CountExpiring(ctx context.Context, n *retention.Narrowing) (chart.Deleted, error) {
	cut, err := c.readCut(ctx)
	if err != nil {
		return chart.Deleted{}, err
	}
	// A leader that knows no narrowings counts all series in this range. That tells nothing, unless it finds no point.
	times := chart.Range{Start: math.MinInt64, End: c.Runtime.Wall().UnixNano() - n.KeepNanos}
	common := c.commonRequest(&chart.Deletion{Selectors: []string{""}, DryRun: true})
	common.Narrowing = n
	return c.deleteInGroups(ctx, common, times, cut, nil)
}

// checkAsker refuses what 0.4.0 sends to preview a rule for a bucket, as it would be counted too low.
func (req *DeleteRequest) checkAsker() error {
	texts := slices.Concat(req.Selectors, req.Except, []string{req.Only})
	if req.DryRun && req.Asker < cluster.Release5 && strings.Contains(strings.Join(texts, ""), selector.Release4Bucket) {
		return errOlderAsker
	}
	return nil
}
