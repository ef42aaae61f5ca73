package offload

import (
	"cmp"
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

// named returns the slices that a group has in a store, with only their objects, checksums and perhaps sizes.
func (s *Service) named(ctx context.Context, group cluster.GroupID, store uint64) ([]cluster.FileRef, error) {
	ctx, cancel := s.Runtime.WithTimeout(ctx, briefly)
	defer cancel()
	reply, err := route.Call(ctx, s.Control.Router(), group, namedMethod, &namedRequest{group, store})
	if err != nil {
		return nil, err
	}
	refs := make([]cluster.FileRef, len(reply.Needed))
	for i, o := range reply.Needed {
		o.Upload.Store = store
		if refs[i] = (cluster.FileRef{Object: &o.Upload, Checksum: o.Checksum}); i < len(reply.Sizes) {
			refs[i].Size = reply.Sizes[i]
		}
	}
	return refs, nil
}

func (s *Service) serveNamed(ctx context.Context, req *namedRequest) (*judgeReply, error) {
	g, err := s.Home.LedNow(ctx, req.Group)
	if err != nil {
		return nil, err
	}
	var reply judgeReply
	for _, f := range g.State().FilesOf(cluster.SliceFile) {
		if f.Ref.Offloaded() && f.Ref.StoreID() == req.Store {
			reply.Needed, reply.Sizes = append(reply.Needed, objectOf(f.Ref)), append(reply.Sizes, f.Ref.Size)
		}
	}
	return &reply, nil
}

func objectOf(ref *cluster.FileRef) object {
	return object{cluster.Object{Group: ref.Object.Group, Job: ref.Object.Job}, ref.Checksum}
}

// judge returns those of some objects that are dead in all groups. It fails if a group is born meanwhile, which may
// have taken over a slice that its parent has dropped.
func (s *Service) judge(ctx context.Context, objects []object) ([]object, error) {
	ctx, cancel := s.Runtime.WithTimeout(ctx, judgeTimeout)
	defer cancel()
	replies := make([]*judgeReply, s.Control.Homes().Count)
	err := sched.Each(s.Runtime, len(replies), len(replies), func(i int) (err error) {
		group := cluster.GroupID(i)
		replies[i], err = route.Call(ctx, s.Control.Router(), group, judgeMethod, &judgeRequest{group, objects})
		return err
	})
	if err != nil {
		return nil, err
	}
	if cut, err := s.Control.ReadCut(ctx); err != nil || len(cut) != len(replies) {
		return nil, cmp.Or(err, errors.New("a group has been born meanwhile"))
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
		if f.Ref.Offloaded() {
			named[objectOf(f.Ref)] = true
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
