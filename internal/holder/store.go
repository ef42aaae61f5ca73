// Package holder keeps a node's slice files, and copies, checks and repairs them.
package holder

import (
	"context"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardline/shardline/internal/cluster"
	"github.com/shardline/shardline/internal/rpc"
	"github.com/shardline/shardline/internal/sched"
	"github.com/shardline/shardline/internal/slice"
)

// Config is what a Store runs on.
type Config struct {
	Runtime sched.Runtime
	Net     rpc.Network
	FS      vfs.FS
	Dir     string
	Log     *slog.Logger
	Metrics prometheus.Registerer
}

// Store is the slice files of one node.
type Store struct{}

// Open lists the files in cfg.Dir and starts answering other nodes.
func Open(cfg Config) (*Store, error) { panic("todo") }

// Run scrubs the files until ctx ends.
func (s *Store) Run(ctx context.Context) { panic("todo") }

// Has reports whether a copy of the file is here.
func (s *Store) Has(id cluster.FileID) bool { panic("todo") }

// Read calls f with the open files, fetching from their holders any that are not here. The files, and
// runs taken from them, are valid only inside f and only on its goroutine. If f fails with
// slice.ErrDamaged, or a mapped page cannot be read, Read returns an error and the bad copy is replaced.
func (s *Store) Read(ctx context.Context, refs []cluster.FileRef, f func(files []*slice.File) error) error {
	panic("todo")
}
