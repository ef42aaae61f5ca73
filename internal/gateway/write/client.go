// Package write takes the parts of a write request to their groups' leaders.
package write

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/replication/control"
	"github.com/shardline/shardline/internal/replication/route"
	"github.com/shardline/shardline/internal/storage/home"
	"github.com/shardline/shardline/internal/storage/state"
)

// Config is what a Client runs on.
type Config struct {
	Runtime    sched.Runtime
	Net        rpc.Network
	Router     *route.Router
	Control    *control.Client
	Metrics    prometheus.Registerer
	BulkPoints int // a part this large may take long to store, and so travels alone
	HubParts   int // so many small parts for one block of groups go by way of its hub
}

// Client is a node's way to write to any group.
type Client struct {
	cfg                 Config
	live, backfill, hub platform
	took                atomic.Int64 // by the last write that ended, for each of its parts
	awaited             awaited
	hubParts            prometheus.Counter
}

// New returns a Client, which also serves other nodes as a hub.
func New(cfg Config) *Client {
	c := &Client{
		cfg:      cfg,
		awaited:  awaited{rt: cfg.Runtime, writes: map[uint64]context.Context{}},
		live:     platform{crowd: liveCrowd, shortest: tick, longest: tick, patience: tick / 2},
		backfill: platform{crowd: backfillCrowd, shortest: shortestTick, longest: tick, patience: tick / 2},
		hub:      platform{crowd: liveCrowd, shortest: shortestTick, longest: hubTick, patience: hubTick},
	}
	c.hubParts = promauto.With(cfg.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "shardline_hub_parts_total", Help: "Parts of writes that this node has stored as a hub.",
	})
	cfg.Net.Handle(hubMethod, c.serveHub)
	home.AwaitedMethod.Handle(cfg.Net, c.awaited.serve)
	return c
}

// Write stores the parts and returns their outcomes once a cut covers them. After an error any part
// may have been stored. Large parts go straight into slice files.
func (c *Client) Write(ctx context.Context, parts []batch.Part) ([]batch.Outcome, error) {
	return c.WriteAs(ctx, state.Writer{}, parts)
}

// WriteAs is Write for a run of a restore, which groups refuse once it is over.
func (c *Client) WriteAs(ctx context.Context, by state.Writer, parts []batch.Part) ([]batch.Outcome, error) {
	// A group keeps receipts for longer than this, or knows that it has not, so a part that is sent again never counts as its own replay.
	ctx, cancel := c.cfg.Runtime.WithTimeout(ctx, chart.MaxTimeout)
	defer cancel()
	known, err := c.recentCut(ctx)
	if err == nil && slices.ContainsFunc(parts, func(p batch.Part) bool { return int(p.Group) >= len(known) }) {
		known, err = c.cfg.Control.ReadCut(ctx) // the map is newer than the cut
	}
	if err != nil {
		return nil, cluster.AsError(err)
	}
	homes := c.cfg.Control.Topology().Homes()
	if slices.ContainsFunc(parts, func(p batch.Part) bool { return isOutdated(p, known, homes) }) {
		return c.writeHalved(ctx, by, parts, known, homes)
	}
	began := c.cfg.Runtime.Now()
	defer func() { c.took.Store(int64(c.cfg.Runtime.Now()-began) / int64(max(1, len(parts)))) }()
	pace, at := c.inCompany(c.paceOf(parts), began)
	if at != nil {
		defer at.leave()
	}
	write := c.cfg.Runtime.Rand()
	c.awaited.add(ctx, write)
	defer c.awaited.remove(write)
	parcels := c.wrap(write, by, parts, known)
	// A sender that is still there has outlasted the deletes in the known cut. Any other may have given up before them.
	if from := leftSender(ctx); from != nil {
		backdate(parcels, c.cfg.Control.CutBefore(from.Arrived), c.cfg.Control.Homes())
	}
	c.postToHubs(ctx, parcels)
	c.post(parcels, pace, at)
	err = c.collect(ctx, parcels)
	if err == nil && pace == straggling { // it was logged with a tick's writes, and can share their cut
		c.coverTick(uncovered(parcels))
	}
	if err == nil {
		err = c.cover(ctx, parcels)
	}
	if err != nil {
		return nil, cluster.AsError(err)
	}
	outcomes := make([]batch.Outcome, len(parts))
	for i := range parcels {
		receipt := parcels[i].receipt
		o := &receipt.Outcome
		outcomes[i] = batch.Outcome{Replays: o.Replays, Replayed: receipt.Replayed, Conflicts: o.Conflicts, TooOld: o.TooOld, NoRoom: o.NoRoom}
		if receipt.Moved {
			if outcomes[i], err = c.followSplit(ctx, by, parts[i], receipt.Position); err != nil {
				return nil, cluster.AsError(err)
			}
		}
	}
	return outcomes, nil
}

func (c *Client) wrap(write uint64, by state.Writer, parts []batch.Part, known cluster.Cut) []parcel {
	var gateway cluster.NodeID
	if by.Epoch == 0 { // a restore is fenced by its epoch
		gateway = c.cfg.Net.Self()
	}
	parcels, typed := make([]parcel, len(parts)), c.cfg.Control.Topology().Has(cluster.Release6)
	for i, part := range parts {
		id := state.WriteID{High: write, Low: c.cfg.Runtime.Rand()}
		parcels[i].Header = home.WriteHeader{
			Group: part.Group, ID: id, Points: part.Points, Sent: known[part.Group] + 1, By: by, Modulus: part.Modulus, Gateway: gateway,
			Generation: part.Generation,
		}
		if parcels[i].Part = part.Data; !typed {
			parcels[i].Part = batch.Untyped(part.Data)
		}
	}
	return parcels
}

// backdate has the leaders ask about the parts, if a delete has begun since a cut.
func backdate(parcels []parcel, since cluster.Cut, homes cluster.Homes) {
	for i := range parcels {
		h := &parcels[i].Header
		group := h.Group
		for int(group) >= max(len(since), homes.First) { // a child's log goes on from its parent's
			group = homes.ParentOf(group)
		}
		h.Arrived = 1
		if int(group) < len(since) {
			h.Arrived += since[group]
		}
	}
}

// recentCut returns a cut from before the present, and seldom more than a heartbeat before.
func (c *Client) recentCut(ctx context.Context) (cluster.Cut, error) {
	if known := c.cfg.Control.KnownCut(); len(known) > 0 && c.cfg.Control.InContact() {
		return known, nil
	}
	return c.cfg.Control.ReadCut(ctx)
}
