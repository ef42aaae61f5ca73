package leaders

import (
	"context"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/route"
	"github.com/shardline/shardline/internal/storage/state"
)

// IDsPerEntry bounds an entry that brings IDs of deletes.
const IDsPerEntry = 4096

// DeleteID is what the cluster remembers of a delete that had an ID.
type DeleteID = state.DeleteID

// ownerOf picks among the first groups, so that no split moves an ID.
func (c *Client) ownerOf(id state.WriteID) cluster.GroupID {
	return cluster.GroupID(id.High % uint64(c.Control.Homes().First))
}

// claim logs IDs in the group that owns them, and returns what that holds for the last, once a cut covers it.
func (c *Client) claim(ctx context.Context, ids ...DeleteID) (DeleteID, error) {
	return c.callOwner(ctx, &ClaimRequest{Group: c.ownerOf(ids[0].ID), IDs: ids})
}

func (c *Client) callOwner(ctx context.Context, req *ClaimRequest) (DeleteID, error) {
	ctx, cancel := c.Runtime.WithTimeout(ctx, deleteStall)
	defer cancel()
	held, err := route.Call(ctx, c.Router, req.Group, ClaimMethod, req)
	if err != nil {
		return DeleteID{}, err
	}
	return *held, nil
}

// AdoptDeleteIDs gives the cluster the IDs of a backup. Those that it knows stay as they are. Repeating it is safe.
func (c *Client) AdoptDeleteIDs(ctx context.Context, ids []DeleteID) error {
	return eachBatch(ids, func(d DeleteID) cluster.GroupID { return c.ownerOf(d.ID) }, func(owner cluster.GroupID, some []DeleteID) error {
		_, err := c.callOwner(ctx, &ClaimRequest{Group: owner, IDs: some})
		return err
	})
}

// AdoptSpentIDs is AdoptDeleteIDs for those of which only the first half is left.
func (c *Client) AdoptSpentIDs(ctx context.Context, ids []uint64) error {
	return eachBatch(ids, func(high uint64) cluster.GroupID { return c.ownerOf(state.WriteID{High: high}) }, func(owner cluster.GroupID, some []uint64) error {
		_, err := c.callOwner(ctx, &ClaimRequest{Group: owner, Spent: some})
		return err
	})
}

// MirrorDeleteIDs leaves a standby with just the IDs of the backup that it shows.
func (c *Client) MirrorDeleteIDs(ctx context.Context, sb *cluster.Standby, ids []DeleteID, spent []uint64) error {
	idsOf, spentOf := map[cluster.GroupID][]DeleteID{}, map[cluster.GroupID][]uint64{}
	for _, d := range ids {
		owner := c.ownerOf(d.ID)
		idsOf[owner] = append(idsOf[owner], d)
	}
	for _, high := range spent {
		owner := c.ownerOf(state.WriteID{High: high})
		spentOf[owner] = append(spentOf[owner], high)
	}
	return c.inEveryGroup(ctx, func(group cluster.GroupID, _ uint64) error {
		wanted := ClaimRequest{Group: group, IDs: idsOf[group], Spent: spentOf[group]}
		_, err := route.Call(ctx, c.Router, group, MirrorMethod, &MirrorRequest{wanted, sb.Epoch, sb.Round == nil})
		return err
	})
}

// eachBatch divides IDs into the entries of their owners, and keeps their order.
func eachBatch[ID any](ids []ID, ownerOf func(ID) cluster.GroupID, send func(cluster.GroupID, []ID) error) error {
	byOwner := map[cluster.GroupID][]ID{}
	for _, id := range ids {
		owner := ownerOf(id)
		byOwner[owner] = append(byOwner[owner], id)
	}
	for _, owner := range slices.Sorted(maps.Keys(byOwner)) {
		for some := range slices.Chunk(byOwner[owner], IDsPerEntry) {
			if err := send(owner, some); err != nil {
				return err
			}
		}
	}
	return nil
}
