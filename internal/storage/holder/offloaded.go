package holder

import (
	"context"
	"io"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/shardline/shardline/internal/model/cluster"
)

// mostRemotes is how many offloaded slices keep their directories and pages in memory.
const mostRemotes = 16 << 10

type remoteName struct {
	cluster.Object
	checksum uint64
}

func newRemotes() *simplelru.LRU[remoteName, *cached] {
	remotes, _ := simplelru.NewLRU(mostRemotes, func(_ remoteName, c *cached) { c.pages.Release() }) // it fails only for a size of zero
	return remotes
}

// retainRemote is retain for a slice that is read from its store. The caller has s.mu.
func (s *Store) retainRemote(ref *cluster.FileRef) *cached {
	name := remoteName{*ref.Object, ref.Checksum}
	c, known := s.remotes.Get(name)
	if !known {
		c = &cached{pages: s.pager.OpenRemote(ref.ID.String(), ref.Size, s.cfg.Remote.File(ref))}
		if !s.pager.Keeps() {
			return c
		}
		s.remotes.Add(name, c)
	}
	c.pages.Retain()
	return c
}

// recall stores a copy of an offloaded slice. The caller has claimed the ID.
func (s *Store) recall(ctx context.Context, ref *cluster.FileRef, g gait) error {
	return s.publish(ref, func(w io.Writer) error {
		object, chunk := s.cfg.Remote.File(ref).Stream(ctx), make([]byte, min(ref.Size, chunkBytes))
		for left := ref.Size; left > 0; left -= chunkBytes {
			if g.stream != nil && left < ref.Size {
				if err := g.stream.Next(ctx); err != nil {
					return err
				}
			}
			if _, err := io.CopyBuffer(w, io.LimitReader(object, chunkBytes), chunk); err != nil {
				return err
			}
		}
		return nil
	})
}

// Promises is a group's copies at one moment, each with the times that it had been promised to another node.
type Promises map[*localCopy]uint64

// Promises returns them as of now.
func (s *Store) Promises(group cluster.GroupID) Promises {
	s.mu.Lock()
	defer s.mu.Unlock()
	made := make(Promises, len(s.byGroup[group]))
	for c := range s.byGroup[group] {
		made[c] = c.promises
	}
	return made
}

// DropOffloaded removes the copy of a slice that was offloaded at some moment after the promises were counted. A copy
// that has been promised since stays, as the slice may have come back.
func (s *Store) DropOffloaded(ctx context.Context, id cluster.FileID, before Promises) error {
	return s.deleteIf(ctx, id, func(c *localCopy) bool {
		promises, known := before[c]
		return known && c.promises == promises && !c.isRead()
	})
}

func (c *localCopy) isRead() bool { return c.cached != nil && c.cached.pages.Shared() }
