// Package leaderstest sends the leaders what only earlier releases did, whose effects are still in stored data.
package leaderstest

import (
	"context"
	"crypto/sha256"
	"encoding/binary"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/route"
	"github.com/shardline/shardline/internal/storage/leaders"
	"github.com/shardline/shardline/internal/storage/state"
)

// DeleteUnclaimed makes a small delete as release 0.3.0 did, with no claim to its ID. It returns the points that went.
func DeleteUnclaimed(ctx context.Context, c *leaders.Client, d *chart.Deletion) (points int64, _ error) {
	cut, err := c.Control.ReadCut(ctx)
	if err != nil {
		return 0, err
	}
	sum := sha256.Sum256([]byte(d.ID))
	id := state.WriteID{High: binary.BigEndian.Uint64(sum[:]), Low: binary.BigEndian.Uint64(sum[8:])}
	for g, index := range cut {
		req := leaders.DeleteRequest{
			Group: cluster.GroupID(g), Index: index, ID: id, Digest: d.Digest, Selectors: d.Selectors, First: d.Start, Last: d.End - 1,
		}
		reply, err := route.Call(ctx, c.Router, req.Group, leaders.DeleteMethod, &req)
		if err == nil {
			err = c.Control.Cover(ctx, []cluster.Position{reply.Position})
		}
		if err != nil {
			return 0, err
		}
		points += reply.Done.Points
	}
	return points, nil
}
