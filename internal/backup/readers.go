package backup

import (
	"context"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
)

// A prune asks its cluster's nodes which actions they are running, and keeps out of their way. That only saves work.
// If it does not hear of one, a backup begins again, and a restore fails.

// announce has this node tell of an action until end is called.
func (a *action) announce(r reader) (end func()) {
	r.Store, r.Nonce = a.req.Store.URL, a.Runtime.Rand()
	s := a.Service
	s.mu.Lock()
	defer s.mu.Unlock()
	s.readers = append(s.readers, r)
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.readers = slices.DeleteFunc(s.readers, func(other reader) bool { return other == r })
	}
}

func (s *Service) serveReaders(context.Context, *rpc.Empty) (*readersReply, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return &readersReply{Readers: slices.Clone(s.readers)}, nil
}

// askReaders returns the backups that are being read, and whether one is being added to this store.
func (a *action) askReaders(ctx context.Context) (inUse []string, adding bool) {
	ctx, cancel := a.Runtime.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	nodes := a.Control.Topology().Nodes
	heard := make([][]reader, len(nodes))
	_ = sched.Each(a.Runtime, len(nodes), len(nodes), func(i int) error {
		if nodes[i].State == cluster.Removed {
			return nil
		}
		if reply, err := call(ctx, a.Service, nodes[i].ID, readersMethod, &rpc.Empty{}); err == nil {
			heard[i] = reply.Readers
		}
		return nil
	})
	for _, r := range slices.Concat(heard...) {
		inUse, adding = append(inUse, r.Backup), adding || r.Adding && r.Store == a.req.Store.URL
	}
	return inUse, adding
}
