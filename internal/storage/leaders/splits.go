package leaders

import (
	"context"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/route"
)

// followSplits has do work on the groups of a cut, and then on those that have been born meanwhile, until there are none.
// do must have a cut cover what it did. A child then either began with that done, or is in the next cut.
func (c *Client) followSplits(ctx context.Context, cut cluster.Cut, do func(cut cluster.Cut, from int) error) error {
	for from := 0; from < len(cut); {
		if err := do(cut, from); err != nil {
			return err
		}
		from = len(cut)
		var err error
		cut, err = c.readCut(ctx)
		if err != nil {
			return err
		}
	}
	return nil
}

// followRounds repeats followSplits until no device has changed its group meanwhile. It keeps the generation in a request.
func (c *Client) followRounds(ctx context.Context, cut cluster.Cut, req *DeleteRequest, do func(cut cluster.Cut, from int) error) error {
	for ; ; req.Again = true {
		if req.Generation = c.Control.Topology().Generation(); req.Generation != 0 { // each group must have applied its part in that round
			var err error
			if cut, err = c.readCut(ctx); err != nil {
				return err
			}
		}
		if err := c.followSplits(ctx, cut, do); err != nil || c.Control.Topology().Generation() == req.Generation {
			return err
		}
	}
}

func (c *Client) readCut(ctx context.Context) (cluster.Cut, error) {
	ctx, cancel := c.Runtime.WithTimeout(ctx, deleteStall)
	defer cancel()
	return c.Control.ReadCut(ctx)
}

// inEveryGroup runs do for all groups at once, with each one's index in a fresh cut. See followSplits.
func (c *Client) inEveryGroup(ctx context.Context, do func(group cluster.GroupID, index uint64) error) error {
	cut, err := c.readCut(ctx)
	if err != nil {
		return err
	}
	return c.followSplits(ctx, cut, func(cut cluster.Cut, from int) error {
		return sched.Each(c.Runtime, len(cut)-from, len(cut), func(i int) error { return do(cluster.GroupID(from+i), cut[from+i]) })
	})
}

// Position returns a group's position at a committed index, which says whether it had split by then.
func (c *Client) Position(ctx context.Context, group cluster.GroupID, index uint64) (*cluster.Position, error) {
	return route.Call(ctx, c.Router, group, PositionMethod, &Question{group, index})
}
