package home

import (
	"context"
	"time"

	"github.com/shardline/shardline/internal/storage/state"
)

// marksPerDelay is how many steps the floor takes in one FloorDelay.
const marksPerDelay = 16

// keeper raises the floor. An index may be forgotten once no cut that was the latest in the last FloorDelay lies below
// it. So the leader has a cut cover the index, and then waits on the group's clock: see state.Waits.
// A clock that runs fast makes a snapshot expire early, with an error; it never changes an answer.
type keeper struct {
	chore
	term uint64 // in which this replica last led

	// Below cluster.Version8 only the leader knows the waits, and each term begins them anew.
	waits    state.Waits
	tickedAt time.Duration
}

// waiting is a group's waits at some moment.
type waiting struct {
	state.Waits
	now    int64 // what a tick would move the clock to
	logged bool
}

func (r *replica) floorStep() time.Duration { return r.svc.Tuning.FloorDelay / marksPerDelay }

// waiting counts at most two steps since the last tick, since a group that logs none takes no renewals either.
func (r *replica) waiting() waiting {
	waits, tickedAt, logged := r.keeper.waits, r.keeper.tickedAt, r.logsWaits()
	if logged {
		waits, tickedAt = r.state.OpenWaits()
	}
	passed := min(r.svc.Runtime.Now()-tickedAt, 2*(r.floorStep()+patrolEvery))
	return waiting{waits, waits.Now + int64(max(passed, 1)), logged}
}

// loggedBefore returns an index that is at least so old by the group's clock, or zero.
func (r *replica) loggedBefore(age time.Duration) uint64 {
	w, delay := r.waiting(), r.svc.Tuning.FloorDelay
	index := w.Floor(w.now + int64(delay-age))
	if age <= delay {
		index = max(index, r.state.Stats().Floor)
	}
	return index
}

// beginTerm gives readers a whole FloorDelay to renew the leases that only a former leader knew of.
func (r *replica) beginTerm(term uint64) {
	if k := &r.keeper; k.term != term {
		k.term, k.waits = term, state.Waits{}
		if r.waiting().Now == 0 {
			r.inheritPins()
		}
	}
}

func (r *replica) tidyDue() bool {
	stats := r.state.Stats()
	r.beginTerm(stats.Term)
	r.holdShownEdition()
	w := r.waiting()
	r.judgePins(w)
	_, unpin := r.changePins(w, 0, 0)
	return len(unpin) > 0 || r.floorUncovered(stats) || r.markDue(w, stats) || r.tickDue(w) || w.Floor(w.now) > stats.Floor ||
		len(r.abandonedJobs(stats.Floor)) > 0 || r.state.ExcessReceipts(r.receiptLimit()) > 0
}

// floorUncovered reports whether the latest cut may be one that the group cannot read. A lone node's log can lose the
// record of a cut, while the group's checkpoint keeps the floor that followed from it.
func (r *replica) floorUncovered(stats state.Counters) bool {
	cut := r.svc.Control.KnownCut()
	return int(r.group) < len(cut) && cut[r.group] < stats.Floor
}

func (r *replica) markDue(w waiting, stats state.Counters) bool {
	last := w.LastMark()
	return stats.LastChange > max(last.Index, stats.Floor) && w.now >= last.Until-int64(r.svc.Tuning.FloorDelay-r.floorStep())
}

func (r *replica) tickDue(w waiting) bool {
	return w.now-w.Now >= int64(r.floorStep()) && (w.Any() || len(r.leasesToLog(w)) > 0)
}

func (r *replica) tidy(ctx context.Context) error {
	stats := r.state.Stats()
	if r.floorUncovered(stats) {
		if err := r.cover(ctx, stats.Floor); err != nil {
			return err
		}
	}
	tick := state.Tick{DelayNanos: int64(r.svc.Tuning.FloorDelay)}
	if r.markDue(r.waiting(), stats) {
		if err := r.cover(ctx, stats.LastChange); err != nil {
			return err
		}
		tick.Mark = stats.LastChange
	}
	w := r.waiting()
	tick.Now, tick.Leases = w.now, r.leasesToLog(w)
	entry := &state.Tidy{Floor: max(w.Floor(w.now), stats.Floor), Receipts: r.state.ExcessReceipts(r.receiptLimit())}
	entry.Abandoned = r.abandonedJobs(entry.Floor)
	entry.Pin, entry.Unpin = r.changePins(w, stats.Floor, entry.Floor)
	if w.logged {
		entry.Tick = tick
	} else {
		r.keeper.waits, r.keeper.tickedAt = w.After(tick, stats.Floor), r.svc.Runtime.Now()
		if entry.Floor == stats.Floor && len(entry.Abandoned)+len(entry.Unpin) == 0 && entry.Receipts == 0 {
			return nil
		}
	}
	_, _, err := r.propose(ctx, entry, nil)
	return err
}
