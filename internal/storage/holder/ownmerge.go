package holder

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/space"
)

// This is a holder's side of a merge that each holder does for itself. tally.go has the leader's.

// jobID names a job among those of all groups.
type jobID struct {
	group cluster.GroupID
	index uint64
}

// beginOwnMerge fails if this node had better copy the new files. Until end is called, repair leaves those to the merge.
func (s *Store) beginOwnMerge(ctx context.Context, m *manifest.Merge) (end func(), _ error) {
	id, done := jobID{m.Group, m.Job}, make(chan struct{})
	s.mu.Lock()
	s.ownMerges[id] = done
	s.mu.Unlock()
	end = func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.ownMerges[id] == done { // a job may have several merges
			delete(s.ownMerges, id)
		}
		close(done)
	}
	// The last copy of a seal is often still on its way, and a merge fetches so little for itself.
	var all, missing int64
	for i := range m.Inputs {
		input := &m.Inputs[i]
		s.inherit(ctx, input)
		s.awaitOwnMerge(ctx, input)
		all += input.Size
		if !s.holds(input) {
			missing += input.Size
		}
	}
	if 2*missing > all {
		end()
		return nil, fmt.Errorf("this node lacks %d of the %d bytes that job %d merges", missing, all, m.Job)
	}
	return end, nil
}

// awaitOwnMerge waits a while for a missing file that this node is making. The group lists it once two holders have.
func (s *Store) awaitOwnMerge(ctx context.Context, ref *cluster.FileRef) {
	s.mu.Lock()
	done, here := s.ownMerges[jobID{ref.ID.Group, ref.ID.Job}], s.copies[ref.ID].serves(ref)
	s.mu.Unlock()
	if done != nil && !here {
		_ = s.cfg.Runtime.Wait(ctx, done, saveTimeout)
	}
}

// saveHere stores a file that this node has merged for itself. It replaces none: a slow node may meanwhile have been
// given the file that the group lists, and have promised that copy to others.
func (s *Store) saveHere(ctx context.Context, ref *cluster.FileRef, data []byte, use space.Use) error {
	return s.ifAbsent(ctx, ref, use, func() error {
		s.mu.Lock()
		other := s.copies[ref.ID] != nil
		s.mu.Unlock()
		if other {
			return fmt.Errorf("this node has another file as slice %v", ref.ID)
		}
		return s.publish(ref, func(w io.Writer) error { _, err := w.Write(data); return err })
	})
}

// holdersOfInputs returns the holders of a merge's new files that are listed for all its inputs too.
func holdersOfInputs(m *manifest.Merge) []cluster.NodeID {
	return slices.DeleteFunc(slices.Clone(m.Holders), func(node cluster.NodeID) bool {
		return slices.ContainsFunc(m.Inputs, func(input cluster.FileRef) bool { return !slices.Contains(input.Holders, node) })
	})
}
