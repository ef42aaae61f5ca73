package regroup

import (
	"context"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/route"
)

// Recall returns the latest placement that a topology or any of some groups has, or nil. An override of the control group
// can lose whole rounds, and a group that has settled one has erased what it gave, or acknowledged writes to what it took.
//
// Each group first applies its index in the cut, if that has one. The control group need not work.
func Recall(ctx context.Context, rt sched.Runtime, router *route.Router, t *cluster.Topology, cut cluster.Cut, groups []cluster.GroupID) (*cluster.Placement, error) {
	ctx, cancel := rt.WithTimeout(ctx, callTimeout)
	defer cancel()
	replies := make([]*Recalled, len(groups))
	err := sched.Each(rt, len(groups), callWidth, func(i int) (err error) {
		req := &RecallRequest{Group: groups[i], Generation: t.Generation()}
		if int(req.Group) < len(cut) {
			req.Index = cut[req.Group]
		}
		replies[i], err = route.Call(ctx, router, req.Group, RecallMethod, req)
		return err
	})
	if err != nil {
		return nil, err
	}
	latest := t.Homes()
	for _, reply := range replies {
		if reply.Later != nil && reply.Later.Generation > latest.Generation() {
			latest.Placed = reply.Later
		}
	}
	if latest.Placed != nil && !latest.Placed.Fits(len(t.Groups)) {
		return nil, cluster.Errorf(cluster.BadRequest, "devices have moved to groups that no running node knows: start a lost node on a copy of its directory")
	}
	return latest.Placed, nil
}
