package holder

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/space"
)

// Unlisted is a file that an open job has stored.
type Unlisted struct {
	Ref     *cluster.FileRef
	Copies  int                     // that it needs
	Holders func() []cluster.NodeID // that it gets if it has fewer
}

// ErrNoCopyLeft says that a job must make its files anew.
var ErrNoCopyLeft = cluster.Errorf(cluster.Unavailable, "no holder of a new file confirms its copy")

// Secure returns once each file has its copies on holders that serve. It copies a file that is short of them, and changes its Ref.
func (s *Store) Secure(ctx context.Context, files []Unlisted, serves func(cluster.NodeID) bool) error {
	found := s.findCopies(ctx, files, serves)
	return sched.Each(s.cfg.Runtime, len(files), saveWidth, func(i int) error {
		f := files[i]
		switch sources := found[f.Ref.ID]; {
		case len(sources) >= f.Copies:
			return nil
		case ctx.Err() != nil:
			return ctx.Err()
		case len(sources) == 0:
			return ErrNoCopyLeft
		default:
			f.Ref.Holders = f.Holders()
			return s.spread(ctx, *f.Ref, sources, f.Copies, space.Seal, func() {})
		}
	})
}

// findCopies returns the holders that confirm each file. It waits for no more of them than the files need.
func (s *Store) findCopies(ctx context.Context, files []Unlisted, serves func(cluster.NodeID) bool) map[cluster.FileID][]cluster.NodeID {
	named := map[cluster.NodeID][]Question{}
	for _, f := range files {
		for _, node := range f.Ref.Holders {
			if serves(node) {
				named[node] = append(named[node], Question{*f.Ref, Ever})
			}
		}
	}
	var (
		mu    sync.Mutex
		found = map[cluster.FileID][]cluster.NodeID{}
		nodes = slices.Sorted(maps.Keys(named))
	)
	ctx, enough := s.cfg.Runtime.WithTimeout(ctx, saveTimeout)
	defer enough()
	note := func(node cluster.NodeID, sound []cluster.FileID) {
		mu.Lock()
		defer mu.Unlock()
		for _, id := range sound {
			if !slices.Contains(found[id], node) {
				found[id] = append(found[id], node)
			}
		}
		if !slices.ContainsFunc(files, func(f Unlisted) bool { return len(found[f.Ref.ID]) < f.Copies }) {
			enough()
		}
	}
	_ = sched.Each(s.cfg.Runtime, len(nodes), len(nodes), func(i int) error {
		for {
			has, err := s.PresentOn(ctx, nodes[i], named[nodes[i]])
			if err != nil {
				return err
			}
			if note(nodes[i], has.Sound); len(has.Unread) == 0 {
				return nil
			}
		}
	})
	return found
}
