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

//go:generate go tool msgp -file lost.go -o lost_gen.go -io=false -tests=false
//msgp:vartuple LostRequest LostReply
//msgp:replace cluster.GroupID with:uint32

// LostMethod is served by package home. It needs cluster.Version8.
var LostMethod = rpc.NewMethod[LostRequest, LostReply]("home.Lost")

// LostRequest asks for records of lost spans, as a state.LostSelection does. ReadLost fills in its first three fields.
type LostRequest struct {
	Group             cluster.GroupID
	Index, Generation uint64
	Selectors         []string
	Exact             []series.Series
	Devices           []string
	First, Last       int64
	Clock             int64
	AllSent           bool
}

// LostReply answers that.
type LostReply struct{ Lost []retention.Lost }

// ReadLost returns the records that a request picks at a cut, or at a fresh one for nil. Before cluster.Version8 there are none.
func (c *Client) ReadLost(ctx context.Context, cut cluster.Cut, pick LostRequest) ([]retention.Lost, error) {
	fresh, t, err := c.readSnapshot(ctx)
	if err != nil || !t.Has(cluster.Version8) {
		return nil, err
	}
	if cut == nil {
		cut = fresh
	}
	pick.Generation = t.Generation()
	homes, found := t.HomesAt(len(cut)), make([][]retention.Lost, len(cut))
	err = sched.Each(c.Runtime, len(cut), len(cut), func(g int) error {
		req := pick
		req.Group, req.Index = cluster.GroupID(g), cut[g]
		isHome := func(d series.Device) bool { return homes.Of(d) == req.Group }
		req.Exact = slices.DeleteFunc(slices.Clone(pick.Exact), func(name series.Series) bool { return !isHome(name.Device) })
		if len(pick.Exact) > 0 && len(req.Exact) == 0 || len(req.Devices) > 0 && !slices.ContainsFunc(req.Devices, isHome) {
			return nil
		}
		reply, err := route.Call(ctx, c.Router, req.Group, LostMethod, &req)
		if err == nil {
			found[g] = reply.Lost
		}
		return err
	})
	return slices.Concat(found...), err
}

// divideLost returns the records for each of so many groups. All get the unnamed ones.
func divideLost(all []retention.Lost, t *cluster.Topology, groups int) [][]retention.Lost {
	homes, byGroup := t.HomesAt(groups), make([][]retention.Lost, groups)
	for _, lost := range all {
		switch {
		case !t.Has(cluster.Version8):
		case lost.Unnamed():
			for g := range byGroup {
				byGroup[g] = append(byGroup[g], lost)
			}
		default:
			g := homes.Of(lost.Series.Device)
			byGroup[g] = append(byGroup[g], lost)
		}
	}
	return byGroup
}
