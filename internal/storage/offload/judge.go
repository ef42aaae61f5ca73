package offload

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/route"
	"github.com/shardline/shardline/internal/storage/holder"
)

const (
	// judgeTimeout is less than a group keeps a slice that it has passed on, so one of the two is seen to name it.
	judgeTimeout = 45 * time.Second
	judgeObjects = 32 << 10
)

// judgeInAll fails if a group is born meanwhile, which may have taken over a slice that its parent has dropped.
func (s *Service) judgeInAll(ctx context.Context, objects []object) ([]object, error) {
	groups := s.Control.Homes().Count
	dead, err := s.judge(ctx, objects, 0, groups)
	if err != nil {
		return nil, err
	}
	ctx, cancel := s.Runtime.WithTimeout(ctx, briefly)
	defer cancel()
	cut, err := s.Control.ReadCut(ctx)
	if err == nil && len(cut) != groups {
		err = errors.New("a group has split meanwhile")
	}
	return dead, err
}

// judge returns the objects that are dead in all of the groups [from, to).
func (s *Service) judge(ctx context.Context, objects []object, from, to int) ([]object, error) {
	ctx, cancel := s.Runtime.WithTimeout(ctx, judgeTimeout)
	defer cancel()
	replies := make([]*judgeReply, to-from)
	err := sched.Each(s.Runtime, len(replies), len(replies), func(i int) (err error) {
		group := cluster.GroupID(from + i)
		replies[i], err = route.Call(ctx, s.Control.Router(), group, judgeMethod, &judgeRequest{group, objects})
		return err
	})
	if err != nil {
		return nil, err
	}
	needed := map[object]bool{}
	for _, reply := range replies {
		for _, o := range reply.Needed {
			needed[o] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(objects), func(o object) bool { return needed[o] }), nil
}

// serveJudge returns the objects that the group names or may yet name. It will never need the others.
func (s *Service) serveJudge(ctx context.Context, req *judgeRequest) (*judgeReply, error) {
	g, err := s.Home.LedNow(ctx, req.Group)
	if err != nil {
		return nil, err
	}
	// In this order, a job that ends meanwhile is seen as open, or by its files.
	applied := g.State().Stats().Applied
	open := g.State().OpenJobs()
	named, local := map[object]bool{}, map[uint64]*cluster.FileRef{}
	for _, f := range g.State().FilesOf(cluster.SliceFile) {
		if o := f.Ref.Object; o != nil {
			named[object{cluster.Object{Group: o.Group, Job: o.Job}, f.Ref.Checksum}] = true
		} else if f.Live {
			local[f.Ref.Checksum] = f.Ref
		}
	}
	var (
		reply judgeReply
		twins []object
		refs  []cluster.FileRef
	)
	asked := map[uint64]bool{}
	for _, o := range req.Objects {
		if named[o] || o.Upload.Group == req.Group && (o.Upload.Job > applied || slices.Contains(open, o.Upload.Job)) {
			reply.Needed = append(reply.Needed, o)
		} else if ref := local[o.Checksum]; ref != nil {
			if twins = append(twins, o); !asked[o.Checksum] {
				refs, asked[o.Checksum] = append(refs, *ref), true
			}
		}
	}
	// An object with the bytes of a slice that should be on the nodes may be all that is left of it, as after an override.
	tallies := s.Files.Confirm(ctx, holder.Ask(refs, holder.Ever))
	for _, o := range twins {
		if tallies[local[o.Checksum].ID].Sound < g.Layout().DurableCopies() {
			reply.Needed = append(reply.Needed, o)
		}
	}
	if len(reply.Needed) == len(req.Objects) {
		return &reply, nil
	}
	return &reply, g.Settle(ctx, applied)
}
