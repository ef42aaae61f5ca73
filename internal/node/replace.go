package node

import (
	"context"

	"github.com/shardline/shardline/internal/gateway/write"
	"github.com/shardline/shardline/internal/model/chart"
)

// Replace is write.Client.Replace. It holds about so many bytes of points at a time.
func (n *Node) Replace(ctx context.Context, r *chart.Replacement, stepBytes int64) (chart.Replaced, error) {
	return n.Writer.Replace(ctx, r, write.ReplaceOptions{StepBytes: stepBytes, ReadToken: n.Query.ReadToken})
}
