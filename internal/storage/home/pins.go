package home

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/storage/leaders"
	"github.com/shardline/shardline/internal/storage/space"
	"github.com/shardline/shardline/internal/storage/state"
)

// revokeRest lets a revoked pin's files leave the disks before the next pin is judged.
const revokeRest = 2 * time.Second

// leases are the indexes that exports and backups are reading, as far as this replica has been told while it led. The
// group's state.Waits have those that were logged. The leader pins each as the floor passes it, and unpins it when its
// lease lapses or is revoked. A lost lease fails its reader, explicitly.
type leases struct {
	mu       locks.Mutex[leases]
	byIndex  map[uint64]*lease
	judgedAt time.Duration
}

type lease struct {
	renewed time.Duration
	revoked error
	logged  bool // a Renew was proposed then, and has been applied
}

var errLeaseLapsed = cluster.Errorf(cluster.SnapshotExpired, "the snapshot has expired")

func (r *replica) logsWaits() bool { return r.svc.Control.Topology().Has(cluster.Version8) }

func (s *Service) serveHold(ctx context.Context, req *leaders.Question) (*rpc.Empty, error) {
	r, err := s.leader(req.Group)
	if err != nil {
		return nil, err
	}
	return &rpc.Empty{}, r.hold(ctx, req.Index)
}

// hold logs a renewal unless it is needless: the floor waits a whole FloorDelay after any change that is yet to come, and that
// delay has one of its steps to spare.
func (r *replica) hold(ctx context.Context, index uint64) error {
	now, readable := r.svc.Runtime.Now(), r.state.Readable(index)
	if readable && r.leases.loggedSince(index, now-r.floorStep()) {
		return nil
	}
	if err := r.leases.renew(index, readable, now); err != nil || !r.logsWaits() || index >= r.state.Stats().LastChange {
		return err
	}
	_, result, err := r.propose(ctx, &state.Renew{Index: index}, nil)
	switch {
	case err != nil:
		return err
	case result.Stale:
		return errLeaseLapsed
	}
	r.leases.noteLogged(index, now)
	return nil
}

// leasesToLog returns those that no reader renews: a standby's edition, and any from before the group's first tick.
func (r *replica) leasesToLog(w waiting) []uint64 {
	if !w.logged {
		return nil
	}
	if w.Now == 0 {
		return slices.DeleteFunc(r.held(w), func(index uint64) bool { return index >= r.state.Stats().LastChange })
	}
	if index, shown := r.shownEdition(); shown && index < r.state.Stats().LastChange && r.state.Readable(index) {
		return []uint64{index}
	}
	return nil
}

func (l *leases) renew(index uint64, readable bool, now time.Duration) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.set(index, readable, lease{renewed: now})
}

func (l *leases) noteLogged(index uint64, now time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	_ = l.set(index, true, lease{renewed: now, logged: true}) // one that this node has revoked stays so
}

func (l *leases) set(index uint64, readable bool, next lease) error {
	if held := l.byIndex[index]; held != nil && held.revoked != nil {
		return held.revoked
	}
	if !readable {
		return errLeaseLapsed
	}
	if l.byIndex == nil {
		l.byIndex = map[uint64]*lease{}
	}
	l.byIndex[index] = &next
	return nil
}

func (l *leases) loggedSince(index uint64, since time.Duration) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	held := l.byIndex[index]
	return held != nil && held.logged && held.renewed > since
}

// held returns the indexes whose leases are good, and forgets those that have lapsed.
func (r *replica) held(w waiting) []uint64 {
	l, now := &r.leases, r.svc.Runtime.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.byIndex, func(_ uint64, held *lease) bool { return now-held.renewed >= r.svc.Tuning.FloorDelay })
	indexes := slices.AppendSeq(w.Leased(w.now), maps.Keys(l.byIndex))
	slices.Sort(indexes)
	return slices.DeleteFunc(slices.Compact(indexes), func(index uint64) bool { return l.byIndex[index] != nil && l.byIndex[index].revoked != nil })
}

func (l *leases) revoke(index uint64, why error, now time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	_ = l.set(index, true, lease{renewed: now, revoked: cluster.Errorf(cluster.SnapshotExpired, "the snapshot was given up, as %v", why)}) // or it is already
}

// inheritPins gives each pin a whole lease.
func (r *replica) inheritPins() {
	pins, _ := r.state.Pins()
	for _, pin := range pins {
		_ = r.leases.renew(pin, true, r.svc.Runtime.Now()) // one that this node has revoked stays so
	}
}

// changePins returns what a Tidy that raises the floor must pin, and what it may unpin.
func (r *replica) changePins(w waiting, from, to uint64) (pin, unpin []uint64) {
	held := r.held(w)
	pins, _ := r.state.Pins()
	unpin = slices.DeleteFunc(pins, func(index uint64) bool { return slices.Contains(held, index) })
	return slices.DeleteFunc(held, func(index uint64) bool { return index < from || index >= to }), unpin
}

// judgePins revokes the oldest pin that takes memory or space which writers may soon need.
func (r *replica) judgePins(w waiting) {
	now := r.svc.Runtime.Now()
	pins, memory := r.state.Pins()
	if len(pins) == 0 || now < r.leases.judgedAt+revokeRest {
		return
	}
	r.leases.judgedAt = now
	held, short := r.held(w), r.svc.Space.Short()
	for _, pin := range pins {
		if !slices.Contains(held, pin) {
			return // it is about to go
		}
	}
	for _, pin := range pins {
		var why error
		if memory > r.svc.Host.Share(r.group)/2 {
			why = cluster.Errorf(cluster.Overloaded, "group %d has no memory left to list the files that only old snapshots need", r.group)
		} else if len(short) > 0 {
			why = r.crowds(r.state.KeptBy(pin), short)
		}
		if why != nil {
			r.leases.revoke(pin, why, now)
			r.svc.metrics.revokedPins.Inc()
			r.svc.Log.Warn("an export or a backup loses its snapshot", "group", r.group, "reason", why)
			return
		}
	}
}

// crowds names a disk on which the files take much of what is left. Other groups' pins take the same space.
func (r *replica) crowds(files []*cluster.FileRef, short []space.Report) error {
	for _, disk := range short {
		var bytes int64
		for _, f := range files {
			if slices.Contains(f.Holders, disk.Node) {
				bytes += f.Size
			}
		}
		if bytes > 0 && 8*bytes > disk.Spare {
			return r.svc.Space.Refusal(disk)
		}
	}
	return nil
}
