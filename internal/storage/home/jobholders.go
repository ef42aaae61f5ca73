package home

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/storage/holder"
	"github.com/shardline/shardline/internal/storage/state"
)

// No list has a job's files until its entry, so neither repair nor a removal sees them. Three rules cover that time,
// for every kind of job.
//
//  1. A job gets its holders from holdersFor, which notes that it counts on them. Those are active nodes, by a topology
//     that is at least as new as any by which the group has released a node.
//  2. The group releases no node that an open job counts on.
//  3. A job's entry goes through logFiles, which makes up for the copies that were lost with a dead node or a disk.
//
// An entry lists files only if its job is still open when it commits. So by 1 and 2, no entry lists a new file on a
// node that has been released, however long it was on its way.

// recentCopies is how long a job trusts the word of its holders. No loss is repaired in that time, so a second
// one would be a second fault at once.
const recentCopies = time.Second

// jobHolders is the nodes that a leader's jobs count on.
type jobHolders struct {
	currentIn atomic.Uint64 // the latest term in which the topology was read

	mu    locks.Mutex[jobHolders]
	byJob map[uint64]*countedOn
}

type countedOn struct {
	nodes    []cluster.NodeID // sorted
	since    time.Duration
	proposed bool // its entry may commit for as long as the job is open, whether or not anybody waits for that
}

// readTopology must follow a job's Begin. Earlier leaders may have released nodes by a topology that this node lacks.
func (r *replica) readTopology(ctx context.Context) error {
	term := r.state.Stats().Term
	if r.holders.currentIn.Load() == term {
		return nil
	}
	ctx, cancel := r.svc.Runtime.WithTimeout(ctx, stepTimeout)
	defer cancel()
	_, err := r.svc.Control.ReadCut(ctx)
	if err == nil {
		r.holders.currentIn.Store(term)
	}
	return err
}

// holdersFor returns the nodes on which a job is to store a file of a span. If the span has yet to leave all its
// holders, the file joins it there, and they move together.
func (r *replica) holdersFor(job uint64, span cluster.Span) []cluster.NodeID {
	return r.stripeHoldersFor(job, span, 0)
}

// stripeHoldersFor is holdersFor for a slice that may have a stripe.
func (r *replica) stripeHoldersFor(job uint64, span cluster.Span, stripe cluster.Stripe) []cluster.NodeID {
	for {
		l := r.svc.currentLayout()
		if nodes := l.Beside(r.state.HoldersOf(span), r.group, span.Pivot(), stripe); r.countOn(job, l, nodes) {
			return nodes
		}
	}
}

// layoutFor is holdersFor for a job that works out its holders itself.
func (r *replica) layoutFor(job uint64) *placement.Layout {
	for {
		if l := r.svc.currentLayout(); r.countOn(job, l, l.Holders.All()) {
			return l
		}
	}
}

// countOn notes some nodes of a layout, and reports whether that is still the latest. A release by a later one then sees the note.
func (r *replica) countOn(job uint64, l *placement.Layout, nodes []cluster.NodeID) bool {
	r.holders.note(job, r.svc.Runtime.Now(), nodes)
	return l.Topology == r.svc.Control.Topology()
}

func (h *jobHolders) note(job uint64, now time.Duration, nodes []cluster.NodeID) {
	h.mu.Lock()
	defer h.mu.Unlock()
	of := h.byJob[job]
	if of == nil {
		of = &countedOn{since: now}
		h.byJob[job] = of
	}
	for _, node := range nodes {
		if at, found := slices.BinarySearch(of.nodes, node); !found {
			of.nodes = slices.Insert(of.nodes, at, node)
		}
	}
}

// propose notes that an entry is on its way with the files of some jobs, and returns how old their copies may be.
func (h *jobHolders) propose(jobs []uint64, now time.Duration) (age time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, job := range jobs {
		if of := h.byJob[job]; of != nil {
			of.proposed, age = true, max(age, now-of.since)
		}
	}
	return age
}

// forgetJobs drops the notes of a job that has ended without an entry, and of those that are closed.
func (r *replica) forgetJobs(ended uint64) {
	applied, open, h := r.state.Stats().Applied, r.state.OpenJobs(), &r.holders
	h.mu.Lock()
	defer h.mu.Unlock()
	maps.DeleteFunc(h.byJob, func(job uint64, of *countedOn) bool {
		return job == ended && !of.proposed || job <= applied && !slices.Contains(open, job)
	})
}

// openJobsThat returns those of the open jobs whose notes pass a test.
func (r *replica) openJobsThat(pass func(*countedOn) bool) []uint64 {
	open, h := r.state.OpenJobs(), &r.holders
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.DeleteFunc(open, func(job uint64) bool { return h.byJob[job] == nil || !pass(h.byJob[job]) })
}

// proposedJobs returns the open jobs whose entries may be on their way.
func (r *replica) proposedJobs() []uint64 {
	return r.openJobsThat(func(of *countedOn) bool { return of.proposed })
}

// jobsOn counts the open jobs that count on any node of some kind. A stray one may count on all.
func (r *replica) jobsOn(is func(cluster.NodeID) bool) int {
	strays := len(r.strayJobs()) // first, as one may be resumed meanwhile
	if strays > 0 && !slices.ContainsFunc(r.svc.Control.Topology().Nodes, func(n cluster.Node) bool { return is(n.ID) }) {
		strays = 0
	}
	return strays + len(r.openJobsThat(func(of *countedOn) bool { return slices.ContainsFunc(of.nodes, is) }))
}

// logFiles logs the entry that ends some jobs. It fails with holder.ErrNoCopyLeft if they must begin again.
func (r *replica) logFiles(ctx context.Context, entry state.Entry) (*state.Result, error) {
	if err := r.readyFiles(ctx, entry); err != nil {
		return nil, err
	}
	_, result, err := r.propose(ctx, entry, nil)
	return result, err
}

// readyFiles must come just before such an entry is logged.
func (r *replica) readyFiles(ctx context.Context, entry state.Entry) error {
	jobs, files := r.state.Brings(entry)
	if r.holders.propose(jobs, r.svc.Runtime.Now()) >= recentCopies {
		if err := r.secure(ctx, jobs[0], files); err != nil {
			return err
		}
	}
	for _, job := range jobs {
		r.lacking.Built(job, r.svc.Runtime.Now())
	}
	return nil
}

// secure returns once each file has enough copies on members that are not known to be lost. It may give a file other holders.
func (r *replica) secure(ctx context.Context, job uint64, files []state.FileInfo) error {
	l, unlisted := r.svc.currentLayout(), make([]holder.Unlisted, len(files))
	for i, f := range files {
		unlisted[i] = holder.Unlisted{Ref: f.Ref, Copies: min(l.DurableCopies(), len(f.Ref.Holders)), Holders: func() []cluster.NodeID { return r.holdersFor(job, f.Span()) }}
	}
	return r.svc.Store.Secure(ctx, unlisted, l.Serves)
}
