package holder

import (
	"context"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
)

// Present returns which of the files this node has, in their order. Unlike List, it looks for each on the disk.
// It reads none: a copy's checksum is checked when it arrives, and then by the scrub.
func (s *Store) Present(ctx context.Context, refs []cluster.FileRef) (l manifest.Listing) {
	for i, ref := range refs {
		s.inherit(ctx, &ref)
		s.mu.Lock()
		c := s.copies[ref.ID]
		s.mu.Unlock()
		if c == nil {
			continue
		}
		info, err := s.cfg.FS.Stat(s.path(c))
		if err != nil || info.Size() != ref.Size {
			s.suspect(refs[i : i+1])
		} else if _, err := s.serveConfirm(ctx, &ref.ID); err == nil {
			l.Sound = append(l.Sound, ref.ID)
			continue
		}
		l.Damaged = append(l.Damaged, ref.ID)
	}
	return l
}
