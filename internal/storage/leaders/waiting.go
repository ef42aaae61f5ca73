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
)

//go:generate go tool msgp -file waiting.go -o waiting_gen.go -io=false -tests=false
//msgp:vartuple WaitingRequest WaitingReply
//msgp:replace cluster.GroupID with:uint32

// WaitingMethod is served by package home. It needs cluster.Version8.
var WaitingMethod = rpc.NewMethod[WaitingRequest, WaitingReply]("home.Waiting")

// WaitingRequest asks which of some series have points that wait for their statistics, each before a time.
type WaitingRequest struct {
	Group  cluster.GroupID
	Index  uint64 // that the leader must have applied
	Series []series.Series
	Before []int64
}

// WaitingReply answers that.
type WaitingReply struct{ Series []series.Series }

// FindWaiting returns those of some records' series whose points would be due to expire by a clock, but wait for their statistics.
func (c *Client) FindWaiting(ctx context.Context, of []retention.Lost, clock int64) ([]series.Series, error) {
	if len(of) == 0 {
		return nil, nil
	}
	cut, t, err := c.readSnapshot(ctx)
	if err != nil || !t.HasRules {
		return nil, err
	}
	homes, policy := t.HomesAt(len(cut)), retention.NewPolicy(retention.Spell(t), nil)
	byGroup, found := make([][]series.Series, len(cut)), make([][]series.Series, len(cut))
	for _, lost := range of {
		g := homes.Of(lost.Series.Device)
		byGroup[g] = append(byGroup[g], lost.Series)
	}
	err = sched.Each(c.Runtime, len(cut), len(cut), func(g int) error {
		for some := range slices.Chunk(byGroup[g], valuesPerCall) {
			req := WaitingRequest{Group: cluster.GroupID(g), Index: cut[g], Series: some}
			for _, name := range some {
				req.Before = append(req.Before, retention.CountBack(clock, policy.Keep(name)))
			}
			reply, err := route.Call(ctx, c.Router, req.Group, WaitingMethod, &req)
			if err != nil {
				return err
			}
			found[g] = append(found[g], reply.Series...)
		}
		return nil
	})
	return slices.Concat(found...), err
}
