package holder

import (
	"context"
	"io"

	"github.com/shardline/shardline/internal/base/uncached"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/space"
)

// OpenUncached returns the bytes of this node's copy, unchecked, in turns with the charts. It neither adds to the page cache
// nor takes from it. An offloaded slice with no copy here comes from its store.
func (s *Store) OpenUncached(ctx context.Context, ref *cluster.FileRef) (io.ReadCloser, error) {
	s.mu.Lock()
	c := s.copies[ref.ID]
	sound := c.serves(ref)
	s.mu.Unlock()
	if !sound && ref.Offloaded() {
		return io.NopCloser(s.cfg.Remote.File(ref).Stream(ctx)), nil
	}
	if !sound {
		return nil, errNoCopy(ref.ID)
	}
	file, err := s.cfg.FS.Open(s.path(c))
	if err != nil {
		return nil, err
	}
	return uncached.NewReader(s.pager.InTurns(ctx, file)), nil
}

// Doubt has a copy checked, and replaced if it is damaged.
func (s *Store) Doubt(ref *cluster.FileRef) { s.suspect([]cluster.FileRef{*ref}) }

// Accept durably stores a file of an open job, with the bytes that fill writes.
func (s *Store) Accept(ctx context.Context, ref *cluster.FileRef, fill func(io.Writer) error) error {
	if s.linkTwin(ctx, ref) {
		return nil
	}
	return s.ifAbsent(ctx, ref, space.Backfill, func() error { return s.publish(ref, fill) })
}

// Fetch pulls a file of an open job from the nodes that ref names, and returns how many bytes that moved.
func (s *Store) Fetch(ctx context.Context, ref *cluster.FileRef) (int64, error) {
	if s.hasSoundCopy(ctx, ref) || s.linkTwin(ctx, ref) {
		return 0, nil
	}
	return ref.Size, s.fetch(ctx, ref, space.Backfill, bulk)
}

// linkTwin stores a file as a second name of one here that has the same bytes, and reports whether it could. A change of leader
// ends a job, and the next asks for the same files under new IDs. They need not be moved again.
func (s *Store) linkTwin(ctx context.Context, ref *cluster.FileRef) bool {
	var twin *localCopy
	s.mu.Lock()
	for id, c := range s.copies {
		if id.Group == ref.ID.Group && c.serves(ref) && (twin == nil || id.Job > twin.id.Job) {
			twin = c
		}
	}
	s.mu.Unlock()
	if twin == nil || s.verify(ctx, twin, atOnce) != nil || !s.Has(twin.id) {
		return false
	}
	return s.ifAbsent(ctx, ref, space.Backfill, func() error { return s.publishAs(ref, twin) }) == nil && s.holds(ref)
}
