package holder

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/space"
)

// Save stores a file of an open job on some holders, and returns once so many copies are durable.
func (s *Store) Save(ctx context.Context, id cluster.FileID, data []byte, holders []cluster.NodeID, copies int, use space.Use) (cluster.FileRef, error) {
	ref := cluster.FileRef{ID: id, Size: int64(len(data)), Checksum: xxhash.Sum64(data), Holders: holders, Stage: cluster.Finished}
	return ref, s.save(ctx, ref, data, copies, use)
}

// save offers a new file to its holders, and returns once enough of them have pulled it.
func (s *Store) save(ctx context.Context, ref cluster.FileRef, data []byte, copies int, use space.Use) error {
	s.mu.Lock()
	s.offers[ref.ID] = data
	s.mu.Unlock()
	return s.spread(ctx, ref, []cluster.NodeID{s.cfg.Net.Self()}, copies, use, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.offers, ref.ID)
	})
}

// spread has a file's holders pull it from some nodes, and returns once enough of them have. It calls over when the rest have had their time.
func (s *Store) spread(ctx context.Context, ref cluster.FileRef, from []cluster.NodeID, copies int, use space.Use, over func()) error {
	rt := s.cfg.Runtime
	var (
		mu              sync.Mutex
		durable, failed int
		failures        error
		decided, ended  = sched.NewSignal(), sched.NewSignal()
	)
	pull := &pullRequest{File: ref, Use: use}
	pull.File.Holders = from
	limit := saveTimeout + time.Duration(ref.Size)*TimePerByte
	pullCtx, cancel := rt.WithTimeout(context.WithoutCancel(ctx), limit)
	for _, node := range ref.Holders {
		rt.Go(func() {
			_, err := pullMethod.Call(pullCtx, s.cfg.Net, node, pull)
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				durable++
			} else {
				failed++
				failures = errors.Join(failures, fmt.Errorf("%s: %w", s.cfg.Scatter.Peers.Name(node), err))
			}
			if durable >= copies || len(ref.Holders)-failed < copies {
				decided.Notify()
			}
			if durable+failed == len(ref.Holders) {
				ended.Notify()
			}
		})
	}
	waitErr := rt.Wait(ctx, decided, limit)
	rt.Go(func() {
		_ = rt.Wait(pullCtx, ended, lastCopyGrace)
		cancel()
		over()
	})
	mu.Lock()
	defer mu.Unlock()
	if durable < copies {
		return errors.Join(fmt.Errorf("slice %v has %d durable copies, want %d", ref.ID, durable, copies), failures, waitErr)
	}
	return nil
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
