package home

import (
	"context"
	"time"

	"github.com/shardline/shardline/internal/base/locks"
)

// sweeper removes the series that have no points left. Only a rise of the floor makes one vacant.
type sweeper struct {
	chore
	floor   uint64 // at the last sweep
	sweptAt time.Duration

	mu        locks.Mutex[sweeper] // for writes that found the index full
	leaving   int
	recountAt time.Duration
	sealAt    time.Duration // when they may next ask for a seal
}

// sweepDue is in no hurry while the index has room, since a sweep visits every series.
func (r *replica) sweepDue() bool {
	s := &r.sweeper
	if r.svc.Control.Topology().Restore.Unfinished || r.staging.inherits() { // their series wait for their files
		return false
	}
	return r.state.Stats().Floor != s.floor &&
		(r.svc.Runtime.Now()-s.sweptAt >= r.svc.Tuning.FloorDelay/4 || r.state.PromisedBytes() > r.indexLimit()*3/4)
}

func (r *replica) sweep(ctx context.Context) error {
	floor := r.state.Stats().Floor
	vacant, _ := r.state.Vacancies()
	if len(vacant) > 0 {
		entry, err := r.state.PlanForget(vacant)
		if err == nil && len(entry.Series) > 0 {
			_, _, err = r.propose(ctx, entry, nil)
		}
		if err != nil {
			return err
		}
	}
	r.sweeper.floor, r.sweeper.sweptAt = floor, r.svc.Runtime.Now()
	return nil
}

// roomIsComing reports whether a full index will lose an eighth of its series before long. A sender drops points
// that are refused, so it is then told to try again.
func (r *replica) roomIsComing() bool {
	s, now := &r.sweeper, r.svc.Runtime.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	if now >= s.recountAt {
		vacant, leaving := r.state.Vacancies()
		s.leaving, s.recountAt = len(vacant)+leaving, now+time.Second
	}
	coming := 8*s.leaving > r.state.SeriesCount()
	if coming && now >= s.sealAt { // expired points leave the head only through a seal
		s.sealAt = now + r.svc.Tuning.FloorDelay
		r.scatter.askForSeal()
	}
	return coming
}
