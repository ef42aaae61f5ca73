package home

import (
	"context"

	"github.com/shardline/shardline/internal/storage/leaders"
)

// A delete from before cluster.Version3 claimed no ID, and only the groups' records of its progress stop a repeat.
// Where those cannot go, a claim takes their place, which has the repeat refused.

// claimBeforeForgetting must precede a delete that can make the group forget the progress of earlier ones.
func (r *replica) claimBeforeForgetting(ctx context.Context) error {
	if r.claimedAll.Load() || r.state.DeletionCount() < r.deletionLimit()/2 { // many deletes may be under way
		return nil
	}
	owners := leaders.Client{Runtime: r.svc.Runtime, Control: r.svc.Control, Router: r.svc.Router, Log: r.svc.Log}
	err := owners.AdoptDeleteIDs(ctx, r.state.UnclaimedIDs())
	r.claimedAll.Store(err == nil)
	return err
}
