package home

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
)

const (
	// auditEvery is how often a group's files are audited when its leader has not asked for it.
	auditEvery   = 2 * time.Minute
	auditRetry   = time.Second
	auditTimeout = 2 * time.Second
	auditWidth   = 4
)

// auditor makes this node's files agree with the groups' manifests: it fetches what is missing or damaged,
// and deletes what is dead or has moved away.
type auditor struct {
	s        *Service
	census   census
	wake     sched.Signal
	restored atomic.Bool
	missing  atomic.Int64

	mu         sync.Mutex
	due        map[cluster.GroupID]time.Duration
	unrestored map[cluster.GroupID]uint64                           // the group's log index when it first answered, or zero
	surplus    map[cluster.GroupID]map[cluster.FileID]time.Duration // since when
}

func (a *auditor) init(s *Service) {
	a.s, a.wake = s, sched.NewSignal()
	a.census.init(s)
	a.due = map[cluster.GroupID]time.Duration{}
	a.unrestored = map[cluster.GroupID]uint64{}
	a.surplus = map[cluster.GroupID]map[cluster.FileID]time.Duration{}
	auditMethod.Handle(s.Net, func(_ context.Context, req *position) (*rpc.Empty, error) {
		a.schedule(req.Group, 0)
		a.wake.Notify()
		return &rpc.Empty{}, nil
	})
}

// schedule has a group audited after the delay at the latest.
func (a *auditor) schedule(group cluster.GroupID, delay time.Duration) {
	at := a.s.Runtime.Now() + delay
	a.mu.Lock()
	defer a.mu.Unlock()
	if before, ok := a.due[group]; !ok || at < before {
		a.due[group] = at
	}
}

// stagger returns a random delay for an audit that all nodes may want at once. Each may need a new
// connection, and a thousand nodes that start together have some ten thousand to make.
func (a *auditor) stagger() time.Duration {
	const calmNodes, perNode = 64, 40 * time.Millisecond
	crowd := len(a.s.Control.Topology().Nodes) - calmNodes
	if crowd <= 0 {
		return 0
	}
	return time.Duration(a.s.Runtime.Rand() % uint64(time.Duration(crowd)*perNode))
}

func (a *auditor) run(ctx context.Context) {
	s := a.s
	listing := s.Store.List()
	var unsure []cluster.GroupID
	for g := range s.Control.Topology().Groups {
		group := cluster.GroupID(g)
		a.setRestored(group, false)
		if _, ok := listing[group]; ok {
			a.schedule(group, a.stagger())
		} else {
			unsure = append(unsure, group)
		}
	}
	for sweepAt := s.Runtime.Now() + auditEvery; ctx.Err() == nil; {
		// Files also arrive unannounced: for a query, or from a job that was never finished.
		sweep, delay := s.Runtime.Now() >= sweepAt, a.stagger
		select {
		case <-s.Store.Damage():
			sweep, delay = true, func() time.Duration { return 0 }
		default:
		}
		if sweep {
			sweepAt = s.Runtime.Now() + auditEvery
			for group := range s.Store.List() {
				a.schedule(group, delay())
			}
		}
		unsure = a.sortOut(ctx, unsure)
		a.auditDue(ctx)
		_ = s.Runtime.Wait(ctx, a.wake, patrolEvery)
	}
}

// sortOut finds out whether groups of which this node had no file at its start need an audit. It returns
// those that are still in doubt.
func (a *auditor) sortOut(ctx context.Context, unsure []cluster.GroupID) []cluster.GroupID {
	if len(unsure) == 0 {
		return nil
	}
	reply, err := a.census.ask(ctx, unsure)
	if err != nil {
		return unsure
	}
	for _, group := range reply.Involved {
		a.schedule(group, a.stagger())
	}
	for _, group := range reply.Clear {
		a.setRestored(group, true)
	}
	return slices.DeleteFunc(unsure, func(g cluster.GroupID) bool {
		return slices.Contains(reply.Involved, g) || slices.Contains(reply.Clear, g)
	})
}

func (a *auditor) auditDue(ctx context.Context) {
	s, now := a.s, a.s.Runtime.Now()
	a.mu.Lock()
	groups := slices.DeleteFunc(slices.Sorted(maps.Keys(a.due)), func(g cluster.GroupID) bool { return a.due[g] > now })
	for _, group := range groups {
		delete(a.due, group)
	}
	a.mu.Unlock()
	if len(groups) > 0 {
		listing := s.Store.List()
		_ = sched.Each(s.Runtime, len(groups), auditWidth, func(i int) error {
			if err := a.audit(ctx, groups[i], listing[groups[i]]); err != nil && ctx.Err() == nil {
				s.Log.Debug("audit failed and will be tried again", "group", groups[i], "error", err)
				a.schedule(groups[i], auditRetry+a.stagger())
			}
			return nil
		})
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.restored.Store(len(a.unrestored) == 0)
}

func (a *auditor) audit(ctx context.Context, group cluster.GroupID, has manifest.Listing) error {
	s := a.s
	a.mu.Lock()
	since, restoring := a.unrestored[group]
	a.mu.Unlock()
	askCtx, cancel := s.Runtime.WithTimeout(ctx, auditTimeout)
	defer cancel()
	inventory, err := callLeader(askCtx, s, group, inventoryMethod, &inventoryRequest{group, s.Net.Self(), has.Sound, has.Damaged, restoring})
	if err != nil {
		return err
	}
	for _, id := range inventory.Dead {
		err = cmp.Or(err, s.Store.Delete(ctx, id))
	}
	if len(has.Damaged) > 0 && len(inventory.Missing) > 0 {
		a.setRestored(group, false)
	}
	a.missing.Add(int64(len(inventory.Missing)))
	var restoreErr error
	for i := range inventory.Missing {
		restoreErr = cmp.Or(s.Store.Restore(ctx, &inventory.Missing[i]), restoreErr)
		a.missing.Add(-1)
	}
	if restoreErr != nil {
		s.Log.Warn("a slice file cannot be restored yet", "group", group, "error", restoreErr)
		return restoreErr
	}
	// A job that began before this start may still count on a copy that the disk has lost.
	if since = cmp.Or(since, inventory.Applied); restoring && inventory.OldestJob != 0 && inventory.OldestJob <= since {
		a.mu.Lock()
		a.unrestored[group] = since
		a.mu.Unlock()
		a.schedule(group, 0)
	} else {
		a.setRestored(group, true)
	}
	if len(inventory.Missing) > 0 {
		a.schedule(group, 0) // so that the leader hears that the copies are made
	}
	return cmp.Or(err, a.dropSurplus(ctx, group, inventory.Surplus))
}

func (a *auditor) setRestored(group cluster.GroupID, restored bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if restored {
		delete(a.unrestored, group)
	} else {
		a.unrestored[group] = 0
	}
	a.restored.Store(len(a.unrestored) == 0)
}

// dropSurplus waits for SurplusDelay first, since queries in progress may still name the old holders.
func (a *auditor) dropSurplus(ctx context.Context, group cluster.GroupID, files []cluster.FileRef) error {
	s, now := a.s, a.s.Runtime.Now()
	since := map[cluster.FileID]time.Duration{}
	a.mu.Lock()
	for _, ref := range files {
		if at, ok := a.surplus[group][ref.ID]; ok {
			since[ref.ID] = at
		} else {
			since[ref.ID] = now
		}
	}
	a.surplus[group] = since
	a.mu.Unlock()
	for i, ref := range files {
		if wait := since[ref.ID] + s.Tuning.SurplusDelay - now; wait > 0 {
			a.schedule(group, wait)
			continue
		}
		ctx, cancel := s.Runtime.WithTimeout(ctx, auditTimeout)
		err := s.Store.DropSurplus(ctx, &files[i])
		cancel()
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Service) serveInventory(ctx context.Context, req *inventoryRequest) (*inventoryReply, error) {
	r, err := s.leader(req.Group)
	if err == nil && req.Restoring {
		err = s.Host.ReadBarrier(ctx, req.Group)
	}
	if err != nil {
		return nil, err
	}
	reply := inventoryReply{Applied: r.state.Stats().Applied}
	r.jobsMu.Lock()
	if len(r.running) > 0 {
		reply.OldestJob = slices.Min(r.running)
	}
	r.jobsMu.Unlock()
	reply.Missing, reply.Surplus, reply.Dead = r.state.Inventory(req.Node, manifest.Listing{Sound: req.Sound, Damaged: req.Damaged})
	r.lacking.report(req.Node, reply.Missing, s.Runtime.Now())
	return &reply, nil
}
