package write

import (
	"context"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/state"
)

// isOutdated reports whether a part's group has split since the modulus that the part was made with, or devices have moved.
func isOutdated(part batch.Part, known cluster.Cut, homes cluster.Homes) bool {
	if homes.Placed != nil {
		return part.Generation != homes.Generation()
	}
	return int(part.Group)+part.Modulus < len(known)
}

// writeHalved is WriteAs for parts of which some are outdated.
func (c *Client) writeHalved(ctx context.Context, by state.Writer, parts []batch.Part, known cluster.Cut, homes cluster.Homes) ([]batch.Outcome, error) {
	var (
		halves = make([]batch.Halves, len(parts))
		all    []batch.Part
		err    error
	)
	for i, part := range parts {
		if !isOutdated(part, known, homes) {
			all = append(all, part)
			continue
		}
		if homes.Placed != nil {
			halves[i], err = batch.Divide(part, homes)
		} else {
			halves[i], err = batch.Halve(part)
		}
		if err != nil {
			return nil, cluster.Errorf(cluster.BadRequest, "group %d: %v", part.Group, err)
		}
		all = append(all, halves[i].Parts...)
	}
	rest, err := c.WriteAs(ctx, by, all)
	if err != nil {
		return nil, err
	}
	outcomes := make([]batch.Outcome, len(parts))
	for i, h := range halves {
		if h.Parts == nil {
			outcomes[i], rest = rest[0], rest[1:]
		} else {
			outcomes[i], rest = h.Join(rest), rest[len(h.Parts):]
		}
	}
	return outcomes, nil
}

// followSplit stores a part that its group has refused for good. Covering the split gives the cut its child, and
// covering a transfer brings the topology that ended it.
func (c *Client) followSplit(ctx context.Context, by state.Writer, part batch.Part, split cluster.Position) (batch.Outcome, error) {
	if err := c.cfg.Control.Cover(ctx, []cluster.Position{split}); err != nil {
		return batch.Outcome{}, err
	}
	outcomes, err := c.WriteAs(ctx, by, []batch.Part{part})
	if err != nil {
		return batch.Outcome{}, err
	}
	return outcomes[0], nil
}
