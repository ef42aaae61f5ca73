package server

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/storage/space"
)

// The ballast is disk space that a node gives up when something else has filled its disk, so that it can
// open again, answer reads and delete what has expired.
const (
	ballastFile  = "ballast"
	ballastBytes = 4 << 20
)

// keepBallast makes the ballast as soon as there is space.
func (s *server) keepBallast(ctx context.Context, n *node.Node) {
	for n.Space.Disk().Usage().Level() != space.Plenty {
		if sched.Sleep(ctx, sched.Real, time.Second) != nil {
			return
		}
	}
	f, err := vfs.Default.OpenReadWrite(filepath.Join(s.cfg.Dir, ballastFile), vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(f.Preallocate(0, ballastBytes), f.Close())
	}
	if err != nil {
		s.cfg.Log.Debug("the disk keeps no ballast", "error", err)
	}
}

func (s *server) dropBallast() { _ = os.Remove(filepath.Join(s.cfg.Dir, ballastFile)) }
