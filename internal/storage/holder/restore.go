package holder

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/admission/pace"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/space"
)

// Restore makes sure that a durable copy is here, of a file that has so many now. All such calls together take half of
// what the disk, the link and the cores can give, and those for offloaded files as much. The files with the fewest copies go first.
func (s *Store) Restore(ctx context.Context, ref *cluster.FileRef, copies int) error {
	return s.RestoreSoon(ctx, ctx, ref, copies)
}

// ErrPostponed says that a file's turn has not come.
var ErrPostponed = errors.New("other files come first")

// RestoreSoon is Restore, but returns ErrPostponed if its turn has not come when patience ends. That must end with ctx.
func (s *Store) RestoreSoon(ctx, patience context.Context, ref *cluster.FileRef, copies int) error {
	turns, use := s.repairing, space.Copy
	if ref.Offloaded() { // the store may hang, or have more than the disks can take, and repairs and writes must go on
		turns, use = s.recalling, space.Backfill
	}
	if copies <= 1 && !ref.Offloaded() {
		s.lastCopies.Add(1)
		defer s.lastCopies.Add(-1)
	}
	s.awaitOwnMerge(patience, ref)
	for s.inherit(ctx, ref); !s.hasSoundCopy(ctx, ref); {
		if patience.Err() != nil {
			return cmp.Or(ctx.Err(), ErrPostponed)
		}
		stream, err := turns.Begin(patience, copies)
		if err != nil {
			continue
		}
		if release := s.tryClaim(ref.ID); release != nil {
			defer release()
			defer stream.End()
			g := gait{chunk: chunkBytes, stream: stream, patience: chunkTimeout}
			return s.ifStillAbsent(ctx, ref, use, func() error { return s.pull(ctx, ref, g) })
		}
		stream.End() // whoever has the claim may need its place
		release, err := s.claim(ctx, ref.ID)
		if err != nil {
			return err
		}
		release()
	}
	return nil
}

// rest follows each burst of repairs. They also give way to queries, but not while a further fault could stop the service or lose a file.
func (s *Store) rest(worked time.Duration) {
	_ = s.cfg.Background.Spend(context.Background(), pace.Repair, pace.Step{Core: worked})
	_ = s.cfg.Turns.YieldWhile(context.Background(), func() bool { return s.lastCopies.Load() == 0 && (s.Restored == nil || s.Restored()) })
}

// CopyTo is Restore on another node. It gives up when that node is gone.
func (s *Store) CopyTo(ctx context.Context, node cluster.NodeID, ref *cluster.FileRef, copies int) error {
	ctx, stop := s.cfg.Scatter.Peers.While(ctx, node)
	defer stop()
	_, err := pullMethod.Call(ctx, s.cfg.Net, node, &pullRequest{File: *ref, Use: space.Copy, Copies: copies})
	return err
}

// leastUsedFirst orders a file's holders so that this node's pulls spread over them, and avoid one that is slow.
func (s *Store) leastUsedFirst(ref *cluster.FileRef) []cluster.NodeID {
	turn := ref.Checksum % uint64(max(1, len(ref.Holders)))
	nodes := slices.Concat(ref.Holders[turn:], ref.Holders[:turn])
	s.mu.Lock()
	defer s.mu.Unlock()
	slices.SortStableFunc(nodes, func(a, b cluster.NodeID) int { return cmp.Compare(s.sources[a], s.sources[b]) })
	return nodes
}

func (s *Store) countPull(node cluster.NodeID, change int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sources[node] += change
}
