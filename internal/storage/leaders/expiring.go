package leaders

import (
	"context"
	"math"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/retention"
)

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
