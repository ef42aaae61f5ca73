// Package repair makes a node's slice files agree with the manifests of the groups that count on it.
package repair

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/shardline/shardline/internal/admission/burst"
	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/replication/consensus"
	"github.com/shardline/shardline/internal/replication/control"
	"github.com/shardline/shardline/internal/replication/route"
	"github.com/shardline/shardline/internal/storage/holder"
)

const (
	// AuditEvery is how often a group's files are audited when its leader has not asked for it.
	AuditEvery   = 2 * time.Minute
	lookEvery    = 500 * time.Millisecond
	auditRetry   = time.Second
	auditTimeout = 2 * time.Second
	// mostDoublings bounds how often a group's auditTimeout doubles while its inventories time out.
	mostDoublings = 3
	auditWidth    = 4
	// restoreWidth files of one group are asked for at once, so that it can fill all streams if its files come first.
	restoreWidth = burst.MostStreams + 4
	// firstSpell is how long a restore goes by one inventory. Each further spell is twice as long. The first inventories
	// may be late, or come from a new leader that does not know which other copies are missing.
	firstSpell = 2 * time.Second
)

// Config is what an Auditor runs on.
type Config struct {
	Runtime sched.Runtime
	Net     rpc.Network
	Host    *consensus.Host
	Control *control.Client
	Store   *holder.Store
	Log     *slog.Logger
	Metrics prometheus.Registerer
	// SurplusDelay is how long a copy stays after its file has moved away. Zero is the longest time of a query.
	SurplusDelay time.Duration
}

// Auditor fetches the files that are missing or damaged, and deletes those that are dead or have moved away.
type Auditor struct {
	Removals Removals

	cfg                Config
	census             census
	wake               sched.Signal
	restored           atomic.Bool
	heeded             atomic.Uint64 // the store's findings that restored takes into account
	resumed, restarted atomic.Uint64 // count the calls of Resume, and those that Run has acted on
	missing            atomic.Int64
	met                int           // groups; belongs to Run
	spell              time.Duration // see firstSpell; changed by Run between audits
	postponed          atomic.Bool   // a spell has ended with files left

	mu         locks.Mutex[Auditor]
	due        map[cluster.GroupID]time.Duration
	meeting    bool                                                 // groups may have been born since the node's topology was saved
	unrestored map[cluster.GroupID]uint64                           // the group's log index when it first answered, or zero
	surplus    map[cluster.GroupID]map[cluster.FileID]time.Duration // since when
	setbacks   map[cluster.GroupID]setback
	dead       map[cluster.GroupID]deadFiles
	offloaded  map[cluster.GroupID]map[cluster.FileID]offloadedCopy
}

// New returns an Auditor, which works while Run runs.
func New(cfg Config) *Auditor {
	cfg.SurplusDelay = cmp.Or(cfg.SurplusDelay, chart.MaxTimeout)
	a := &Auditor{
		cfg: cfg, census: census{cfg: cfg, turn: sched.NewSemaphore(1)}, wake: sched.NewSignal(), meeting: true,
		due:        map[cluster.GroupID]time.Duration{},
		unrestored: map[cluster.GroupID]uint64{},
		surplus:    map[cluster.GroupID]map[cluster.FileID]time.Duration{},
		setbacks:   map[cluster.GroupID]setback{},
		dead:       map[cluster.GroupID]deadFiles{},
		offloaded:  map[cluster.GroupID]map[cluster.FileID]offloadedCopy{},
	}
	cfg.Store.Restored = a.Restored
	censusMethod.Handle(cfg.Net, a.census.serve)
	roomMethod.Handle(cfg.Net, func(context.Context, *rpc.Empty) (*room, error) { return &room{cfg.Store.Room()}, nil })
	AuditMethod.Handle(cfg.Net, func(_ context.Context, group *Group) (*rpc.Empty, error) {
		a.schedule(group.ID, 0)
		a.wake.Notify()
		return &rpc.Empty{}, nil
	})
	promauto.With(cfg.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "shardline_files_missing", Help: "Files that this node should hold and has yet to fetch.",
	}, func() float64 { return float64(a.missing.Load()) })
	return a
}

// Restored reports whether this node has fetched every file that it should have held when it started,
// and has replaced each that it has since found damaged.
func (a *Auditor) Restored() bool {
	return a.cfg.Store.Findings() == a.heeded.Load() && a.resumed.Load() == a.restarted.Load() && a.restored.Load()
}

// Resume has the node restored as after a start, since it has been away.
func (a *Auditor) Resume() {
	a.resumed.Add(1)
	a.wake.Notify()
}

// schedule has a group audited after the delay at the latest.
func (a *Auditor) schedule(group cluster.GroupID, delay time.Duration) {
	at := a.cfg.Runtime.Now() + delay
	a.mu.Lock()
	defer a.mu.Unlock()
	if before, ok := a.due[group]; !ok || at < before {
		a.due[group] = at
	}
}

// stagger returns a random delay for an audit that all nodes may want at once. Each may need a new
// connection, and a thousand nodes that start together have some ten thousand to make.
func (a *Auditor) stagger() time.Duration {
	const calmNodes, perNode = 64, 40 * time.Millisecond
	crowd := len(a.cfg.Control.Topology().Nodes) - calmNodes
	if crowd <= 0 {
		return 0
	}
	return time.Duration(a.cfg.Runtime.Rand() % uint64(time.Duration(crowd)*perNode))
}

// Run audits until ctx ends. The node must know its topology.
func (a *Auditor) Run(ctx context.Context) {
	unsure := a.meetGroups()
	for sweepAt := a.cfg.Runtime.Now() + AuditEvery; ctx.Err() == nil; {
		if resumed := a.resumed.Load(); resumed != a.restarted.Load() {
			a.mu.Lock()
			a.met, a.meeting = 0, true
			a.noteRestored()
			a.mu.Unlock()
			a.restarted.Store(resumed)
			unsure = a.meetGroups()
		}
		// Files also arrive unannounced: for a query, or from a job that was never finished.
		if a.cfg.Runtime.Now() >= sweepAt {
			sweepAt = a.cfg.Runtime.Now() + AuditEvery
			for _, group := range a.cfg.Store.Groups() {
				a.schedule(group, a.stagger())
			}
		}
		unsure = a.sortOut(ctx, unsure)
		a.heedDamage()
		a.auditDue(ctx)
		unsure = append(unsure, a.meetGroups()...)
		_ = a.cfg.Runtime.Wait(ctx, a.wake, sched.Beat(a.cfg.Runtime, lookEvery))
	}
}

// heedDamage sets out to restore the groups that have damaged copies here, if more were found.
func (a *Auditor) heedDamage() {
	findings := a.cfg.Store.Findings()
	if findings == a.heeded.Load() {
		return
	}
	for _, group := range a.cfg.Store.DamagedGroups() {
		if int(group) < len(a.cfg.Control.Topology().Groups) { // else no manifest names it yet
			a.setRestored(group, false)
		}
		a.schedule(group, 0)
	}
	a.heeded.Store(findings)
}

// meetGroups sets out to restore the groups that are new to this node, and returns those of which it has no file.
// That ends once it has restored all of a fresh cut, since any later group begins with the files of one of those.
func (a *Auditor) meetGroups() (unsure []cluster.GroupID) {
	fresh, count := a.cfg.Control.InContact(), a.cfg.Control.Homes().Count
	a.mu.Lock()
	if fresh && a.met >= count && len(a.unrestored) == 0 {
		a.meeting = false
		a.noteRestored()
	}
	meeting := a.meeting
	a.mu.Unlock()
	if !meeting {
		return nil
	}
	for held := a.cfg.Store.Groups(); a.met < count; a.met++ {
		group := cluster.GroupID(a.met)
		a.setRestored(group, false)
		if slices.Contains(held, group) {
			a.schedule(group, a.stagger())
		} else {
			unsure = append(unsure, group)
		}
	}
	return unsure
}

// sortOut finds out whether groups of which this node had no file at its start need an audit. It returns
// those that are still in doubt.
func (a *Auditor) sortOut(ctx context.Context, unsure []cluster.GroupID) []cluster.GroupID {
	if len(unsure) == 0 {
		return nil
	}
	reply, err := a.census.ask(ctx, unsure)
	if err != nil {
		return unsure
	}
	sorted := map[cluster.GroupID]bool{} // of the groups that answered
	for _, w := range reply.Working {
		if sorted[w.Group] = a.outlasted(w); sorted[w.Group] {
			a.setRestored(w.Group, true)
		}
	}
	for _, group := range reply.Involved {
		if _, working := sorted[group]; !working {
			sorted[group] = true
			a.schedule(group, a.stagger())
		}
	}
	for _, group := range reply.Clear {
		sorted[group] = true
		a.setRestored(group, true)
	}
	return slices.DeleteFunc(unsure, func(g cluster.GroupID) bool { return sorted[g] })
}

// outlasted reports whether all of a group's jobs began after it first answered, and so after this node's start. An older one
// may still count on a copy that the disk has lost. Many groups seal after an outage, and all nodes must not audit them all.
func (a *Auditor) outlasted(w workingGroup) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	since, restoring := a.unrestored[w.Group]
	if !restoring {
		return true
	}
	since = cmp.Or(since, w.Applied)
	a.unrestored[w.Group] = since
	return w.OldestJob == 0 || w.OldestJob > since
}

func (a *Auditor) auditDue(ctx context.Context) {
	now := a.cfg.Runtime.Now()
	a.mu.Lock()
	groups := slices.DeleteFunc(slices.Sorted(maps.Keys(a.due)), func(g cluster.GroupID) bool { return a.due[g] > now })
	for _, group := range groups {
		delete(a.due, group)
	}
	a.mu.Unlock()
	if len(groups) > 0 {
		if a.spell *= 2; !a.postponed.Swap(false) {
			a.spell = firstSpell
		}
		places := sched.NewSemaphore(auditWidth)
		_ = sched.Each(a.cfg.Runtime, len(groups), len(groups), func(i int) error {
			if places.Acquire(ctx, a.cfg.Runtime) != nil {
				return nil
			}
			leave := sync.OnceFunc(places.Release)
			defer leave()
			if err := a.audit(ctx, groups[i], leave); err != nil && ctx.Err() == nil {
				a.cfg.Log.Debug("audit failed and will be tried again", "group", groups[i], "error", err)
				a.schedule(groups[i], auditRetry+a.stagger())
			}
			return nil
		})
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.noteRestored()
}

// audit calls leave before it waits for files. Other groups are audited meanwhile, since theirs may have fewer copies.
func (a *Auditor) audit(ctx context.Context, group cluster.GroupID, leave func()) error {
	if int(group) >= len(a.cfg.Control.Topology().Groups) {
		return errors.New("the group is newer than this node's topology")
	}
	if a.cfg.Host.Status(group).Diverged != "" {
		return errors.New("the group has two histories, and the leader's may lack files")
	}
	a.mu.Lock()
	_, restoring := a.unrestored[group]
	limit := auditTimeout << min(a.setbacks[group].timeouts, mostDoublings)
	a.mu.Unlock()
	askCtx, cancel := a.cfg.Runtime.WithTimeout(ctx, limit)
	defer cancel()
	var promises holder.Promises
	if a.cfg.Control.Topology().Offload != nil {
		promises = a.cfg.Store.Promises(group)
	}
	has, checksums := a.cfg.Store.List(group)
	request := &InventoryRequest{group, a.cfg.Net.Self(), has.Sound, has.Damaged, restoring, checksums}
	inventory, err := route.Call(askCtx, a.cfg.Control.Router(), group, InventoryMethod, request)
	a.noteInventory(group, err, askCtx.Err() != nil)
	if err != nil {
		return err
	}
	err = a.dropOffloaded(ctx, group, inventory, promises)
	for _, id := range a.deletable(group, has, inventory) {
		failure := a.bequeath(ctx, id, inventory.Heirs)
		if failure == nil {
			failure = a.cfg.Store.Delete(ctx, id)
		}
		err = cmp.Or(err, failure)
	}
	// A job that began before this start may still count on a copy that the disk has lost. Such jobs end while the files are fetched.
	outlasted := a.outlasted(workingGroup{Group: group, Applied: inventory.Applied, OldestJob: inventory.OldestJob})
	if !restoring && slices.ContainsFunc(inventory.Missing, func(ref cluster.FileRef) bool { // in its place is a damaged file, or another
		_, listed := slices.BinarySearchFunc(has.Sound, ref.ID, cluster.CompareFileIDs)
		return listed || len(has.Damaged) > 0
	}) {
		a.setRestored(group, false)
	}
	if len(inventory.Missing) > 0 {
		leave()
	}
	unfetched, restoreErr := a.restore(ctx, inventory)
	if errors.Is(restoreErr, holder.ErrPostponed) {
		a.postponed.Store(true)
		a.schedule(group, 0)
		return err
	}
	if restoreErr != nil {
		a.cfg.Log.Warn("a slice file cannot be restored yet", "group", group, "error", restoreErr)
	}
	if len(unfetched) > 0 && (a.isRestored(group) || !a.givenUp(ctx, unfetched, inventory)) { // a restored group needs no search
		return errors.Join(restoreErr, a.dropSurplus(ctx, group, inventory)) // which may make the space
	}
	if outlasted {
		a.setRestored(group, true)
	} else {
		a.schedule(group, 0)
	}
	if len(inventory.Missing) > 0 && restoreErr == nil {
		a.schedule(group, 0) // so that the leader hears that the copies are made
	}
	return cmp.Or(err, a.dropSurplus(ctx, group, inventory), restoreErr)
}

// restore fetches an inventory's missing files, and returns those that it could not, or holder.ErrPostponed.
func (a *Auditor) restore(ctx context.Context, inventory *Inventory) (unfetched []cluster.FileRef, _ error) {
	files := inventory.Missing
	a.missing.Add(int64(len(files)))
	spell, cancel := a.cfg.Runtime.WithTimeout(ctx, a.spell)
	defer cancel()
	failures := make([]error, len(files))
	err := sched.Each(a.cfg.Runtime, len(files), restoreWidth, func(i int) error {
		defer a.missing.Add(-1)
		copies := cluster.Copies - 1
		if i < len(inventory.Copies) {
			copies = inventory.Copies[i]
		}
		failures[i] = a.cfg.Store.RestoreSoon(ctx, spell, &files[i], copies)
		return failures[i]
	})
	for i, failure := range failures {
		if errors.Is(failure, holder.ErrPostponed) {
			return nil, failure
		} else if failure != nil {
			unfetched = append(unfetched, files[i])
		}
	}
	return unfetched, err
}

// bequeath gives the children that were born since a file's job their own names for its copy, before that is removed. Their audits do the rest.
func (a *Auditor) bequeath(ctx context.Context, id cluster.FileID, heirs []cluster.Split) error {
	for _, heir := range heirs {
		if id.Job > heir.Index {
			continue
		}
		if err := a.cfg.Store.Bequeath(ctx, id, heir.Child); err != nil {
			return err
		}
		a.schedule(heir.Child, 0)
	}
	return nil
}

func (a *Auditor) isRestored(group cluster.GroupID) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	_, restoring := a.unrestored[group]
	return !restoring
}

func (a *Auditor) setRestored(group cluster.GroupID, restored bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if restored {
		delete(a.unrestored, group)
	} else {
		a.unrestored[group] = 0
	}
	a.noteRestored()
}

// noteRestored needs the lock.
func (a *Auditor) noteRestored() { a.restored.Store(!a.meeting && len(a.unrestored) == 0) }

// dropSurplus waits for SurplusDelay first, since queries in progress may still name the old holders.
// The holders' copies count only if they were read after that.
func (a *Auditor) dropSurplus(ctx context.Context, group cluster.GroupID, inventory *Inventory) error {
	now, files := a.cfg.Runtime.Now(), inventory.Surplus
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
	var due []holder.Question
	for _, ref := range files {
		if at := since[ref.ID] + a.cfg.SurplusDelay; at > now {
			a.schedule(group, at-now)
		} else {
			due = append(due, holder.Question{File: ref, Since: at})
		}
	}
	if len(due) == 0 {
		return nil
	}
	return a.cfg.Store.DropSurplus(ctx, due, func(id cluster.FileID) error { return a.bequeath(ctx, id, inventory.Heirs) })
}
