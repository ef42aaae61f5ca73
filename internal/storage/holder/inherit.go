package holder

import (
	"context"

	"github.com/shardline/shardline/internal/model/cluster"
)

// A group that is born of a split has its parent's files, under IDs that differ only in the group. Each such ID
// becomes a second name of the parent's copy: when it is first needed, or at the latest before that copy is deleted.
// So every name still has one group that decides its fate. A copy that seems damaged is passed on as such: it may be
// the only one, and the fault may pass.

// inherit stores a file as a second name of an ancestor's copy, and reports whether that is sound.
func (s *Store) inherit(ctx context.Context, ref *cluster.FileRef) bool {
	var source *localCopy
	s.mu.Lock()
	for id := ref.ID; id.Group > 0 && source == nil && s.copies[ref.ID] == nil; {
		id.Group--
		if c := s.copies[id]; c != nil && c.checksum == ref.Checksum && c.size == ref.Size {
			source = c
		}
	}
	s.mu.Unlock()
	return source != nil && s.link(ctx, ref, source) == nil && s.Has(ref.ID)
}

// Bequeath gives a child its own name for this node's copy of a file, if there is one.
func (s *Store) Bequeath(ctx context.Context, id cluster.FileID, child cluster.GroupID) error {
	s.mu.Lock()
	c := s.copies[id]
	s.mu.Unlock()
	if c == nil {
		return nil
	}
	id.Group = child
	return s.link(ctx, &cluster.FileRef{ID: id, Size: c.size, Checksum: c.checksum}, c)
}

// link takes no room, and so works on a disk that is short of it.
func (s *Store) link(ctx context.Context, ref *cluster.FileRef, source *localCopy) error {
	release, err := s.claim(ctx, ref.ID)
	if err != nil {
		return err
	}
	defer release()
	s.mu.Lock()
	known := s.copies[ref.ID] != nil
	s.mu.Unlock()
	if known {
		return nil
	}
	return s.publishAs(ref, source)
}
