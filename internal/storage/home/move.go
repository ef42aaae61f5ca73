package home

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/storage/state"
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
	// settled is the version of the topology under which every file that was taken from the state lies where it
	// should, or zero. While it holds, only a new file can be misplaced.
	settled uint64
}

func (r *replica) moveDue() bool {
	return r.mover.settled != r.svc.Control.Topology().Version || r.state.HasUnplaced()
}

func sameNodes(a, b []cluster.NodeID) bool {
	return len(a) == len(b) && !slices.ContainsFunc(a, func(n cluster.NodeID) bool { return !slices.Contains(b, n) })
}

func (r *replica) move(ctx context.Context) error {
	l, files := r.svc.currentLayout(), r.state.TakeUnplaced()
	if r.mover.settled != l.Version {
		files = r.state.Files()
	}
	r.mover.settled = 0
	misplaced := slices.DeleteFunc(files, func(f state.FileInfo) bool {
		want := l.holders.Of(r.group, f.Window)
		return sameNodes(f.Ref.Holders, want) || len(want) < l.durableCopies()
	})
	// The files with fewest copies go first.
	slices.SortStableFunc(misplaced, func(a, b state.FileInfo) int { return l.activeCopies(a.Ref) - l.activeCopies(b.Ref) })

	var (
		entry   state.Move
		bytes   int64
		answers = map[cluster.NodeID]error{} // to a ping
		lastErr error
	)
	for i, f := range misplaced {
		if r.svc.Control.Topology() != l.Topology || !r.svc.Host.Status(r.group).Leading {
			return nil // the next patrol starts again; the copies made so far are not wasted
		}
		moved := *f.Ref
		moved.Holders = l.holders.Of(r.group, f.Window)
		if err := r.copyFile(ctx, f.Ref, moved.Holders, answers); err == nil {
			entry.Files, bytes = append(entry.Files, moved), bytes+moved.Size
		} else {
			lastErr = err
		}
		if len(entry.Files) > 0 && (len(entry.Files) >= moveFiles || bytes >= moveBytes || i == len(misplaced)-1) {
			if _, _, err := r.propose(ctx, &entry, nil); err != nil {
				return err
			}
			r.svc.metrics.movedBytes.Add(float64(bytes))
			entry.Files, bytes = nil, 0
		}
	}
	if lastErr == nil {
		r.mover.settled = l.Version
	}
	return lastErr
}

// copyFile makes sure that all the nodes have the file. A node is pinged once a pass, and again after it has
// failed, so that a paused one does not cost each file the whole copyTimeout.
func (r *replica) copyFile(ctx context.Context, ref *cluster.FileRef, nodes []cluster.NodeID, answers map[cluster.NodeID]error) error {
	for _, node := range nodes {
		if _, pinged := answers[node]; !pinged {
			answers[node] = r.ping(ctx, node)
		}
		if err := answers[node]; err != nil {
			return fmt.Errorf("node %d does not answer: %w", node, err)
		}
	}
	for _, node := range nodes {
		ctx, cancel := r.svc.Runtime.WithTimeout(ctx, copyTimeout)
		err := r.svc.Store.CopyTo(ctx, node, ref)
		if cancel(); err != nil {
			delete(answers, node)
			return err
		}
	}
	return nil
}

func (r *replica) ping(ctx context.Context, node cluster.NodeID) error {
	ctx, cancel := r.svc.Runtime.WithTimeout(ctx, time.Second)
	defer cancel()
	_, err := clockMethod.Call(ctx, r.svc.Net, node, &rpc.Empty{})
	return err
}
