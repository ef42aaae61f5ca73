package home

import (
	"context"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/cluster"
	"github.com/shardline/shardline/internal/holder"
	"github.com/shardline/shardline/internal/home/state"
	"github.com/shardline/shardline/internal/sched"
)

// replica is one group on this node. While it leads, it does the group's upkeep as chores that run side by side.
type replica struct {
	*Service
	group cluster.GroupID
	state *state.State

	sealer    sealer
	compactor compactor
	keeper    keeper
	expirer   expirer
	mover     mover
	notifier  notifier

	jobsMu  sync.Mutex
	running []uint64 // the jobs that this node is working on
}

func newReplica(s *Service, group cluster.GroupID) *replica {
	r := &replica{Service: s, group: group, state: state.New(group)}
	r.sealer.turn = sched.NewSemaphore(1)
	return r
}

// patrol starts the chores that are due. It does not block.
func (r *replica) patrol(ctx context.Context) {
	status := r.Host.Status(r.group)
	if !status.Leading {
		return
	}
	r.start(ctx, &r.sealer.chore, "seal", r.sealDue, r.sealAll)
	r.start(ctx, &r.compactor.chore, "compact", r.compactionDue, r.compact)
	r.start(ctx, &r.keeper.chore, "tidy", r.tidyDue, r.tidy)
	r.start(ctx, &r.expirer.chore, "expire", r.expiryDue, r.expire)
	r.start(ctx, &r.mover.chore, "move files", r.moveDue, r.move)
	r.start(ctx, &r.notifier.chore, "notify holders", r.notifyDue, r.notify)
}

// chore is work that runs in at most one goroutine. The fields beside it belong to that goroutine while
// it runs, and to the patrol otherwise.
type chore struct {
	active  atomic.Bool
	retryAt time.Duration
	backoff time.Duration
}

func (c *chore) busy() bool { return c.active.Load() }

func (r *replica) start(ctx context.Context, c *chore, name string, due func() bool, do func(context.Context) error) {
	if c.busy() || r.Runtime.Now() < c.retryAt || !due() {
		return
	}
	c.active.Store(true)
	r.Runtime.Go(func() {
		defer c.active.Store(false)
		err := do(ctx)
		if err == nil || ctx.Err() != nil || cluster.Is(err, cluster.NotLeader) {
			c.backoff = 0
			return
		}
		c.backoff = min(max(2*c.backoff, 250*time.Millisecond), 5*time.Second)
		c.retryAt = r.Runtime.Now() + c.backoff
		r.Log.Warn("upkeep failed and will be tried again", "group", r.group, "step", name, "error", err)
	})
}

// stepTimeout bounds a call that moves little data.
const stepTimeout = 10 * time.Second

func (r *replica) propose(ctx context.Context, entry state.Entry, rest []byte) (uint64, *state.Result, error) {
	ctx, cancel := r.Runtime.WithTimeout(ctx, 3*stepTimeout)
	defer cancel()
	index, result, err := r.Host.Propose(ctx, r.group, state.Encode(entry, rest))
	if err != nil {
		return 0, nil, err
	}
	return index, result.(*state.Result), nil
}

// cover makes fresh snapshots include the entry at index.
func (r *replica) cover(ctx context.Context, index uint64) error {
	ctx, cancel := r.Runtime.WithTimeout(ctx, stepTimeout)
	defer cancel()
	return r.Control.Cover(ctx, []cluster.Position{r.state.Position(index)})
}

// runJob logs the start of a job, lets work make its files, and logs the entry that work returns.
// A nil entry means that the job turned out stale. The files of a job that ends in any other way
// are dead once the term ends or a Tidy closes the job.
func (r *replica) runJob(ctx context.Context, kind string, begin *state.Begin,
	work func(job uint64, series []uint32) (state.Entry, error),
) (*state.Result, error) {
	job, begun, err := r.propose(ctx, begin, nil)
	if err != nil {
		return nil, err
	}
	r.jobsMu.Lock()
	r.running = append(r.running, job)
	r.jobsMu.Unlock()
	defer func() {
		r.jobsMu.Lock()
		defer r.jobsMu.Unlock()
		r.running = slices.DeleteFunc(r.running, func(j uint64) bool { return j == job })
	}()
	began := r.Runtime.Now()
	entry, err := work(job, begun.Series)
	if err != nil {
		return nil, err
	}
	if entry == nil {
		return &state.Result{Stale: true}, nil
	}
	_, result, err := r.propose(ctx, entry, nil)
	if err == nil && !result.Stale {
		r.metrics.jobSeconds.WithLabelValues(kind).Observe((r.Runtime.Now() - began).Seconds())
	}
	return result, err
}

// newFiles returns a function that takes a job's columns, in series order, and one that returns its files.
func (r *replica) newFiles(ctx context.Context, job uint64) (add func(state.Column) error, finish func() ([]holder.Built, error)) {
	l := r.currentLayout()
	w := r.Store.NewWriter(holder.Job{
		Group: r.group, Index: job, Copies: l.durableCopies(), MaxPoints: r.Tuning.FilePoints,
		Holders: func(window int64) []cluster.NodeID { return l.holders.Of(r.group, window) },
	})
	add = func(col state.Column) error {
		for t, v := col.T, col.V; len(t) > 0; {
			window := cluster.WindowOf(t[0], l.SliceNanos)
			n := sort.Search(len(t), func(i int) bool { return cluster.WindowOf(t[i], l.SliceNanos) > window })
			if err := w.Add(ctx, window, col.Series, t[:n], v[:n]); err != nil {
				return err
			}
			t, v = t[n:], v[n:]
		}
		return nil
	}
	return add, func() ([]holder.Built, error) { return w.Close(ctx) }
}
