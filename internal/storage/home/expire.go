package home

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/storage/leaders"
	"github.com/shardline/shardline/internal/storage/state"
)

// expirer turns the topology's retention rules into times in the log.
type expirer struct {
	chore
	logged  *cluster.Topology // whose rules were logged last, if that is certain
	at      time.Duration
	term    uint64
	inForce atomic.Uint64 // a version of the topology whose rules are in the log
	steady  steadyClock
	// advancing is set from the look for restores until the entry is applied, so that one which begins meanwhile learns its time.
	advancing atomic.Bool
}

func (r *replica) expiryDue() bool {
	topology := r.svc.Control.Topology()
	due := r.rulesDue(topology)
	if !due {
		r.expirer.inForce.Store(topology.Version)
	}
	return due
}

func (r *replica) rulesDue(t *cluster.Topology) bool {
	e, rules := &r.expirer, t.Retention
	if r.sparer.dead.Load() != nil || t.Has(cluster.Version8) && r.state.MayHaveUnrecordedLosses() {
		return true
	}
	if len(rules) == 0 && !r.state.HasSparedValues() { // which go when their device has no point left
		return len(r.state.Rules()) > 0
	}
	every := time.Minute
	for _, rule := range rules {
		if rule.KeepNanos > 0 {
			every = min(every, max(time.Duration(rule.KeepNanos/20), time.Second))
		}
	}
	return e.logged == nil || !expireAlike(t, e.logged) || e.term != r.state.Stats().Term || r.svc.Runtime.Now()-e.at >= every
}

// expireAlike reports whether two topologies have the groups log the same entry, but for its times.
func expireAlike(a, b *cluster.Topology) bool {
	return retention.SpellAlike(a, b) && a.Has(cluster.Version7) == b.Has(cluster.Version7) &&
		slices.Equal(a.Metadata.FieldsHeldForever(), b.Metadata.FieldsHeldForever())
}

func (r *replica) expire(unlimited context.Context) error {
	ctx, cancel := r.svc.Runtime.WithTimeout(unlimited, stepTimeout)
	defer cancel()
	// The clocks are read while the rules are known to hold. A later time would expire points that an operator has
	// since chosen to keep, and an earlier one would leave points that were due when a rule was set.
	rules := r.svc.Control.Topology()
	now, err := r.askClocks(ctx)
	if err != nil {
		return err
	}
	if _, err := r.svc.Control.ReadCut(ctx); err != nil {
		return err
	}
	topology := r.svc.Control.Topology()
	if !retention.SpellAlike(rules, topology) {
		return nil // it is still due
	}
	if topology.HasRules && len(topology.Retention) > 0 {
		if err := r.svc.WatchRules(ctx, r.watcher()); err != nil {
			return err
		}
	}
	if err := r.keepLosses(ctx); err != nil {
		return err
	}
	logged := retention.SinceReset(r.state.Rules(), topology.RetentionResets)
	at := topology.StandbyClock()
	if at == 0 {
		at = r.expiryTime(now, logged)
	}
	r.expirer.advancing.Store(true)
	defer r.expirer.advancing.Store(false)
	isRestored, from := topology.Standby == nil && r.isBeingRestored(ctx), at
	// A restore has recorded which points were too old when it began. Were more refused, rules might have erased their restored statistics.
	if reached, _ := logTime(logged); isRestored && topology.HasRules && topology.Has(cluster.Version8) && reached >= unsetClock {
		from = min(at, reached)
	}
	entry := state.Retain{Rules: retention.Cutoffs(retention.Spell(topology), from, logged), Noted: true}
	if topology.Has(cluster.Version7) {
		entry.Spares, entry.Forever = true, topology.Metadata.FieldsHeldForever()
	}
	// A device that has no point left may yet get some, or may yet give its values to another name.
	if r.state.Stats().SparesSince != 0 && (isRestored || len(topology.Renames) > 0) {
		entry.Spares = false // which the group goes on doing, so this only keeps the values of dead devices
		r.sparer.overruled.Store(true)
	} else if r.sparer.overruled.Swap(false) {
		r.sparer.again.Store(true)
	}
	dead := r.sparer.dead.Load()
	if dead != nil {
		entry.Dead, entry.Checked = dead.keys, dead.checked
	}
	// A cut-off that goes back erases the expired points, so the last of them must be in the log. A standby's come from its backups.
	reopened, err := r.state.Reopened(entry.Rules)
	if err != nil {
		return err
	}
	if len(reopened) > 0 && topology.Standby == nil {
		r.expirer.advancing.Store(false)
		pass := &sparePass{wanted: everyValue}
		if err := r.logSpared(unlimited, reopened, pass); err != nil || pass.roomless == 0 {
			return err // it is still due
		}
		return errNoTextRoom(r.group)
	}
	r.expirer.logged = nil // the entry may take effect although a step below fails
	index, result, err := r.propose(ctx, &entry, nil)
	if err != nil || result.Stale { // it is still due
		return err
	}
	r.sparer.dead.CompareAndSwap(dead, nil)
	if len(r.svc.Host.Status(r.group).Voters) == 1 {
		reached, _ := logTime(entry.Rules)
		if err := r.svc.Uptimes.note(r.group, at, reached); err != nil {
			r.svc.Log.Warn("cannot note the machine's uptime, so points may expire late after a restart", "group", r.group, "error", err)
		}
	}
	if err := r.makeFinal(ctx, index); err != nil {
		return err
	}
	r.expirer.logged, r.expirer.at, r.expirer.term = topology, r.svc.Runtime.Now(), r.state.Stats().Term
	r.expirer.inForce.Store(topology.Version)
	return nil
}

// isBeingRestored asks the nodes of all open epochs at once, as each may hang.
func (r *replica) isBeingRestored(ctx context.Context) bool {
	var found atomic.Bool
	runs := slices.DeleteFunc(r.state.Restores(), func(run state.Restoring) bool { return !run.Open })
	_ = sched.Each(r.svc.Runtime, len(runs), len(runs), func(i int) error {
		if r.isRunning(ctx, runs[i]) {
			found.Store(true)
		}
		return nil
	})
	return found.Load()
}

// lastExpiring returns the latest time that the series of a narrowing may lose by clocks as they are now.
func (r *replica) lastExpiring(ctx context.Context, n *retention.Narrowing) (int64, error) {
	now, err := r.askClocks(ctx)
	at := now.latest // the group may come to that once a silent node is back, or a lone one believes its clock
	if reached, _ := logTime(r.state.Rules()); at < unsetClock {
		at = max(at, reached)
	}
	return max(retention.CountBack(at, n.KeepNanos), math.MinInt64+1) - 1, err
}

// serveRetention takes a version of the topology for an index.
func (s *Service) serveRetention(ctx context.Context, req *leaders.Question) (*leaders.RetentionReply, error) {
	for {
		r, err := s.leader(req.Group)
		if err != nil {
			return nil, err
		}
		if r.expirer.inForce.Load() >= req.Index && !r.expirer.advancing.Load() {
			reached, _ := logTime(r.state.Rules())
			return &leaders.RetentionReply{Reached: max(reached, 0)}, nil
		}
		s.wake.Notify()
		if err := sched.Sleep(ctx, s.Runtime, 20*time.Millisecond); err != nil {
			return nil, err
		}
	}
}
