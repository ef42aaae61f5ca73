package home

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/cluster"
	"github.com/shardline/shardline/internal/cluster/rpc"
	"github.com/shardline/shardline/internal/storage/home/state"
)

const (
	// One Move entry records at most this many files or bytes, so that little work is lost with a leader.
	moveFiles = 64
	moveBytes = 256 << 20
	// copyTimeout allows for a queue of other groups' files at the receiving node.
	copyTimeout = 2 * time.Minute
)

// mover brings files to the nodes where the topology wants them. That both repairs and rebalances.
type mover struct {
	chore
	// Nothing was left to move at these versions.
	topology, manifest uint64
}

func (r *replica) moveDue() bool {
	return r.mover.topology != r.Control.Topology().Version || r.mover.manifest != r.state.ManifestVersion()
}

func sameNodes(a, b []cluster.NodeID) bool {
	return len(a) == len(b) && !slices.ContainsFunc(a, func(n cluster.NodeID) bool { return !slices.Contains(b, n) })
}

func (r *replica) move(ctx context.Context) error {
	l, version := r.currentLayout(), r.state.ManifestVersion()
	misplaced := slices.DeleteFunc(r.state.Files(), func(f state.FileInfo) bool {
		want := l.holders.Of(r.group, f.Window)
		return sameNodes(f.Ref.Holders, want) || len(want) < l.durableCopies()
	})
	// The files with fewest copies go first.
	slices.SortStableFunc(misplaced, func(a, b state.FileInfo) int { return l.activeCopies(a.Ref) - l.activeCopies(b.Ref) })

	var (
		entry   state.Move
		bytes   int64
		failed  []cluster.NodeID
		lastErr error
	)
	for i, f := range misplaced {
		if r.Control.Topology() != l.Topology || !r.Host.Status(r.group).Leading {
			return nil // the next patrol starts again; the copies made so far are not wasted
		}
		moved := *f.Ref
		moved.Holders = l.holders.Of(r.group, f.Window)
		if !slices.ContainsFunc(moved.Holders, func(n cluster.NodeID) bool { return slices.Contains(failed, n) }) {
			if node, err := r.copyFile(ctx, f.Ref, moved.Holders); err == nil {
				entry.Files, bytes = append(entry.Files, moved), bytes+moved.Size
			} else if lastErr = err; errors.Is(err, errSilent) {
				failed = append(failed, node)
			}
		}
		if len(entry.Files) > 0 && (len(entry.Files) >= moveFiles || bytes >= moveBytes || i == len(misplaced)-1) {
			if _, _, err := r.propose(ctx, &entry, nil); err != nil {
				return err
			}
			r.metrics.movedBytes.Add(float64(bytes))
			entry.Files, bytes = nil, 0
		}
	}
	if lastErr == nil {
		r.mover.topology, r.mover.manifest = l.Version, version
	}
	return lastErr
}

// copyFile makes sure that all the nodes have the file. On failure it names the node.
func (r *replica) copyFile(ctx context.Context, ref *cluster.FileRef, nodes []cluster.NodeID) (cluster.NodeID, error) {
	for _, node := range nodes {
		if err := r.copyTo(ctx, node, ref); err != nil {
			return node, err
		}
	}
	return 0, nil
}

// errSilent marks a node that is not worth trying for other files.
var errSilent = cluster.Errorf(cluster.Unavailable, "the node does not answer")

func (r *replica) copyTo(ctx context.Context, node cluster.NodeID, ref *cluster.FileRef) error {
	ctx, cancel := r.Runtime.WithTimeout(ctx, copyTimeout)
	defer cancel()
	// Reading its clock serves as a ping, so that a paused node does not cost the whole copyTimeout.
	askCtx, cancelAsk := r.Runtime.WithTimeout(ctx, time.Second)
	defer cancelAsk()
	if _, err := clockMethod.Call(askCtx, r.Net, node, &rpc.Empty{}); err != nil {
		return fmt.Errorf("node %d: %w", node, errSilent)
	}
	return r.Store.CopyTo(ctx, node, ref)
}
