package holder

import (
	"context"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/space"
)

// Save stores a file of an open job on some holders, and returns once so many copies are durable.
func (s *Store) Save(ctx context.Context, id cluster.FileID, data []byte, holders []cluster.NodeID, copies int, use space.Use) (cluster.FileRef, error) {
	ref := cluster.FileRef{ID: id, Size: int64(len(data)), Checksum: xxhash.Sum64(data), Holders: holders, Stage: cluster.Finished}
	return ref, s.save(ctx, ref, data, copies, use)
}
