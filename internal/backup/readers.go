package backup

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/backup/archive"
	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
)

// An action that cannot store a lease, as with a key that may only read, leaves one with every node of its cluster.
// A prune asks all nodes, and needs answers from most. A node of an older release knows
// neither call, and counts as one that is down.

// readers is what a node has heard of such actions.
type readers struct {
	rt    sched.Runtime
	mu    locks.Mutex[readers]
	until map[reader]time.Duration
}

func handleReaders(rt sched.Runtime, net rpc.Network) {
	r := &readers{rt: rt, until: map[reader]time.Duration{}}
	readingMethod.Handle(net, r.serveReading)
	readersMethod.Handle(net, r.serveReaders)
}

func (r *readers) forgetLapsed() {
	now := r.rt.Now()
	maps.DeleteFunc(r.until, func(_ reader, until time.Duration) bool { return until <= now })
}

func (r *readers) serveReading(_ context.Context, req *readingRequest) (*rpc.Empty, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.until[req.Reader] = r.rt.Now() + time.Duration(req.ForNanos)
	r.forgetLapsed()
	return &rpc.Empty{}, nil
}

func (r *readers) serveReaders(context.Context, *rpc.Empty) (*readersReply, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.forgetLapsed()
	return &readersReply{Readers: slices.Collect(maps.Keys(r.until))}, nil
}

// callAll returns the replies of the nodes that answer soon.
func callAll[Req, Reply any, PReq rpc.Message[Req], PReply rpc.Message[Reply]](ctx context.Context, s *Service,
	method rpc.Method[Req, Reply, PReq, PReply], req *Req,
) []*Reply {
	ctx, cancel := s.Runtime.WithTimeout(ctx, archive.RenewEvery)
	defer cancel()
	nodes := s.Control.Topology().Nodes
	replies := make([]*Reply, len(nodes))
	_ = sched.Each(s.Runtime, len(nodes), len(nodes), func(i int) error {
		if nodes[i].State == cluster.Removed {
			return nil
		}
		if reply, err := call(ctx, s, nodes[i].ID, method, req); err == nil {
			replies[i] = reply
		}
		return nil
	})
	return slices.DeleteFunc(replies, func(r *Reply) bool { return r == nil })
}

// leaseFromNodes keeps this cluster's prunes from a backup until it is released, or this node fails.
func (a *action) leaseFromNodes(ctx context.Context, id string) (release func()) {
	self := reader{Store: a.req.Store.URL, Backup: id, Nonce: a.Runtime.Rand()}
	tell := func(ctx context.Context, life time.Duration) {
		callAll(ctx, a.Service, readingMethod, &readingRequest{Reader: self, ForNanos: int64(life)})
	}
	tell(ctx, archive.LeaseLife)
	ctx, stop := context.WithCancel(ctx)
	a.Runtime.Go(func() {
		for sched.Sleep(ctx, a.Runtime, archive.RenewEvery) == nil {
			tell(ctx, archive.LeaseLife)
		}
	})
	return func() {
		stop()
		tell(context.WithoutCancel(ctx), 0)
	}
}

func liveNodes(t *cluster.Topology) (n int) {
	for _, node := range t.Nodes {
		if node.State != cluster.Removed && node.State != cluster.Dead {
			n++
		}
	}
	return n
}

// leasedFromNodes returns the backups of this store that such actions read. A store has many spellings, so it is also
// known by the backups that it has.
func (a *action) leasedFromNodes(ctx context.Context) (ids []string, _ error) {
	replies := callAll(ctx, a.Service, readersMethod, &rpc.Empty{})
	if t := a.Control.Topology(); 2*len(replies) <= liveNodes(t) {
		return nil, cluster.Errorf(cluster.Overloaded, "only %d of %d nodes say which backups they are reading", len(replies), liveNodes(t))
	}
	var all []reader
	for _, reply := range replies {
		all = append(all, reply.Readers...)
	}
	if len(all) == 0 {
		return nil, ctx.Err()
	}
	stored, err := archive.IDs(ctx, a.store)
	for _, r := range all {
		if r.Store == a.req.Store.URL || slices.Contains(stored, r.Backup) {
			ids = append(ids, r.Backup)
		}
	}
	return ids, err
}
