package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/storage/state"
)

const (
	// One Move entry records at most this many files or bytes, so that little work is lost with a leader.
	moveFiles = 64
	moveBytes = 256 << 20
	// copyTimeout allows for a queue of other groups' files at the receiving node.
	copyTimeout = 2 * time.Minute
)

// Mover brings a group's files to the nodes where the topology wants them. That both repairs and rebalances.
// Its methods are called one at a time.
type Mover struct {
	Leader
	// settled is the version of the topology under which every file that was taken from the state lies where it
	// should, or zero. While it holds, only a new file can be misplaced.
	settled uint64
}

// Due reports whether any file may be misplaced.
func (m *Mover) Due() bool { return m.settled != m.Layout().Version || m.State.HasUnplaced() }

// Move copies the misplaced files, and logs their new holders.
func (m *Mover) Move(ctx context.Context) error {
	l, files := m.Layout(), m.State.TakeUnplaced()
	if m.settled != l.Version {
		files = m.State.Files()
	}
	m.settled = 0
	misplaced := slices.DeleteFunc(files, func(f state.FileInfo) bool {
		return !Misplaced(l, f) || len(l.Holders.Of(m.Group, f.Window)) < l.DurableCopies()
	})
	// The files with fewest copies go first.
	slices.SortStableFunc(misplaced, func(a, b state.FileInfo) int { return l.ActiveCopies(a.Ref) - l.ActiveCopies(b.Ref) })

	var (
		entry   state.Move
		bytes   int64
		answers = map[cluster.NodeID]error{} // to a ping
		lastErr error
		unmoved []state.FileInfo
	)
	for i, f := range misplaced {
		if m.Layout().Topology != l.Topology || !m.Leading() {
			return nil // the next patrol starts again; the copies made so far are not wasted
		}
		source, moved := *f.Ref, *f.Ref
		source.Holders, moved.Holders = m.Lacking.Sources(f.Ref, m.Runtime.Now()), l.Holders.Of(m.Group, f.Window)
		made, err := m.copyFile(ctx, &source, moved.Holders, answers)
		if err != nil {
			lastErr, moved.Holders = err, withCopies(l, f.Ref, made)
		}
		if err == nil || len(moved.Holders) > l.ActiveCopies(f.Ref) {
			entry.Files, bytes = append(entry.Files, moved), bytes+moved.Size
		} else {
			unmoved = append(unmoved, f)
		}
		if len(entry.Files) > 0 && (len(entry.Files) >= moveFiles || bytes >= moveBytes || i == len(misplaced)-1) {
			if err := m.Log(ctx, &entry); err != nil {
				return err
			}
			entry.Files, bytes = nil, 0
		}
	}
	if lastErr == nil {
		m.settled = l.Version
	}
	return errors.Join(lastErr, m.handOverLost(ctx, l, unmoved))
}

// handOverLost names other holders in place of the draining ones, for those of some files that no member has.
// Such a file can never be copied, and would keep those nodes from leaving.
func (m *Mover) handOverLost(ctx context.Context, l *placement.Layout, files []state.FileInfo) error {
	var (
		lacking  = m.Lacking.Files(m.Runtime.Now())
		draining = func(n cluster.NodeID) bool { return l.Node(n).State == cluster.Draining }
		suspects []cluster.FileRef
		windows  = map[cluster.FileID]int64{}
	)
	for _, f := range files {
		if slices.ContainsFunc(f.Ref.Holders, draining) && len(lacking[f.Ref.ID]) >= l.ActiveCopies(f.Ref) {
			suspects, windows[f.Ref.ID] = append(suspects, *f.Ref), f.Window
		}
	}
	for lost := range slices.Chunk(search{m.Runtime, m.Store, l.Topology}.lost(ctx, suspects), moveFiles) {
		for i, ref := range lost {
			holders := slices.DeleteFunc(slices.Clone(ref.Holders), draining)
			for _, node := range l.Holders.Of(m.Group, windows[ref.ID]) {
				if len(holders) < len(ref.Holders) && !slices.Contains(holders, node) {
					holders = append(holders, node)
				}
			}
			lost[i].Holders = holders
		}
		if m.Layout().Topology != l.Topology { // a new holder may be leaving too
			return nil
		}
		if err := m.Log(ctx, &state.Move{Files: lost}); err != nil {
			return err
		}
	}
	return nil
}

// withCopies returns a file's live holders, and as many of the nodes that have been given it as it is short of copies.
func withCopies(l *placement.Layout, ref *cluster.FileRef, made []cluster.NodeID) []cluster.NodeID {
	holders := slices.DeleteFunc(slices.Clone(ref.Holders), func(n cluster.NodeID) bool {
		return l.ActiveCopies(&cluster.FileRef{Holders: []cluster.NodeID{n}}) == 0
	})
	for _, node := range made {
		if len(holders) < cluster.Copies && !slices.Contains(holders, node) {
			holders = append(holders, node)
		}
	}
	return holders
}

// copyFile gives the file to all the nodes, and returns those that have it. A node is pinged once a pass, and again after it has
// failed, so that a paused one does not cost each file the whole copyTimeout.
func (m *Mover) copyFile(ctx context.Context, ref *cluster.FileRef, nodes []cluster.NodeID, answers map[cluster.NodeID]error,
) (made []cluster.NodeID, failure error) {
	for _, node := range nodes {
		if _, pinged := answers[node]; !pinged {
			answers[node] = m.Ping(ctx, node)
		}
		if err := answers[node]; err != nil {
			return nil, fmt.Errorf("%s does not answer: %w", m.Layout().Name(node), err)
		}
	}
	for _, node := range nodes { // a full one must not keep the others from their copies
		if err := m.copyTo(ctx, node, ref); err != nil {
			delete(answers, node)
			failure = err
		} else {
			made = append(made, node)
		}
	}
	return made, failure
}

// copyTo gives up as soon as the node is no longer to take copies, as when its disk has stalled.
func (m *Mover) copyTo(ctx context.Context, node cluster.NodeID, ref *cluster.FileRef) error {
	ctx, cancel := m.Runtime.WithTimeout(ctx, copyTimeout)
	defer cancel()
	m.Runtime.Go(func() {
		defer cancel()
		for m.Layout().Node(node).State == cluster.Active && sched.Sleep(ctx, m.Runtime, time.Second) == nil {
		}
	})
	return m.Store.CopyTo(ctx, node, ref)
}
