package control

import (
	"context"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/registry"
)

// SuspendIfOverridden must come before the control group takes a position of the registry's group for true, by a cut or by
// a reign. An override that was cut short may have restarted that group while this one had no majority to hear of it.
// covered is the group's index in the cut.
func (c *Client) SuspendIfOverridden(ctx context.Context, covered uint64, at cluster.Position) error {
	isOverridden := func(t *cluster.Topology) bool {
		return at.Group == registry.Group && t.Has(cluster.Version8) && cluster.Leapt(covered, at.Index) && cluster.Leapt(t.Reign(at.Group).Term, at.Term)
	}
	if !isOverridden(c.Topology()) {
		return nil
	}
	ctx, cancel := c.cfg.Runtime.WithTimeout(ctx, roundLimit)
	defer cancel()
	return c.Edit(ctx, func(t *cluster.Topology) error {
		if isOverridden(t) {
			registry.SuspendGrants(t, cluster.Cut{registry.Group: covered})
		}
		return nil
	})
}
