package home

import (
	"context"
	"time"

	"github.com/shardline/shardline/internal/storage/state"
)

// marksPerDelay is how many steps the floor takes in one FloorDelay.
const marksPerDelay = 16

// keeper raises the floor. An index may be forgotten once no cut that was the latest in the last
// FloorDelay lies below it. So the leader has a cut cover the index, and then waits on its own clock. The other
// replicas wait beside it, by the cuts that they hear of, so that a change of leader loses no time.
// A clock that runs fast makes a snapshot expire early, with an error; it never changes an answer.
type keeper struct {
	chore
	heard hearing
	marks []mark // oldest first
}

// hearing stays the same for as long as a replica hears of every lease.
type hearing struct {
	loads int
	term  uint64 // only while leases are not logged
}

type mark struct {
	index uint64
	at    time.Duration
}

// waitAnewIfUnsure gives readers a whole FloorDelay to renew their leases, if this replica may have missed any.
func (r *replica) waitAnewIfUnsure(stats state.Counters) {
	heard := hearing{loads: r.state.Loads()}
	if !r.logsLeases() {
		heard.term = stats.Term
	}
	if k := &r.keeper; k.heard != heard {
		k.heard, k.marks = heard, nil
		r.inheritPins()
	}
}

// followFloor keeps a replica that does not lead ready to raise the floor.
func (r *replica) followFloor() {
	if r.keeper.busy() || !r.logsLeases() {
		return
	}
	stats, cut, now := r.state.Stats(), r.svc.Control.KnownCut(), r.svc.Runtime.Now()
	r.waitAnewIfUnsure(stats)
	if int(r.group) < len(cut) {
		if stats.LastChange = min(stats.LastChange, cut[r.group]); r.markDue(stats) {
			r.keeper.marks = append(r.keeper.marks, mark{stats.LastChange, now})
		}
	}
	r.nextFloor() // each forgets what is too old to matter
	r.leases.held(now, r.svc.Tuning.FloorDelay)
}

func (r *replica) tidyDue() bool {
	stats := r.state.Stats()
	r.waitAnewIfUnsure(stats)
	r.holdShownEdition()
	r.judgePins()
	_, unpin := r.changePins(0, 0)
	return len(unpin) > 0 || r.floorUncovered(stats) || r.markDue(stats) || r.nextFloor() > stats.Floor || len(r.abandonedJobs(stats.Floor)) > 0 ||
		r.state.ExcessReceipts(r.receiptLimit()) > 0
}

// floorUncovered reports whether the latest cut may be one that the group cannot read. A lone node's log can lose the
// record of a cut, while the group's checkpoint keeps the floor that followed from it.
func (r *replica) floorUncovered(stats state.Counters) bool {
	cut := r.svc.Control.KnownCut()
	return int(r.group) < len(cut) && cut[r.group] < stats.Floor
}

func (r *replica) markDue(stats state.Counters) bool {
	if len(r.keeper.marks) == 0 {
		return stats.LastChange > stats.Floor
	}
	last := r.keeper.marks[len(r.keeper.marks)-1]
	return stats.LastChange > last.index && r.svc.Runtime.Now()-last.at >= r.svc.Tuning.FloorDelay/marksPerDelay
}

func (r *replica) nextFloor() (floor uint64) {
	k := &r.keeper
	old := func(m mark) bool { return r.svc.Runtime.Now()-m.at >= r.svc.Tuning.FloorDelay }
	for len(k.marks) > 1 && old(k.marks[1]) {
		k.marks = k.marks[1:]
	}
	if len(k.marks) > 0 && old(k.marks[0]) {
		floor = k.marks[0].index
	}
	return floor
}

func (r *replica) tidy(ctx context.Context) error {
	stats := r.state.Stats()
	if r.floorUncovered(stats) {
		if err := r.cover(ctx, stats.Floor); err != nil {
			return err
		}
	}
	if r.markDue(stats) {
		if err := r.cover(ctx, stats.LastChange); err != nil {
			return err
		}
		r.keeper.marks = append(r.keeper.marks, mark{stats.LastChange, r.svc.Runtime.Now()})
	}
	floor := max(r.nextFloor(), stats.Floor)
	abandoned := r.abandonedJobs(floor)
	pin, unpin := r.changePins(stats.Floor, floor)
	receipts := r.state.ExcessReceipts(r.receiptLimit())
	if floor == stats.Floor && len(abandoned)+len(unpin) == 0 && receipts == 0 {
		return nil
	}
	_, _, err := r.propose(ctx, &state.Tidy{Floor: floor, Abandoned: abandoned, Pin: pin, Unpin: unpin, Receipts: receipts}, nil)
	return err
}
