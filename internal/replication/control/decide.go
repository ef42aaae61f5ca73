package control

import (
	"bytes"
	"context"

	"github.com/shardline/shardline/internal/model/cluster"
)

// Decide is Edit for a command that may take back one that timed out. That one may still be on its way, and would
// apply later if this one found nothing to change.
func (c *Client) Decide(ctx context.Context, f func(*cluster.Topology) error) error {
	changed := false
	err := c.Edit(ctx, func(t *cluster.Topology) error {
		before := t.Encode()
		err := f(t)
		changed = changed || !bytes.Equal(before, t.Encode())
		return err
	})
	if err != nil || changed {
		return err
	}
	if err := c.Supersede(ctx); err != nil {
		return err
	}
	return c.Edit(ctx, f)
}

// Supersede returns once the version after the latest is taken, so that no edit that was proposed before can apply.
// Topology then shows whether one has.
func (c *Client) Supersede(ctx context.Context) error {
	if _, err := c.ReadCut(ctx); err != nil {
		return err
	}
	_, err := c.ask(ctx, methodPropose, request{Command: command{Topology: c.Topology().Next().Encode()}})
	return c.explain(err)
}
