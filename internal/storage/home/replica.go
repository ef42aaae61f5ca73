package home

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/control"
	"github.com/shardline/shardline/internal/storage/state"
	"github.com/shardline/shardline/internal/storage/upkeep"
)

// replica is one group on this node. While it leads, it does the group's upkeep as chores that run side by side.
type replica struct {
	svc   *Service
	group cluster.GroupID
	state *state.State

	sealer    sealer
	planner   chore
	hasher    chore
	compactor chore
	upkeep    *upkeep.Scheduler
	keeper    keeper
	leases    leases
	expirer   expirer
	sparer    sparer
	sweeper   sweeper
	auditor   auditor
	splitter  chore
	transfers transfers
	shelver   shelver
	vetter    chore
	ager      chore
	copier    copier
	queue     roomQueue
	scatter   scatter
	arriving  arriving
	overtaken overtaken
	overruns  overruns
	staging   staging
	repairs

	claimedAll    atomic.Bool  // see claimBeforeForgetting
	writtenAt     atomic.Int64 // when a write was last applied
	loggedSeals   atomic.Int32 // proposed and not yet applied, if they will take long
	overdueCounts atomic.Int32 // see countPromptly

	loneJobs atomic.Int32 // running, and begun while the cluster had one node

	jobsMu  locks.Mutex[replica]
	running []uint64 // the jobs that this node is working on
}

func newReplica(s *Service, group cluster.GroupID) *replica {
	r := &replica{svc: s, group: group, state: state.New(group)}
	r.sealer.turn = sched.NewSlots(1)
	r.upkeep = s.upkeep.Schedule(group, r.state, r.merge)
	r.state.WalkBegun, r.state.Fetch, r.state.FetchForWrite = s.wake, s.fetchForChore, s.fetchForWrite
	r.state.Clock = s.Runtime
	r.initRepairs()
	return r
}

// patrol starts the chores that are due. It does not block.
func (r *replica) patrol(ctx context.Context) {
	r.start(ctx, &r.planner, "plan a seal", r.state.SealUnplanned, r.planSeal)
	r.start(ctx, &r.hasher, "hash the state", r.state.Unhashed, r.hash)
	r.dropOrphanedSteps(ctx)
	if _, err := r.svc.leader(r.group); err != nil { // the entries of one that is behind the cut would hide that
		r.scatter.forget()
		return
	}
	r.start(ctx, &r.sealer.chore, "seal", r.sealDue, r.sealAsDue)
	r.start(ctx, &r.compactor, "compact", r.upkeep.Due, func(ctx context.Context) error { r.upkeep.Dispatch(ctx); return nil })
	r.start(ctx, &r.keeper.chore, "tidy", r.tidyDue, r.tidy)
	r.start(ctx, &r.shelver.chore, "shelve", r.shelveDue, r.shelve)
	r.start(ctx, &r.vetter, "vet", r.vetDue, r.vet)
	r.start(ctx, &r.copier.chore, "copy the state", r.copyDue, r.copyState)
	r.start(ctx, &r.sweeper.chore, "forget series", r.sweepDue, r.sweep)
	r.start(ctx, &r.expirer.chore, "expire", r.expiryDue, r.expire)
	r.start(ctx, &r.sparer.chore, "spare the last expired values", r.spareDue, r.spare)
	r.start(ctx, &r.ager, "log the ages of erasures", r.agesDue, r.logAges)
	r.start(ctx, &r.auditor.chore, "audit", r.auditDue, r.audit)
	r.start(ctx, &r.splitter, "split", r.splitDue, r.split)
	r.start(ctx, &r.transfers.settler, "settle a round", r.settleDue, r.settle)
	r.start(ctx, &r.transfers.taker, "take devices", r.takeDue, r.take)
	r.start(ctx, &r.moving, "move files", r.mover.Due, r.mover.Move)
	r.start(ctx, &r.notifying, "notify holders", r.notifier.Due, r.notify)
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
	if c.busy() || r.svc.Runtime.Now() < c.retryAt || !due() {
		return
	}
	c.active.Store(true)
	r.svc.Runtime.Go(func() {
		defer c.active.Store(false)
		err := do(ctx)
		if err == nil || ctx.Err() != nil || cluster.Is(err, cluster.NotLeader) {
			c.backoff = 0
			return
		}
		c.backoff = min(max(2*c.backoff, 250*time.Millisecond), 5*time.Second)
		c.retryAt = r.svc.Runtime.Now() + c.backoff
		r.svc.Log.Warn("upkeep failed and will be tried again", "group", r.group, "step", name, "error", err)
	})
}

// stepTimeout bounds a call that moves little data.
const stepTimeout = 10 * time.Second

func (r *replica) propose(ctx context.Context, entry state.Entry, rest []byte) (uint64, *state.Result, error) {
	ctx, cancel := r.svc.Runtime.WithTimeout(ctx, 3*stepTimeout)
	defer cancel()
	if _, seals := entry.(*state.Seal); seals && r.state.SeriesCount() >= pausingSeries {
		r.loggedSeals.Add(1)
		defer r.loggedSeals.Add(-1)
	}
	return r.proposeWithin(ctx, r.patienceOf(entry), state.Encode(entry, rest))
}

// patienceOf returns how long an entry may wait for a write, to share its syncs. Only those of seals and merges do, and only
// while writes come that often.
func (r *replica) patienceOf(entry state.Entry) time.Duration {
	const patience = control.ShortestTick
	switch e := entry.(type) {
	case *state.Seal, *state.Compact:
	case *state.Begin:
		if len(e.Define) > 0 || e.Runner != 0 {
			return 0
		}
	default:
		return 0
	}
	if r.svc.Runtime.Now()-time.Duration(r.writtenAt.Load()) > patience {
		return 0
	}
	return patience
}

// proposeWithin lets the entry wait so long for others, and leaves the deadline to the caller.
func (r *replica) proposeWithin(ctx context.Context, wait time.Duration, entry []byte) (uint64, *state.Result, error) {
	index, result, err := r.svc.Host.ProposeWithin(ctx, r.group, entry, wait)
	if err != nil {
		return 0, nil, err
	}
	return index, result.(*state.Result), nil
}

// cover makes fresh snapshots include the entry at index.
func (r *replica) cover(ctx context.Context, index uint64) error {
	ctx, cancel := r.svc.Runtime.WithTimeout(ctx, stepTimeout)
	defer cancel()
	if applied := r.state.Stats().Applied; cluster.Leapt(index, applied) {
		index = applied // the cut of a restarted group passes over its former indexes
	}
	return r.svc.Control.Cover(ctx, []cluster.Position{r.state.Position(index)})
}

// makeFinal returns once no restart of the group can undo what the state has shown since it had applied an index. That
// must come before anything that cannot be undone either, such as the deletion of a file.
func (r *replica) makeFinal(ctx context.Context, since uint64) error {
	ctx, cancel := r.svc.Runtime.WithTimeout(ctx, stepTimeout)
	defer cancel()
	return r.svc.Control.Cover(ctx, []cluster.Position{r.positionSince(since)})
}

// positionSince returns the applied position. No cut takes it if the group has been restarted since an index was applied.
func (r *replica) positionSince(index uint64) cluster.Position {
	if applied := r.state.Stats().Applied; !cluster.Leapt(index, applied) {
		index = applied
	}
	return r.state.Position(index)
}
