package leaders

import (
	"context"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/route"
	"github.com/shardline/shardline/internal/storage/state"
)

const idsPerEntry = 4096

// DeleteID is what the cluster remembers of a delete that had an ID.
type DeleteID = state.DeleteID

// ownerOf picks among the first groups, so that no split moves an ID.
func (c *Client) ownerOf(id state.WriteID) cluster.GroupID {
	return cluster.GroupID(id.High % uint64(c.Control.Homes().First))
}

// claim logs IDs in the group that owns them, and returns what that holds for the last, once a cut covers it.
func (c *Client) claim(ctx context.Context, ids ...DeleteID) (DeleteID, error) {
	ctx, cancel := c.Runtime.WithTimeout(ctx, deleteStall)
	defer cancel()
	group := c.ownerOf(ids[0].ID)
	held, err := route.Call(ctx, c.Router, group, ClaimMethod, &ClaimRequest{group, ids})
	if err != nil {
		return DeleteID{}, err
	}
	return *held, nil
}

// AdoptDeleteIDs gives the cluster the IDs of a backup. Those that it knows stay as they are. Repeating it is safe.
func (c *Client) AdoptDeleteIDs(ctx context.Context, ids []DeleteID) error {
	byOwner := map[cluster.GroupID][]DeleteID{}
	for _, d := range ids {
		byOwner[c.ownerOf(d.ID)] = append(byOwner[c.ownerOf(d.ID)], d)
	}
	for _, group := range slices.Sorted(maps.Keys(byOwner)) {
		for some := range slices.Chunk(byOwner[group], idsPerEntry) {
			if _, err := c.claim(ctx, some...); err != nil {
				return err
			}
		}
	}
	return nil
}
