package holder

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/space"
)

// Save stores a file of an open job on some holders, and returns once so many copies are durable.
func (s *Store) Save(ctx context.Context, id cluster.FileID, data []byte, holders []cluster.NodeID, copies int, use space.Use) (cluster.FileRef, error) {
	ref := cluster.FileRef{ID: id, Size: int64(len(data)), Checksum: xxhash.Sum64(data), Holders: holders, Stage: cluster.Finished}
	return ref, s.save(ctx, ref, data, copies, use)
}

// Download returns all of a file, from the first holder that has a sound copy. It stores nothing.
func (s *Store) Download(ctx context.Context, ref *cluster.FileRef) ([]byte, error) {
	err := errNoCopy(ref.ID)
	for _, node := range s.cfg.Scatter.Peers.Rank(ref.Holders) {
		data := bytes.NewBuffer(make([]byte, 0, ref.Size))
		if err = s.download(ctx, data, node, ref, forRead); err != nil {
			continue
		}
		if xxhash.Sum64(data.Bytes()) == ref.Checksum {
			return data.Bytes(), nil
		}
		err = fmt.Errorf("the copy on %s is damaged", s.cfg.Scatter.Peers.Name(node))
		question := Ask([]cluster.FileRef{*ref}, s.cfg.Runtime.Now())
		s.cfg.Runtime.Go(func() { _, _ = s.PresentOn(context.WithoutCancel(ctx), node, question) }) // so that it finds that out
	}
	return nil, fmt.Errorf("read %s %v: %w", ref.ID.Kind(), ref.ID, err)
}

// Held returns this node's copies of a group's files of one kind, by ID, less those that are known to be damaged.
func (s *Store) Held(group cluster.GroupID, kind cluster.FileKind) (refs []cluster.FileRef) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for c := range s.byGroup[group] {
		if c.id.Kind() == kind && !c.damaged {
			refs = append(refs, cluster.FileRef{ID: c.id, Size: c.size, Checksum: c.checksum, Holders: []cluster.NodeID{s.cfg.Net.Self()}})
		}
	}
	slices.SortFunc(refs, func(a, b cluster.FileRef) int { return cluster.CompareFileIDs(a.ID, b.ID) })
	return refs
}
