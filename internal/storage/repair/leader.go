package repair

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/storage/holder"
	"github.com/shardline/shardline/internal/storage/state"
)

// Leader is what a group's side of repair needs of the replica that leads it.
type Leader struct {
	Runtime     sched.Runtime
	Net         rpc.Network
	Store       *holder.Store
	Group       cluster.GroupID
	State       *state.State
	Lacking     *Lacking
	Confinement *Confinement
	Layout      func() *placement.Layout
	Leading     func() bool
	Ping        func(context.Context, cluster.NodeID) error
	Log         func(context.Context, *state.Move) error // returns once the entry is applied
}

// Misplaced reports whether a file's holders differ from those that the layout wants.
func Misplaced(l *placement.Layout, f state.FileInfo, lacking map[cluster.FileID][]cluster.NodeID) bool {
	want := l.Wanted(f.Ref, f.Window, f.Extent, lacking[f.Ref.ID])
	return len(want) != len(f.Ref.Holders) || slices.ContainsFunc(want, func(n cluster.NodeID) bool { return !slices.Contains(f.Ref.Holders, n) })
}

// Lacking is the copies of a group's files that nodes lacked and had at their last audit. One that lacks any audits again and again.
type Lacking struct {
	mu     locks.Mutex[Lacking]
	byNode map[cluster.NodeID]lack
	built  map[uint64]time.Duration // when the latest jobs stored their files
}

// lastCopyTime is how long a new file's last copy may be on its way. A job ends once enough copies are durable.
const lastCopyTime = 10 * time.Second

type lack struct {
	files []cluster.FileRef
	has   manifest.Listing
	at    time.Duration
}

// Built notes that a job has stored its files.
func (l *Lacking) Built(job uint64, now time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.built == nil {
		l.built = map[uint64]time.Duration{}
	}
	maps.DeleteFunc(l.built, func(_ uint64, at time.Duration) bool { return now-at >= lastCopyTime })
	l.built[job] = now
}

// Report notes what a node has and lacks. It sorts the files that it lacks by their copies, and says where those lie.
func (l *Leader) Report(node cluster.NodeID, has manifest.Listing, inventory *Inventory) {
	layout, now, missing := l.Layout(), l.Runtime.Now(), inventory.Missing
	l.Lacking.Report(node, slices.Clone(missing), has, now)
	if len(missing) == 0 {
		return
	}
	lacking := l.Lacking.Files(now)
	slices.Reverse(missing) // the Mover begins at the other end, and its copies count only once they are logged
	slices.SortStableFunc(missing, func(a, b cluster.FileRef) int { return copiesOf(layout, &a, lacking) - copiesOf(layout, &b, lacking) })
	for i := range missing {
		inventory.Copies = append(inventory.Copies, copiesOf(layout, &missing[i], lacking))
		missing[i].Holders = l.Lacking.Sources(&missing[i], now)
	}
}

// copiesOf counts a file's holders that are neither lost nor known to lack it.
func copiesOf(l *placement.Layout, ref *cluster.FileRef, lacking map[cluster.FileID][]cluster.NodeID) int {
	return len(l.Having(ref, lacking[ref.ID]))
}

// Report replaces what a node lacks and has.
func (l *Lacking) Report(node cluster.NodeID, files []cluster.FileRef, has manifest.Listing, now time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.byNode == nil {
		l.byNode = map[cluster.NodeID]lack{}
	}
	l.byNode[node] = lack{files, has, now}
}

// Sources returns the nodes to fetch a file from: its holders, and then any others that have lately reported a copy.
// Those keep it until all holders have theirs, so a file is found for as long as any member has it.
func (l *Lacking) Sources(ref *cluster.FileRef, now time.Duration) []cluster.NodeID {
	l.mu.Lock()
	defer l.mu.Unlock()
	var others []cluster.NodeID
	for node, report := range l.byNode {
		_, has := slices.BinarySearchFunc(report.has.Sound, ref.ID, cluster.CompareFileIDs)
		if has && now-report.at < 2*AuditEvery && !slices.Contains(ref.Holders, node) {
			others = append(others, node)
		}
	}
	slices.Sort(others)
	return slices.Concat(ref.Holders, others)
}

// Files returns the nodes that lack each file. It leaves out old reports, since the holder may have told another leader since.
func (l *Lacking) Files(now time.Duration) map[cluster.FileID][]cluster.NodeID {
	l.mu.Lock()
	defer l.mu.Unlock()
	nodes := map[cluster.FileID][]cluster.NodeID{}
	for node, lack := range l.byNode {
		if now-lack.at >= AuditEvery {
			continue
		}
		for _, ref := range lack.files {
			at, isNew := l.built[ref.ID.Job]
			if !isNew || now-at >= lastCopyTime || slices.Contains(lack.has.Damaged, ref.ID) {
				nodes[ref.ID] = append(nodes[ref.ID], node)
			}
		}
	}
	return nodes
}
