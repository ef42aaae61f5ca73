package leaders

import (
	"context"
	"slices"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/replication/route"
	"github.com/shardline/shardline/internal/storage/state"
)

//go:generate go tool msgp -file spared.go -o spared_gen.go -io=false -tests=false
//msgp:vartuple BestowRequest SparedRequest SparedReply
//msgp:replace cluster.GroupID with:uint32

// Package home serves these. They need cluster.Version7.
var (
	BestowMethod = rpc.NewMethod[BestowRequest, rpc.Empty]("home.Bestow")
	SparedMethod = rpc.NewMethod[SparedRequest, SparedReply]("home.Spared")
)

// BestowRequest has a Modulus and a Generation as a part of a write has.
type BestowRequest struct {
	Group      cluster.GroupID
	Modulus    int
	Generation uint64
	Entry      state.Bestow
}

// SparedRequest asks for the values in [First, Last] that some series have spared, or will have by the time Clock.
type SparedRequest struct {
	Group             cluster.GroupID
	Index, Generation uint64
	Selectors         []string
	Devices           []string // sorted; if not empty, only these count
	First, Last       int64
	Clock             int64
}

// SparedReply answers that.
type SparedReply struct{ Values []retention.Spared }

// valuesPerCall keeps a call small, though each value may be 4 KiB of text.
const valuesPerCall = 1024

// ModulusOf returns what a part for one of so many groups must say of the homes by which it was made.
func ModulusOf(homes cluster.Homes, group, groups int) int {
	modulus := homes.OfParts().Count
	if group >= modulus || group+modulus < groups { // it has come of a split
		return 2 * modulus
	}
	return modulus
}

// readSnapshot returns a fresh cut, and a topology that has its generation.
func (c *Client) readSnapshot(ctx context.Context) (cluster.Cut, *cluster.Topology, error) {
	for {
		before := c.Control.Topology()
		cut, err := c.readCut(ctx)
		if t := c.Control.Topology(); err != nil || t.ReadsAs(before) {
			return cut, t, err
		}
	}
}

// Bestow logs each of an entry's values and records of lost spans in its home group, and returns once a cut covers them. It may be repeated.
// If since is not nil, a group refuses them after a bar that is later than that cut.
func (c *Client) Bestow(ctx context.Context, entry state.Bestow, since cluster.Cut) error {
	if len(entry.Values)+len(entry.Lost) == 0 {
		return nil
	}
	cut, t, err := c.readSnapshot(ctx)
	if err != nil {
		return err
	}
	if since != nil && len(since) != len(cut) {
		return cluster.Errorf(cluster.Overloaded, "a group has just split")
	}
	homes, byGroup := t.HomesAt(len(cut)), make([][]retention.Spared, len(cut))
	for _, v := range entry.Values {
		g := homes.Of(v.Series.Device)
		byGroup[g] = append(byGroup[g], v)
	}
	lost := divideLost(entry.Lost, t, len(cut))
	return sched.Each(c.Runtime, len(cut), len(cut), func(g int) error {
		req := BestowRequest{Group: cluster.GroupID(g), Modulus: ModulusOf(homes, g, len(cut)), Generation: t.Generation(), Entry: entry}
		if since != nil {
			req.Entry.Awaited = since[g] + 1
		}
		req.Entry.Lost = nil
		for req.Entry.Values = range retention.ChunkSpared(byGroup[g], valuesPerCall) {
			if _, err := route.Call(ctx, c.Router, req.Group, BestowMethod, &req); err != nil {
				return err
			}
		}
		req.Entry.Values = nil
		for req.Entry.Lost = range slices.Chunk(lost[g], valuesPerCall) {
			if _, err := route.Call(ctx, c.Router, req.Group, BestowMethod, &req); err != nil {
				return err
			}
		}
		return nil
	})
}

// ListSpared returns the values that a request picks.
func (c *Client) ListSpared(ctx context.Context, pick SparedRequest) ([]retention.Spared, error) {
	cut, t, err := c.readSnapshot(ctx)
	if err != nil || !t.Has(cluster.Version7) {
		return nil, err
	}
	return c.readSpared(ctx, cut, t, pick)
}

func (c *Client) readSpared(ctx context.Context, cut cluster.Cut, t *cluster.Topology, pick SparedRequest) ([]retention.Spared, error) {
	pick.Generation = t.Generation()
	homes, found := t.HomesAt(len(cut)), make([][]retention.Spared, len(cut))
	err := sched.Each(c.Runtime, len(cut), len(cut), func(g int) error {
		req := pick
		req.Group, req.Index = cluster.GroupID(g), cut[g]
		isHome := func(d series.Device) bool { return homes.Of(d) == req.Group }
		if len(req.Devices) > 0 && !slices.ContainsFunc(req.Devices, isHome) {
			return nil
		}
		reply, err := route.Call(ctx, c.Router, req.Group, SparedMethod, &req)
		if err == nil {
			found[g] = reply.Values
		}
		return err
	})
	return slices.Concat(found...), err
}
