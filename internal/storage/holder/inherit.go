package holder

import (
	"context"

	"github.com/shardline/shardline/internal/model/cluster"
)

// A group that is born of a split has its parent's files, under IDs that differ only in the group. Each such ID
// becomes a second name of the parent's copy: when it is first needed, or at the latest before that copy is deleted.
// So every name still has one group that decides its fate. A copy that seems damaged is passed on as such: it may be
// the only one, and the fault may pass.

// inherit stores a file as a second name of an ancestor's copy, unless it has a copy already.
func (s *Store) inherit(ctx context.Context, ref *cluster.FileRef) {
	var source *localCopy
	s.mu.Lock()
	for id := ref.ID; id.Group > 0 && source == nil && !s.named(ref); {
		id.Group--
		if c := s.copies[id]; c != nil && c.is(ref) {
			source = c
		}
	}
	s.mu.Unlock()
	if source != nil {
		_ = s.link(ctx, ref, source) // or it is fetched
	}
}

// named reports whether the file's name is taken by a copy, in whatever state. It needs s.mu.
func (s *Store) named(ref *cluster.FileRef) bool {
	c := s.copies[ref.ID]
	return c != nil && c.checksum == ref.Checksum
}

// Bequeath gives a child its own name for this node's copy of a file, if there is one.
func (s *Store) Bequeath(ctx context.Context, id cluster.FileID, child cluster.GroupID) error {
	s.mu.Lock()
	c := s.copies[id]
	if c == nil {
		s.mu.Unlock()
		return nil
	}
	id.Group = child
	ref, has := cluster.FileRef{ID: id, Size: c.size, Checksum: c.checksum}, s.copies[id] != nil
	s.mu.Unlock()
	if has { // only a manifest can say which of two is right
		return nil
	}
	return s.link(ctx, &ref, c)
}

// link takes no space, and so works on a disk that is short of it.
func (s *Store) link(ctx context.Context, ref *cluster.FileRef, source *localCopy) error {
	release, err := s.claim(ctx, ref.ID)
	if err != nil {
		return err
	}
	defer release()
	s.mu.Lock()
	known := s.named(ref)
	s.mu.Unlock()
	if known {
		return nil
	}
	return s.publishAs(ref, source)
}
