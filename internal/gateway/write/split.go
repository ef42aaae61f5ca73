package write

import (
	"context"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/cluster"
)

// isOutdated reports whether a part's group has split since the modulus that the part was made with, or devices have moved.
func isOutdated(part batch.Part, known cluster.Cut, homes cluster.Homes) bool {
	if homes.Placed != nil {
		return part.Generation != homes.Generation()
	}
	return int(part.Group)+part.Modulus < len(known)
}

// resend stores parts in place of one of a trip's, for the same senders.
func (c *Client) resend(ctx context.Context, trip *Trip, number int, parts []batch.Part) ([]batch.Outcome, error) {
	again := &Trip{Parts: parts, Arrived: trip.Arrived, by: trip.by, since: trip.since, results: trip.results}
	if trip.Standing != nil {
		again.Standing = func(int) Standing { return trip.Standing(number) }
	}
	return c.sendAndWait(ctx, again)
}

// checkDivisible has the posts of an outdated part go apart, if the sender of one has left. A delete could otherwise
// keep out one half while another is stored, and the other senders could not be told their replays.
func (t *Trip) checkDivisible(part int) error {
	if t.IsJoined != nil && t.IsJoined(part) && t.Standing(part).Left {
		return cluster.Errorf(cluster.Overloaded, "devices have left group %d", t.Parts[part].Group).Because(cluster.NoneStored)
	}
	return nil
}

// sendHalved stores a part that is outdated.
func (c *Client) sendHalved(ctx context.Context, trip *Trip, number int, homes cluster.Homes) (batch.Outcome, error) {
	if err := trip.checkDivisible(number); err != nil {
		return batch.Outcome{}, err
	}
	part := trip.Parts[number]
	if homes.Placed == nil {
		homes = cluster.ByHash(2 * part.Modulus)
	}
	halves, err := batch.Divide(part, homes)
	if err != nil {
		return batch.Outcome{}, cluster.Errorf(cluster.BadRequest, "group %d: %v", part.Group, err)
	}
	outcomes, err := c.resend(ctx, trip, number, halves.Parts)
	if err != nil {
		return batch.Outcome{}, partlyStored(err)
	}
	return halves.Join(outcomes), nil
}

// followSplit stores a part that its group has refused for good. Covering the split gives the cut its child, and
// covering a transfer brings the topology that ended it.
func (c *Client) followSplit(ctx context.Context, p *parcel) (batch.Outcome, error) {
	if err := c.cfg.Control.Cover(ctx, []cluster.Position{p.receipt.Position}); err != nil {
		return batch.Outcome{}, err
	}
	if err := p.trip.checkDivisible(p.number); err != nil {
		return batch.Outcome{}, err
	}
	outcomes, err := c.resend(ctx, p.trip, p.number, p.trip.Parts[p.number:p.number+1])
	if err != nil {
		return batch.Outcome{}, err
	}
	return outcomes[0], nil
}
