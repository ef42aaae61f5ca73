// Package write has a node's writes wait their turns, joins them, and takes their parts to the groups' leaders.
package write

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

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
	cfg      Config
	hub      hub
	awaited  awaited
	built    builtSteps
	hubParts prometheus.Counter
}

// New returns a Client, which also serves other nodes as a hub.
func New(cfg Config) *Client {
	c := &Client{cfg: cfg, awaited: awaited{parts: map[state.WriteID]*parcel{}}}
	c.hubParts = promauto.With(cfg.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "shardline_hub_parts_total", Help: "Parts of writes that this node has stored as a hub.",
	})
	cfg.Net.Handle(hubMethod, c.serveHub)
	home.AwaitedMethod.Handle(cfg.Net, c.awaited.serve)
	c.built.byGroup = map[cluster.GroupID][]home.Step{}
	home.StepsMethod.Handle(cfg.Net, c.built.serve)
	return c
}

// Tick implements Cluster.
func (c *Client) Tick() time.Duration { return c.cfg.Control.Tick() }

// UntilTick implements Cluster.
func (c *Client) UntilTick() time.Duration { return c.cfg.Control.UntilTick(c.Tick(), 0) }

// IsSlow implements Cluster. It goes by whole windows, or with a short age all live points would be.
func (c *Client) IsSlow(t int64) bool {
	topology := c.cfg.Control.Topology()
	offload, window := topology.Offload, topology.SliceNanos
	return offload != nil && cluster.WindowOf(t, window) < cluster.WindowOf(c.cfg.Runtime.Wall().UnixNano()-offload.After, window)
}

// NearPresent implements Cluster.
func (c *Client) NearPresent() (first, last int64) {
	return c.cfg.Control.Topology().NearPresent(c.cfg.Runtime.Wall().UnixNano())
}

// OnOutage implements Cluster.
func (c *Client) OnOutage(f func()) { c.cfg.Router.OnOutage(f) }

// Write stores the parts at once, and returns their outcomes when a cut covers them. After an error any part
// may have been stored. Large parts go straight into slice files.
func (c *Client) Write(ctx context.Context, parts []batch.Part) ([]batch.Outcome, error) {
	return c.WriteAs(ctx, state.Writer{}, parts)
}

// WriteAs is Write for a run of a restore, which groups refuse once it is over.
func (c *Client) WriteAs(ctx context.Context, by state.Writer, parts []batch.Part) ([]batch.Outcome, error) {
	// A group keeps receipts for longer than this, or knows that it has not, so a part that is sent again never counts as its own replay.
	ctx, cancel := c.cfg.Runtime.WithTimeout(ctx, chart.MaxTimeout)
	defer cancel()
	return c.sendAndWait(ctx, &Trip{Parts: parts, by: by, results: home.ResultsIn(ctx)})
}

func (c *Client) sendAndWait(ctx context.Context, trip *Trip) ([]batch.Outcome, error) {
	outcomes, errs, ended := make([]batch.Outcome, len(trip.Parts)), make([]error, len(trip.Parts)), sched.NewSignal()
	var landed atomic.Int64
	trip.Landed = func(landings []Landing) {
		for _, at := range landings {
			outcomes[at.Part], errs[at.Part] = at.Outcome, at.Err
		}
		if int(landed.Add(int64(len(landings)))) == len(outcomes) {
			ended.Notify()
		}
	}
	if len(trip.Parts) > 0 {
		c.Send(ctx, trip)
		_ = c.cfg.Runtime.Wait(context.Background(), ended, sched.Forever) // ctx ends the parts
	}
	if err := cmp.Or(errs...); err != nil {
		return nil, err
	}
	return outcomes, nil
}

func (c *Client) wrap(trip *Trip, number int, known cluster.Cut) *parcel {
	p, part := &parcel{trip: trip, number: number}, trip.Parts[number]
	p.Header = home.WriteHeader{
		Group: part.Group, ID: state.WriteID{High: c.cfg.Runtime.Rand(), Low: c.cfg.Runtime.Rand()},
		Points: part.Points, Sent: known[part.Group] + 1, By: trip.by, Modulus: part.Modulus, Generation: part.Generation,
		Results: trip.results,
	}
	if trip.by.Epoch == 0 { // a restore is fenced by its epoch
		p.Header.Gateway = c.cfg.Net.Self()
	}
	p.Part = part.Data
	return p
}

// backdate has the leaders ask about the parts, if a delete has begun since a cut.
func backdate(parcels []*parcel, since cluster.Cut, homes cluster.Homes) {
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
