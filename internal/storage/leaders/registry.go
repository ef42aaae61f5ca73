package leaders

import (
	"context"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/registry"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/replication/route"
)

// Package home serves these.
var (
	PutMethod  = rpc.NewMethod[registry.Put, registry.Outcome]("home.Put")
	ScanMethod = rpc.NewMethod[registry.Scan, registry.Page]("home.Scan")
)

// Put changes the registry, and returns once a cut covers that.
func (c *Client) Put(ctx context.Context, put *registry.Put) (*registry.Outcome, error) {
	if c.Control.Topology().Standby != nil {
		if _, err := c.Control.ReadCut(ctx); err != nil {
			return nil, err
		}
	}
	if sb := c.Control.Topology().Standby; sb != nil && (put.Space == registry.Boards || put.Space == registry.Rules || put.Space == registry.Grants && sb.Tokens) {
		return nil, cluster.StandbyRefusal(cluster.BadRequest)
	}
	put.SuitVersion(c.Control.Topology())
	return route.Call(ctx, c.Router, registry.Group, PutMethod, put)
}

// Scan returns the next items of a table. With the last page they include every Put that had ended before this call.
// SuspendedTo then has any suspension that they need.
func (c *Client) Scan(ctx context.Context, space registry.Space, after uint64) (*registry.Page, error) {
	cut, err := c.Control.ReadCut(ctx)
	if err != nil {
		return new(registry.Page), err
	}
	page, err := route.Call(ctx, c.Router, registry.Group, ScanMethod, &registry.Scan{Space: space, After: after, Index: cut[registry.Group]})
	if err == nil && page.Restarted {
		_, err = c.Control.ReadCut(ctx) // brings the latest topology
	}
	return page, err
}

// ReadTable returns a copy of one, with every Put that had ended before this call.
func (c *Client) ReadTable(ctx context.Context, space registry.Space) (*registry.Table, error) {
	table := new(registry.Table)
	for more := true; more; {
		page, err := c.Scan(ctx, space, table.Latest())
		if err != nil {
			return nil, err
		}
		for _, it := range page.Items {
			table.Set(it)
		}
		more = page.More
	}
	return table, nil
}

// Terms returns those of a lease, as of the call or later.
func (c *Client) Terms(ctx context.Context) (registry.Terms, error) {
	_, err := c.Control.ReadCut(ctx)
	t := c.Control.Topology()
	return registry.Terms{Revocations: t.Revocations, SuspendedTo: t.SuspendedGrants}, err
}

// SuspendedTo is cluster.Topology.SuspendedGrants, as this node knows it. It never waits.
func (c *Client) SuspendedTo() uint64 { return c.Control.Topology().SuspendedGrants }

// ResumeGrants ends their suspension.
func (c *Client) ResumeGrants(ctx context.Context) error {
	return c.Control.Edit(ctx, func(t *cluster.Topology) error {
		t.SuspendedGrants = 0
		return nil
	})
}

// AnnounceRevocation gives cluster.Topology.Revocations a value which it has never had.
func (c *Client) AnnounceRevocation(ctx context.Context) error {
	return c.Control.Edit(ctx, func(t *cluster.Topology) error {
		t.Revocations = t.Version
		return nil
	})
}
