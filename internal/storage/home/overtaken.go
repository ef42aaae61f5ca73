package home

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/state"
)

// A delete overtakes the parts that were sent before its state.Bar. The leader asks the gateway of each whether it still
// waits. If so, the write is not over and may come after the delete. Later deletes then wait for it, or it could starve.
//
// If the part's sender has left, it may have given up before the delete began, or may be a device that never waits. Such
// a part is refused for good only if a delete is known to have begun after it arrived, to name one of its points, and to
// have reached that point's device. In doubt it is stored.

const (
	// reconfirmTime is how long a gateway has to answer.
	reconfirmTime = 2 * time.Second
	// shortestDelete is more than the error in a part's time of arrival, so one that follows a delete's answer never seems to
	// precede the delete. That error is the kernel's 20 ms, and the trip of a question that is answered within promptAnswer.
	shortestDelete, promptAnswer = 30 * time.Millisecond, 10 * time.Millisecond
	// ageQuestions is how often a leader asks while the answers leave a doubt. It stops sooner once doubtTime has passed.
	ageQuestions, doubtTime = 8, reconfirmTime / 3
)

// Gateways of release 0.6.1 go by these words of a refusal, in place of its cluster.Reason.
const (
	SenderHasLeft = "its sender has left"                                      // ends it, for cluster.Erased
	StillErasing  = "that is still under way, and the write's sender has gone" // ends it, for cluster.BeingErased
	NoneStored    = ", which has stored none of it"
)

var (
	errSenderHasLeft = cluster.Errorf(cluster.Overloaded, SenderHasLeft).Because(cluster.Erased)
	errStillErasing  = cluster.Errorf(cluster.Overloaded, StillErasing).Because(cluster.BeingErased)
	// errUnanswered is no refusal, as this leader may be the one that is cut off. A gateway that still waits tries again.
	errUnanswered = cluster.Errorf(cluster.Unavailable, "the leader could not ask the write's gateway whether it still waits")
	errInDoubt    = errors.New("it may name the write's points")
)

// overtaken are a leader's parts that a delete has overtaken.
type overtaken struct {
	mu    locks.Mutex[overtaken]
	parts []chan struct{} // each is closed when its part ends
	by    []*erasing
}

// awaitOvertaken comes before a bar.
func (r *replica) awaitOvertaken(ctx context.Context) {
	r.overtaken.mu.Lock()
	parts := slices.Clone(r.overtaken.parts)
	r.overtaken.mu.Unlock()
	until := r.svc.Runtime.Now() + reconfirmTime
	for _, ended := range parts {
		_ = r.svc.Runtime.Wait(ctx, ended, max(0, until-r.svc.Runtime.Now())) // one that takes longer is overtaken again
	}
}

// passage is a part's way past the deletes that overtake it. It must end.
type passage struct {
	replica *replica
	header  *WriteHeader
	part    []byte
	awaited uint64
	ended   chan struct{} // nil until it has been overtaken
	refused error         // why it may not pass
}

// awaited returns the state.Write.Awaited of a part whose gateway has not been asked.
func (h *WriteHeader) awaited() uint64 {
	if h.Gateway == 0 {
		return 0
	}
	return cmp.Or(h.Arrived, h.Sent)
}

// reconfirm returns the state.Write.Awaited for the part's next entry, or fails if the part may not pass.
func (p *passage) reconfirm(ctx context.Context) (uint64, error) {
	r := p.replica
	if !r.state.Stats().Bars(p.awaited) {
		return p.awaited, nil
	}
	if p.ended == nil {
		p.ended = make(chan struct{})
		r.overtaken.mu.Lock()
		r.overtaken.parts = append(r.overtaken.parts, p.ended)
		r.overtaken.mu.Unlock()
	}
	ctx, cancel := r.svc.Runtime.WithTimeout(ctx, reconfirmTime)
	defer cancel()
	asked := r.state.Stats().Applied + 1
	if err := p.ask(ctx); errors.Is(err, errUnanswered) {
		return 0, err
	} else if err != nil {
		p.refused = err
		return 0, p.refusal(false)
	}
	p.awaited = asked
	return asked, nil
}

// ask fails unless the part may come after the deletes that have begun.
func (p *passage) ask(ctx context.Context) error {
	r, rt := p.replica, p.replica.svc.Runtime
	arrival, known, giveUp := anyTime, onsets{}, rt.Now()+doubtTime
	for question := 1; ; question++ {
		asked := rt.Now()
		sender, err := AwaitedMethod.Call(ctx, r.svc.Router.AnyPath(r.group), p.header.Gateway, &p.header.ID)
		if err != nil && !cluster.Is(err, cluster.Overloaded) { // every refusal of a gateway has that code
			return errUnanswered
		}
		if err != nil || !sender.Left {
			return err
		}
		arrival = arrival.narrowedBy(dated(asked, rt.Now(), sender.AgeNanos))
		calls, err := r.underWay()
		if err != nil {
			return err
		}
		moments := p.erasuresSince(arrival.earliest)
		r.date(ctx, known, moments)
		found := known.judge(moments, arrival)
		switch {
		case found == erasedLater:
			return errSenderHasLeft
		case slices.ContainsFunc(calls, func(e *erasing) bool { return e.began >= arrival.earliest && e.extent.Touches(p.part) }):
			return errStillErasing
		case found == erasedEarlier:
			return nil
		case found == orderUnclear && question < ageQuestions && rt.Now() < giveUp:
			continue
		case sender.StoreInDoubt:
			return nil
		}
		return errInDoubt
	}
}

// verdict is how the erasures that may name a part lie to its arrival. A greater one outranks a lesser.
type verdict int

const (
	erasedEarlier verdict = iota // all of them
	orderLost                    // the record has lost the names or the clock of one
	orderUnclear                 // the answers were too slow to tell, or a timekeeper gave none
	erasedLater                  // one names it, and had not been answered when it arrived
)

func (known onsets) judge(moments []state.Moment, arrival interval) (o verdict) {
	for _, moment := range moments {
		switch onset := known[moment]; {
		case moment.Node == 0:
			o = max(o, orderLost)
		case onset.latest < arrival.earliest:
		case onset.earliest > arrival.latest-promptAnswer:
			return erasedLater
		default:
			o = orderUnclear
		}
	}
	return o
}

// erasuresSince returns those that may have erased the time of a point of the part, and may have begun at a time or later.
func (p *passage) erasuresSince(at time.Duration) (moments []state.Moment) {
	for _, b := range p.replica.state.BarredSince(p.awaited, at) {
		moments = append(moments, b.Reaching(p.part)...)
	}
	return moments
}

func (p *passage) refusal(noneStored bool) error {
	reason, stored := cluster.AsError(p.refused).Reason, ""
	if noneStored {
		reason, stored = reason|cluster.NoneStored, NoneStored
	}
	return cluster.Errorf(cluster.Overloaded, "a delete overtook the write on its way to group %d%s: %v", p.replica.group, stored, p.refused).Because(reason)
}

// conclude ends a part that has been refused. An earlier copy may have been stored, or be about to, so it logs an entry
// that can only find that copy's receipt.
func (p *passage) conclude(ctx context.Context) (*state.Result, error) {
	r := p.replica
	_, result, err := r.propose(ctx, state.ReceiptSearch(p.header.ID), nil)
	if err != nil || !result.Stale {
		return result, err
	}
	if stats := r.state.Stats(); p.header.Sent <= max(stats.Floor, stats.ReceiptFloor) {
		return nil, p.refusal(false)
	}
	return nil, p.refusal(true)
}

func (p *passage) end() {
	if p.ended == nil {
		return
	}
	close(p.ended)
	o := &p.replica.overtaken
	o.mu.Lock()
	defer o.mu.Unlock()
	o.parts = slices.DeleteFunc(o.parts, func(ended chan struct{}) bool { return ended == p.ended })
}
