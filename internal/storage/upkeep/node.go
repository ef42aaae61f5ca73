// Package upkeep decides which of a home group's files are merged or rewritten, and when. It is the leader's policy:
// replicas need not agree on it, and any release may change it. Every task is one short job that commits by itself.
package upkeep

import (
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/admission/pace"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/storage/space"
)

// idleAfter is how long after its last read a node takes it that there are no dashboards to spare.
const idleAfter = 30 * time.Second

// Node is what the schedulers of one node share.
type Node struct {
	Runtime    sched.Runtime
	Log        *slog.Logger
	Background *pace.Budget
	Space      *space.Watch
	Layout     func() *placement.Layout
	Present    func() int64 // a little past the node's time
	Wake       sched.Signal // asks for a call of each Scheduler.Due
	Cores      int
	FilePoints int
	QuietAfter time.Duration
	SealAge    time.Duration

	busyUntil, loadingUntil atomic.Int64 // time.Durations
	shortUntil              atomic.Int64 // see NoteShortage
}

// NoteRead notes that a query is under way.
func (n *Node) NoteRead() {
	if until := int64(n.Runtime.Now() + idleAfter); until-n.busyUntil.Load() > int64(time.Second) {
		n.busyUntil.Store(until)
	}
}

// NoteLoad notes that a bulk write or a scattered backfill is under way.
func (n *Node) NoteLoad() { n.loadingUntil.Store(int64(n.Runtime.Now() + n.QuietAfter)) }

// NoteShortage notes that late points wait for merges. Those then wait for no load to end.
func (n *Node) NoteShortage() { n.shortUntil.Store(int64(n.Runtime.Now() + 2*n.QuietAfter)) }

func (n *Node) short() bool   { return int64(n.Runtime.Now()) < n.shortUntil.Load() }
func (n *Node) idle() bool    { return int64(n.Runtime.Now()) >= n.busyUntil.Load() }
func (n *Node) loading() bool { return int64(n.Runtime.Now()) < n.loadingUntil.Load() }

// quietAfter returns how long a window must have had no new points to be merged in full.
func (n *Node) quietAfter(newest, regrouping bool) time.Duration {
	switch {
	case newest: // it must have missed its regular seals
		return n.QuietAfter + 2*n.SealAge
	case (n.loading() || regrouping) && !n.short(): // the load may come back to it, and needs the cores
		return n.QuietAfter + n.SealAge
	}
	return n.QuietAfter
}

// patience returns how long old slices wait for a pause in their late points, before they are merged into spans anyway.
func (n *Node) patience() time.Duration { return n.QuietAfter + 2*n.SealAge }
