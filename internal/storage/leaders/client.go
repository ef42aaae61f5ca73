// Package leaders does, from any node, what takes the leaders of all home groups: seals, deletes, pins and fences.
// Package home has the leaders' side.
package leaders

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/replication/control"
	"github.com/shardline/shardline/internal/replication/route"
	"github.com/shardline/shardline/internal/storage/state"
)

// Client is safe for concurrent use.
type Client struct {
	Runtime sched.Runtime
	Control *control.Client
	Router  *route.Router
	Log     *slog.Logger
	// FloorDelay is how long a leader keeps a snapshot that nobody renews.
	FloorDelay time.Duration
	// LeaveBehind, unless it is nil, ends SendLost. It records what the statistics lose that a rename does not take along.
	LeaveBehind func(context.Context, SparedRequest, series.Renaming) error

	erasures erasures
}

// Seal returns once every point acknowledged before the call is in slice files.
func (c *Client) Seal(ctx context.Context) error {
	return c.inEveryGroup(ctx, func(group cluster.GroupID, index uint64) error { return c.SealGroup(ctx, group, index) })
}

// SealGroup returns once a cut has a group's points up to some index in slice files.
func (c *Client) SealGroup(ctx context.Context, group cluster.GroupID, index uint64) error {
	sealed, err := route.Call(ctx, c.Router, group, SealMethod, &Question{group, index})
	if err != nil {
		return err
	}
	return c.Control.Cover(ctx, []cluster.Position{*sealed})
}

// Summary describes a group, as its leader sees it. Any node may ask.
func (c *Client) Summary(ctx context.Context, group cluster.GroupID) (*Summary, error) {
	return route.Call(ctx, c.Router, group, SummaryMethod, &Question{Group: group})
}

// Hold keeps a cut readable for another chart.SnapshotLife. It fails with cluster.SnapshotExpired once the cut is lost.
func (c *Client) Hold(ctx context.Context, cut cluster.Cut) error {
	lost := make([]error, len(cut))
	err := sched.Each(c.Runtime, len(cut), len(cut), func(g int) error {
		_, err := route.Call(ctx, c.Router, cluster.GroupID(g), HoldMethod, &Question{cluster.GroupID(g), cut[g]})
		lost[g] = err
		return err
	})
	if at := slices.IndexFunc(lost, func(err error) bool { return cluster.Is(err, cluster.SnapshotExpired) }); at >= 0 {
		return lost[at]
	}
	return err
}

// KeepHolding renews a cut until ctx ends or the cut is lost, and returns why.
func (c *Client) KeepHolding(ctx context.Context, cut cluster.Cut, fresh bool) error {
	every := c.FloorDelay / 12
	// A fresh cut needs no help for a while, but an older one may be about to expire.
	for first := !fresh; first || sched.Sleep(ctx, c.Runtime, every) == nil; first = false {
		limited, cancel := c.Runtime.WithTimeout(ctx, every)
		err := c.Hold(limited, cut)
		cancel()
		if cluster.Is(err, cluster.SnapshotExpired) {
			return err
		}
		if err != nil && ctx.Err() == nil {
			c.Log.Warn("a snapshot could not be renewed", "error", err)
		}
	}
	return ctx.Err()
}

// AwaitRetention returns once every group applies the rules that this node knows, or later ones.
func (c *Client) AwaitRetention(ctx context.Context) error {
	_, err := c.ExpiryTime(ctx)
	return err
}

// Fence opens, renews or closes a restore's epoch in all groups, and returns the points that its attempt has brought
// back. It fails with cluster.BadRequest if the epoch is over.
func (c *Client) Fence(ctx context.Context, fence state.Fence) (restored int64, _ error) {
	var sum atomic.Int64
	err := c.inEveryGroup(ctx, func(group cluster.GroupID, _ uint64) error {
		reply, err := route.Call(ctx, c.Router, group, FenceMethod, &FenceRequest{group, fence})
		if err == nil {
			sum.Add(reply.Restored)
		}
		return err
	})
	return sum.Load(), err
}
