package holder

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
)

// Delete removes a file that its group's log has declared dead.
func (s *Store) Delete(ctx context.Context, id cluster.FileID) error {
	return s.deleteIf(ctx, id, func(*localCopy) bool { return true })
}

// DropSurplus removes this node's copy of a live file that belongs elsewhere, once all its holders confirm theirs.
// A copy that is being read stays, as its reader may have to open it again.
//
// ref may be out of date, so two sets of nodes may each take the other for the holders. A node that
// confirms its copy therefore gives up any drop that it has begun: the last drop to begin leaves the
// copies that it counted on.
func (s *Store) DropSurplus(ctx context.Context, ref *cluster.FileRef) error {
	s.mu.Lock()
	before := s.copies[ref.ID]
	if before == nil {
		s.mu.Unlock()
		return nil
	}
	promises := before.promises
	s.mu.Unlock()
	for _, node := range ref.Holders {
		if _, err := confirmMethod.Call(ctx, s.cfg.Net, node, &ref.ID); err != nil {
			return fmt.Errorf("%s: %w", s.cfg.Scatter.Peers.Name(node), err)
		}
	}
	return s.deleteIf(ctx, ref.ID, func(c *localCopy) bool {
		return c == before && c.promises == promises && (c.cached == nil || !c.cached.pages.Shared())
	})
}

func (s *Store) serveConfirm(_ context.Context, id *cluster.FileID) (*rpc.Empty, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.copies[*id]
	if c == nil || c.damaged {
		return nil, fmt.Errorf("this node has no sound copy of slice %v", *id)
	}
	c.promises++
	return &rpc.Empty{}, nil
}

func (s *Store) deleteIf(ctx context.Context, id cluster.FileID, unwanted func(*localCopy) bool) error {
	release, err := s.claim(ctx, id)
	if err != nil {
		return err
	}
	defer release()
	s.mu.Lock()
	c := s.copies[id]
	if c == nil || !unwanted(c) {
		s.mu.Unlock()
		return nil
	}
	s.strike(id)
	c.uncache()
	s.mu.Unlock()
	if err := s.cfg.FS.Remove(s.path(c)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
