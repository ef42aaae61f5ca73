package holder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/shardline/shardline/internal/model/cluster"
)

// Delete removes a file that its group's log has declared dead.
func (s *Store) Delete(ctx context.Context, id cluster.FileID) error {
	return s.deleteIf(ctx, id, func(*localCopy) bool { return true })
}

// keptSuffix ends the name of a kept copy whose ID another file has taken. The store never looks at it again.
const keptSuffix = ".unknown"

// Keep has a copy renamed, and not removed, if another file takes its ID. A log that has lost its end uses IDs again.
func (s *Store) Keep(id cluster.FileID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c := s.copies[id]; c != nil {
		c.kept = true
	}
}

// DropSurplus removes this node's copies of live files that belong elsewhere, if all their holders have checked their own.
// It calls before for each that it is about to remove. A copy that is being read stays, as its reader may
// have to open it again.
//
// The holders may be out of date, so two sets of nodes may each take the other for the holders. A node that
// confirms its copy therefore gives up any drop that it has begun: the last drop to begin leaves the
// copies that it counted on.
func (s *Store) DropSurplus(ctx context.Context, files []Question, before func(cluster.FileID) error) (failure error) {
	copies, promises := make([]*localCopy, len(files)), make([]uint64, len(files))
	s.mu.Lock()
	for i, q := range files {
		if copies[i] = s.copies[q.File.ID]; copies[i] != nil {
			promises[i] = copies[i].promises
		}
	}
	s.mu.Unlock()
	tallies := s.Confirm(ctx, files)
	for i, q := range files {
		ref := q.File
		if sound := tallies[ref.ID].Sound; sound < len(ref.Holders) {
			failure = fmt.Errorf("only %d holders confirm slice %v", sound, ref.ID)
			continue
		}
		err := before(ref.ID)
		if err == nil {
			err = s.deleteIf(ctx, ref.ID, func(c *localCopy) bool {
				return c == copies[i] && c.promises == promises[i] && !c.isRead()
			})
		}
		failure = cmp.Or(err, failure)
	}
	return failure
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
	linked := c.stamp.linked
	s.mu.Unlock()
	remove := func() error { return s.cfg.FS.Remove(s.path(c)) }
	if linked {
		err = s.relink(c, remove)
	} else {
		err = remove()
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
