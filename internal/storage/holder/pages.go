package holder

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/net/scatter"
	"github.com/shardline/shardline/internal/storage/paged"
)

// mostPageBytes bounds what one call may ask of a holder's memory.
const mostPageBytes = 8 << 20

// Helper is a task that reads the pages that it needs of others' slices from their holders. Any other fetches the whole files.
type Helper interface{ Helps() bool }

// readsAtHolders reports whether a task reads a slice in that way.
func (s *Store) readsAtHolders(task paged.Task, ref *cluster.FileRef) bool {
	h, ok := task.(Helper)
	return ok && h.Helps() && !slices.Contains(ref.Holders, s.cfg.Net.Self())
}

// atHolders is the paged.Remote of a slice on other nodes. The slice's own checksums cover what it brings.
type atHolders struct {
	store *Store
	ref   atomic.Pointer[cluster.FileRef] // as its latest reader knew it
}

// retainAtHolders is retain for such a slice. The caller has s.mu.
func (s *Store) retainAtHolders(ref *cluster.FileRef) *cached {
	c := s.retainNamed(nameAtHolders(ref), func() *cached {
		from := &atHolders{store: s}
		return &cached{pages: s.pager.OpenAtHolders(ref.ID.String(), ref.Size, from), from: from}
	})
	if known := c.from.ref.Load(); known == nil || !slices.Equal(known.Holders, ref.Holders) {
		c.from.ref.Store(&cluster.FileRef{ID: ref.ID, Size: ref.Size, Checksum: ref.Checksum, Holders: slices.Clone(ref.Holders)})
	}
	return c
}

func nameAtHolders(ref *cluster.FileRef) remoteName {
	return remoteName{id: ref.ID, checksum: ref.Checksum}
}

// Near implements paged.Remote.
func (*atHolders) Near(int64, int64) bool { return false }

// ReadAt implements paged.Remote. Its bytes count against the budget of the query.
func (a *atHolders) ReadAt(ctx context.Context, dst []byte, offset int64) error {
	if err := rpc.Take(ctx, int64(len(dst))); err != nil {
		return err
	}
	cfg, ref := &a.store.cfg, a.ref.Load()
	ctx, cancel := cfg.Runtime.WithTimeout(ctx, chunkTimeout)
	defer cancel()
	r := &pageRead{net: cfg.Net, dst: dst, task: [1]scatter.Task{{Sites: scatter.AnyOf(ref.Holders)}}}
	r.request, _ = (&pagesRequest{ref.ID, ref.Size, ref.Checksum, offset, int64(len(dst))}).MarshalMsg(nil)
	r.task[0].Key = ref.Checksum ^ uint64(offset/mostPageBytes) | 1
	nodes := cfg.Scatter.NewSession(nil)
	if err := nodes.Run(ctx, r, r.task[:]); err != nil || !r.filled {
		return cluster.Errorf(cluster.Unavailable, "no holder gave the bytes of slice %v at offset %d: %v", ref.ID, offset, nodes.LastFailure)
	}
	a.store.pageBytes.Add(float64(len(dst)))
	return nil
}

// pageRead is the scatter.Exchange of a ReadAt.
type pageRead struct {
	net     rpc.Caller
	request []byte
	task    [1]scatter.Task
	dst     []byte
	filled  bool
}

func (r *pageRead) Withdraw(int32) bool { return !r.task[0].Running() }

func (r *pageRead) Request(node cluster.NodeID, _ []int32) func(context.Context) (*scatter.Reply, error) {
	return func(ctx context.Context) (*scatter.Reply, error) {
		data, err := r.net.Call(ctx, node, pagesMethod, slices.Clone(r.request))
		if err != nil {
			return nil, err
		}
		if len(data) != len(r.dst) {
			return nil, fmt.Errorf("got %d bytes, want %d", len(data), len(r.dst))
		}
		return &scatter.Reply{Accept: func(int) error {
			copy(r.dst, data)
			buffers.Put(data)
			r.filled = true
			return nil
		}}, nil
	}
}

// servePages reads through the cache, and takes no turn on a core: the helper is there because those are taken.
func (s *Store) servePages(ctx context.Context, _ cluster.NodeID, data []byte) ([]byte, error) {
	var req pagesRequest
	if _, err := req.UnmarshalMsg(data); err != nil {
		return nil, err
	}
	if req.Offset < 0 || req.Bytes < 0 || req.Bytes > min(mostPageBytes, req.Size-req.Offset) {
		return nil, cluster.Errorf(cluster.BadRequest, "slice %v has no %d bytes at offset %d to give", req.ID, req.Bytes, req.Offset)
	}
	var held *cached
	ref := &cluster.FileRef{ID: req.ID, Size: req.Size, Checksum: req.Checksum}
	s.mu.Lock()
	if c := s.copies[req.ID]; c.serves(ref) {
		held, _ = s.retain(c, ref) // it fails only for another file's copy
	}
	s.mu.Unlock()
	if held == nil {
		return nil, errNoCopy(req.ID)
	}
	defer held.pages.Release()
	session := s.pager.Begin(ctx, paged.Chore{Born: s.cfg.Runtime.Now()})
	defer session.End()
	pages := buffers.Get(int(req.Bytes))[:req.Bytes]
	return pages, session.ReadAt(held.pages, pages, req.Offset, slice.Points)
}
