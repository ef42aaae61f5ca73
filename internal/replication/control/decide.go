package control

import (
	"bytes"
	"context"

	"github.com/shardline/shardline/internal/model/cluster"
)

type leftKey struct{}

// OnBehalf returns a context whose edits end as soon as left reports true. The context itself may end only later.
func OnBehalf(ctx context.Context, left func() bool) context.Context {
	return context.WithValue(ctx, leftKey{}, left)
}

// abandoned fails if an edit's caller has given up. It may since have taken the edit back, in a version that the edit has just read.
func abandoned(ctx context.Context) error {
	if left, ok := ctx.Value(leftKey{}).(func() bool); ctx.Err() != nil || ok && left() {
		return cluster.Errorf(cluster.Unavailable, "the change was given up")
	}
	return nil
}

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
