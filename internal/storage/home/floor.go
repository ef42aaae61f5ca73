package home

import (
	"context"
	"time"

	"github.com/shardline/shardline/internal/storage/state"
)

// marksPerDelay is how many steps the floor takes in one FloorDelay.
const marksPerDelay = 16

// keeper raises the floor. An index may be forgotten once no cut that was the latest in the last
// FloorDelay lies below it. So the leader has a cut cover the index, and then waits on its own clock.
// A clock that runs fast makes a snapshot expire early, with an error; it never changes an answer.
type keeper struct {
	chore
	term  uint64
	marks []mark // oldest first
}

type mark struct {
	index uint64
	at    time.Duration
}

func (r *replica) tidyDue() bool {
	k, stats := &r.keeper, r.state.Stats()
	if k.term != stats.Term {
		// Readers told the leaders in between what they hold, so this one waits anew.
		k.term, k.marks = stats.Term, nil
		r.inheritPins()
	}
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
