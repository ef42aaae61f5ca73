package home

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/consensus"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/storage/repair"
	"github.com/shardline/shardline/internal/storage/space"
	"github.com/shardline/shardline/internal/storage/state"
)

// Holders keep a copy of each group's state, for the heir of an override: see state.Copy.

const (
	// A copy counts as a file of one of so many windows past the end of time, whichever has the best holders.
	// They lie so far apart that no two share their holders by rule.
	firstCopyWindow, copyWindows, copyWindowStep = 1 << 62, 64, 33
	// copyBytesPerSecond bounds a group's copies in the long run. Past that, replaced slices stay longer.
	copyBytesPerSecond = 512 << 10
	// An heir waits so long for a node to say what it has, and asks so many at once.
	copySearchTime, copySearchWidth = 2 * time.Second, 64
)

// copier stores the copies.
type copier struct {
	chore
	wanted     atomic.Bool   // a holder has dead files
	needed     atomic.Uint64 // an index that a transfer waits for a copy of
	outdatedAt time.Duration // when that was first seen
	nextAt     time.Duration
	lookAt     time.Duration // whether the latest copy still lies well
}

// copiesState reports whether any node could outlive the group's replicas.
func copiesState(l *placement.Layout) bool { return l.DurableCopies() > 1 }

// keepsForHeir reports whether a node is to keep the group's dead files, which an heir might still count on.
// A disk that is short of space keeps nothing.
func (r *replica) keepsForHeir(holder cluster.NodeID) bool {
	l := r.svc.currentLayout()
	switch {
	case r.svc.isShort(holder):
		return false
	case !copiesState(l):
		return false
	case !r.state.Stats().CopyAllowsDeletes():
		r.copier.wanted.Store(true)
		return true
	}
	return false
}

func (s *Service) isShort(node cluster.NodeID) bool {
	return slices.ContainsFunc(s.Space.Short(), func(disk space.Report) bool { return disk.Node == node })
}

// copyDue lets a seal and its merges share a copy, which as a rule is still stored before the floor passes the first of them.
// Where no merge follows and the heads grow quickly, it does not wait for them to fill the copy.
func (r *replica) copyDue() bool {
	c, l, now := &r.copier, r.svc.currentLayout(), r.svc.Runtime.Now()
	if needed := c.needed.Load() > r.state.Stats().Copied; needed || !copiesState(l) || now < c.nextAt {
		return needed && copiesState(l)
	}
	if c.wanted.Swap(false) && !r.state.Stats().CopyAllowsDeletes() {
		return true
	}
	if r.state.CopyOutdated() {
		c.outdatedAt = cmp.Or(c.outdatedAt, now)
		waited, longest := now-c.outdatedAt, r.svc.Tuning.FloorDelay/4
		return waited >= longest || waited >= longest/8 && len(r.state.OpenJobs()) == 0 && r.state.Stats().HeadBytes > copyBytesPerSecond/4
	}
	c.outdatedAt = 0
	if now < c.lookAt {
		return false
	}
	c.lookAt = now + r.svc.Tuning.FloorDelay/4
	return len(r.lost(cluster.StateFile)) > 0 || slices.ContainsFunc(r.state.FilesOf(cluster.StateFile), func(f state.FileInfo) bool {
		return f.Live && r.exposure(l, f.Window) > r.exposure(l, r.copyWindow(l)) // the replicas have moved
	})
}

// exposure counts the holders of a window that have a replica of the group, and so are lost or old when a copy is needed.
func (r *replica) exposure(l *placement.Layout, window int64) (replicas int) {
	for _, node := range l.Holders.Of(r.group, window) {
		if slices.Contains(l.Groups[r.group].Replicas, node) {
			replicas++
		}
	}
	return replicas
}

func (r *replica) copyWindow(l *placement.Layout) int64 {
	best := int64(firstCopyWindow)
	for i := int64(1); i < copyWindows && r.exposure(l, best) > 0; i++ { // each window is dear to place in a large cluster
		if window := firstCopyWindow + i*copyWindowStep; r.exposure(l, window) < r.exposure(l, best) {
			best = window
		}
	}
	return best
}

func (r *replica) copyState(ctx context.Context) error {
	s := r.svc
	if err := s.copying.Acquire(ctx, s.Runtime); err != nil {
		return err
	}
	defer s.copying.Release()
	var size int
	result, err := r.runJob(ctx, "copy", new(state.Begin), func(job uint64, _ []uint32) (state.Entry, error) {
		l := s.currentLayout()
		data, index := r.state.EncodeCopy(l.ClusterID)
		size = len(data)
		id, window := cluster.FileID{Group: r.group, Job: job, Seq: cluster.StateSeq}, r.copyWindow(l)
		ref, err := s.Store.Save(ctx, id, data, r.holdersFor(job, cluster.OneWindow(window)), l.DurableCopies(), space.Purge)
		return &state.Copy{Job: job, Ref: ref, Window: window, Index: index}, err
	})
	if err == nil && !result.Stale {
		r.copier.outdatedAt = 0
		r.copier.nextAt = s.Runtime.Now() + max(s.Tuning.FloorDelay/2, time.Duration(size/copyBytesPerSecond)*time.Second)
	}
	return err
}

func (s *Service) serveCopies(_ context.Context, req *repair.Group) (*copiesReply, error) {
	return &copiesReply{s.Store.Held(req.ID, cluster.StateFile)}, nil
}

// Inherit completes the succession of this node's replica of a group, with the latest copy of its state that any node has.
// It fails if the replica lacks acknowledged entries, and a node that may have them in a copy does not answer.
func (s *Service) Inherit(ctx context.Context, t *cluster.Topology, group cluster.GroupID, heir *consensus.Succession) error {
	refs, silent := s.findCopies(ctx, t, group, heir.Lost)
	for i := range refs {
		data, err := s.Store.Download(ctx, &refs[i])
		if err == nil {
			heir.Found, heir.FoundAt.Term, heir.FoundAt.Index, err = state.Inherit(data, t.ClusterID, group)
		}
		if err == nil {
			return nil
		}
		s.Log.Warn("an heir cannot use a copy of its group's state", "group", group, "file", refs[i].ID, "error", err)
	}
	if standing, err := s.Host.Standing(group); err == nil && standing.Last.Index < heir.MinIndex && len(silent) > 0 {
		return cluster.Errorf(cluster.Unavailable, "%s may have a later state of the group: start it, or name it as lost", t.Name(silent[0]))
	}
	return ctx.Err()
}

// findCopies returns those of a group's state, latest first, and the active nodes that did not answer.
func (s *Service) findCopies(ctx context.Context, t *cluster.Topology, group cluster.GroupID, lost []cluster.NodeID) (refs []cluster.FileRef, silent []cluster.NodeID) {
	nodes := slices.DeleteFunc(slices.Clone(t.Nodes), func(n cluster.Node) bool { return n.State == cluster.Removed || slices.Contains(lost, n.ID) })
	replies := make([]*copiesReply, len(nodes))
	_ = sched.Each(s.Runtime, len(nodes), copySearchWidth, func(i int) error {
		ctx, cancel := s.Runtime.WithTimeout(ctx, copySearchTime)
		defer cancel()
		if reply, err := copiesMethod.Call(ctx, s.Router.Network(), nodes[i].ID, &repair.Group{ID: group}); err == nil {
			replies[i] = reply
		}
		return nil
	})
	for i, reply := range replies {
		if reply != nil {
			refs = append(refs, reply.Files...)
		} else if nodes[i].State != cluster.Dead {
			silent = append(silent, nodes[i].ID)
		}
	}
	slices.SortStableFunc(refs, func(a, b cluster.FileRef) int { return cluster.CompareFileIDs(b.ID, a.ID) })
	return refs, silent
}
