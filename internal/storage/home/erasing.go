package home

import (
	"context"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/state"
)

// erasing is one call of a delete or a replacement, from its bar until all its entries have been applied.
//
// The call may fail, so its bar states nothing, and each entry states what has been erased so far. Meanwhile the leader
// turns away, for now, the parts that the call could yet keep out. No other leader knows of that, so all the
// call's entries are of one term.
type erasing struct {
	replica *replica
	extent  state.Extent
	moments []state.Moment // of its timekeepers, the leader first
	began   time.Duration  // not before the leader's moment
	term    uint64

	answerAt time.Duration // the earliest
	unsure   bool          // an entry has failed, and may still be applied
}

// beginErasing logs the bar, which must come before the call looks for its series. The call must end, even after an error.
func (r *replica) beginErasing(ctx context.Context, extent state.Extent) (*erasing, error) {
	r.awaitOvertaken(ctx)
	e := &erasing{replica: r, extent: extent}
	if err := r.shareBars(ctx); err != nil {
		return e, err
	}
	e.moments, e.began, e.term = []state.Moment{r.svc.moment()}, r.svc.Runtime.Now(), r.svc.Host.Status(r.group).Term
	r.overtaken.mu.Lock()
	r.overtaken.by = append(r.overtaken.by, e)
	r.overtaken.mu.Unlock()
	timekeepers := r.callTimekeepers(ctx)
	_, err := e.propose(ctx, &state.Bar{}, state.Statement(nil), 0)
	e.moments = append(e.moments, timekeepers()...)
	e.answerAt = r.svc.Runtime.Now() + shortestDelete
	return e, err
}

// log proposes an entry after which the call has erased the devices in [from, until), as in a state.Onset. barred is the entry's field.
func (e *erasing) log(ctx context.Context, entry state.Entry, barred *[]state.Barred, from, until series.Device) (*state.Result, error) {
	// The cluster may have become a standby. An entry that passes this is in the log before the first round, which mends it.
	if err := e.replica.checkFence(state.Writer{}); err != nil {
		return nil, err
	}
	age := e.replica.svc.Runtime.Now() - e.began
	onsets := make([]state.Onset, len(e.moments))
	for i, moment := range e.moments {
		onsets[i] = state.Onset{Moment: moment, AgeNanos: int64(age), From: from, Until: until}
	}
	*barred = []state.Barred{{Extent: e.extent, Onsets: onsets}}
	return e.propose(ctx, entry, nil, age)
}

// propose is told the age that the entry gives the erasure, since the other replicas date it by that.
func (e *erasing) propose(ctx context.Context, entry state.Entry, rest []byte, age time.Duration) (*state.Result, error) {
	s := e.replica.svc
	ctx, cancel := s.Runtime.WithTimeout(ctx, 3*stepTimeout)
	defer cancel()
	_, result, err := s.Host.ProposeInTerm(ctx, e.replica.group, e.term, state.Encode(entry, rest))
	if e.answerAt, e.unsure = max(e.answerAt, s.Runtime.Now()-age+shortestDelete), err != nil; err != nil {
		return nil, err
	}
	return result.(*state.Result), nil
}

// end returns when the call may be answered, or sooner if nobody waits for that.
func (e *erasing) end(ctx context.Context) {
	rt := e.replica.svc.Runtime
	wait := max(0, e.answerAt-rt.Now())
	if e.unsure {
		rt.Go(e.settle)
	} else {
		e.settle()
	}
	_ = sched.Sleep(ctx, rt, wait)
}

// settle lets parts pass again, once no entry of the call can be on its way under this leader.
func (e *erasing) settle() {
	r, ctx := e.replica, context.Background()
	for e.unsure {
		if status := r.svc.Host.Status(r.group); !status.Running || status.Term != e.term || status.Leader != r.svc.Net.Self() {
			break
		}
		if _, err := e.propose(ctx, state.ReceiptSearch(state.WriteID{}), nil, 0); err != nil {
			_ = sched.Sleep(ctx, r.svc.Runtime, timekeeperWait)
		}
	}
	r.overtaken.mu.Lock()
	defer r.overtaken.mu.Unlock()
	r.overtaken.by = slices.DeleteFunc(r.overtaken.by, func(other *erasing) bool { return other == e })
}

// underWay returns the calls that may yet add to the record of bars. From its return on, the record has all of any other
// whose bar had been applied before.
func (r *replica) underWay() ([]*erasing, error) {
	r.overtaken.mu.Lock()
	calls := slices.Clone(r.overtaken.by)
	r.overtaken.mu.Unlock()
	if status := r.svc.Host.Status(r.group); !status.Leading { // an earlier term's entries may be missing
		return nil, cluster.NotLeading(r.group, status.Leader)
	}
	return calls, nil
}
