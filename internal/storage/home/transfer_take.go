package home

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/route"
	"github.com/shardline/shardline/internal/storage/leaders"
	"github.com/shardline/shardline/internal/storage/regroup"
	"github.com/shardline/shardline/internal/storage/state"
)

// A taker's leader copies its new devices in passes. The first brings all their points, and each later one what has changed
// since the last. Only the leader knows how far it has come, so a new leader erases the copies and begins again.

const (
	// Copies keep up once a pass has taken less than quickPass, and are not likely to come closer after mostPasses.
	quickPass, mostPasses = 300 * time.Millisecond, 6
	passRest, giverRest   = 2 * time.Second, time.Second / 2 // between the passes of copies that keep up
	takePatience          = time.Second                      // of a call that asks how far they have come
	haltedWidth           = 8                                // givers that a last pass asks at once
	takeAttempts          = 3
)

// order is the latest regroup.TakeRequest, and what has come of it.
type order struct {
	mu       locks.Mutex[order]
	req      *regroup.TakeRequest
	changed  chan struct{} // closed when req is replaced
	keepsUp  uint32        // the last try in which the copies did
	failures int
	err      error // the last
}

func (o *order) place(req *regroup.TakeRequest) {
	o.mu.Lock()
	defer o.mu.Unlock()
	switch old := o.req; {
	case old == nil || req.Round.Number > old.Round.Number:
		o.keepsUp, o.failures = 0, 0
	case req.Round.Number < old.Round.Number || req.Try < old.Try || req.Try == old.Try && (old.Halted || !req.Halted):
		return
	}
	if o.changed != nil {
		close(o.changed)
	}
	o.req, o.changed = req, make(chan struct{})
}

// current returns nil once a round has failed too often.
func (o *order) current() (_ *regroup.TakeRequest, changed <-chan struct{}) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.failures >= takeAttempts {
		return nil, nil
	}
	return o.req, o.changed
}

func (o *order) note(req *regroup.TakeRequest, err error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	switch {
	case req.Round.Number != o.req.Round.Number:
	case err == nil:
		o.keepsUp = req.Try
	default:
		o.keepsUp, o.failures, o.err = 0, o.failures+1, err
	}
}

func (o *order) outcome(req *regroup.TakeRequest) (keepsUp bool, _ error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.failures >= takeAttempts {
		return false, cluster.Errorf(cluster.Overloaded, "group %d: %v", req.Group, o.err)
	}
	return req.Round.Number == o.req.Round.Number && o.keepsUp == req.Try, nil
}

func (s *Service) serveTake(ctx context.Context, req *regroup.TakeRequest) (*regroup.TakeReply, error) {
	r, err := s.leader(req.Group)
	if err != nil {
		return nil, err
	}
	r.transfers.order.place(req)
	s.wake.Notify()
	began := r.state.Stats().Applied
	for end := s.Runtime.Now() + takePatience; s.Runtime.Now() < end; {
		if r.isReady(req) {
			return &regroup.TakeReply{Done: true}, r.makeFinal(ctx, began)
		}
		if keepsUp, err := r.transfers.order.outcome(req); err != nil || keepsUp && !req.Halted {
			return &regroup.TakeReply{Done: true}, err
		}
		pause := takePatience / 10
		if req.Halted {
			pause = roundPoll
		}
		if err := sched.Sleep(ctx, s.Runtime, pause); err != nil {
			return nil, err
		}
	}
	return &regroup.TakeReply{}, nil
}

func (r *replica) isReady(req *regroup.TakeRequest) bool {
	t := r.state.OpenTransit()
	return t.Round.Number == req.Round.Number && t.Try == req.Try && t.Ready
}

// goesOn reports whether this replica should work on a request, which may be nil.
func (r *replica) goesOn(req *regroup.TakeRequest) bool {
	return req != nil && req.Round.Number > r.svc.Control.Topology().Ended() && r.svc.replica(r.group) == r && r.svc.Host.Status(r.group).Leading
}

func (r *replica) takeDue() bool {
	req, _ := r.transfers.order.current()
	return r.goesOn(req) && !r.isReady(req)
}

func (r *replica) take(ctx context.Context) error {
	req, _ := r.transfers.order.current()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c := &copies{replica: r, from: req.Givers, givers: make([]giver, len(req.Givers))}
	r.svc.Runtime.Go(func() {
		defer cancel()
		c.holdGivers(ctx, req)
	})
	err := c.follow(ctx, req.Round.Number)
	if err == nil || !r.goesOn(req) {
		return nil
	}
	r.transfers.order.note(req, err)
	return err
}

// copies is one attempt at the hidden copies of a round.
type copies struct {
	*replica
	index  uint64 // of its first state.Expect
	from   []cluster.GroupID
	givers []giver // one for each of those

	hasHistory atomic.Bool // a first pass has brought points that no copy of the state has
}

// giver has the indexes of the last pass over a group, and of the one under way. Both must stay readable.
type giver struct {
	since, index atomic.Uint64
	cutoffs      []state.Rule // at the last pass
}

// holdGivers returns when the round ends. A pass finds out for itself if it has lost an index.
func (c *copies) holdGivers(ctx context.Context, req *regroup.TakeRequest) {
	rt, every := c.svc.Runtime, c.svc.Tuning.FloorDelay/4
	for sched.Sleep(ctx, rt, every) == nil && c.goesOn(req) {
		_ = sched.Each(rt, len(c.givers), len(c.givers), func(i int) error {
			ctx, cancel := rt.WithTimeout(ctx, every)
			defer cancel()
			for _, index := range slices.Compact([]uint64{0, c.givers[i].since.Load(), c.givers[i].index.Load()})[1:] {
				_, _ = route.Call(ctx, c.svc.Router, req.Givers[i], leaders.HoldMethod, &leaders.Question{Group: req.Givers[i], Index: index})
			}
			return nil
		})
	}
}

// follow does as the orders of a round say, until that ends.
func (c *copies) follow(ctx context.Context, round uint64) error {
	rt := c.svc.Runtime
	if c.svc.Control.Topology().HasRules { // they decide when the copies expire
		limited, cancel := rt.WithTimeout(ctx, stepTimeout)
		err := c.svc.WatchRules(limited, c.watcher())
		if cancel(); err != nil {
			return err
		}
	}
	var try uint32
	for passes := 0; ; {
		req, changed := c.transfers.order.current()
		if !c.goesOn(req) || req.Round.Number != round || ctx.Err() != nil {
			return nil
		}
		if req.Try != try {
			index, err := c.log(ctx, &state.Expect{Round: req.Round, Try: req.Try, Copy: c.index})
			if err != nil {
				return err
			}
			if try, passes = req.Try, 0; c.index == 0 {
				c.index = index
			}
		}
		rest := patrolEvery
		if !c.isReady(req) {
			began := rt.Now()
			if err := c.pass(ctx, req); err != nil {
				return err
			}
			if passes++; !req.Halted && rt.Now()-began > quickPass && passes < mostPasses {
				continue
			}
			c.transfers.order.note(req, nil)
			rest = passRest + giverRest*time.Duration(len(c.givers))
		}
		_ = rt.Wait(ctx, changed, rest)
	}
}

// awaitStateCopy keeps an override from losing more of the devices than their latest writes, once their givers have erased them.
func (c *copies) awaitStateCopy(ctx context.Context) error {
	ctx, cancel := c.svc.Runtime.WithTimeout(ctx, copyPatience)
	defer cancel()
	index := c.state.Stats().Applied
	c.copier.needed.Store(index)
	for c.svc.wake.Notify(); copiesState(c.svc.currentLayout()) && c.state.Stats().Copied < index; {
		if err := sched.Sleep(ctx, c.svc.Runtime, 4*roundPoll); err != nil {
			return fmt.Errorf("store a copy of the state: %w", err)
		}
	}
	return nil
}

func (c *copies) log(ctx context.Context, entry state.Entry) (index uint64, _ error) {
	index, result, err := c.propose(ctx, entry, nil)
	if err == nil && result.Stale {
		err = errRoundOver(c.group)
	}
	return index, err
}

// pass ends with a state.Ready if all givers had halted.
func (c *copies) pass(ctx context.Context, req *regroup.TakeRequest) error {
	ready, width := &state.Ready{Copy: c.index, Try: req.Try, Deletes: make([][]state.Progress, len(c.givers))}, 1
	if req.Halted {
		width = min(len(c.givers), haltedWidth)
	}
	err := sched.Each(c.svc.Runtime, width, width, func(lane int) (err error) {
		points := new(batch.Builder)
		for turn := lane; turn < len(c.givers); turn += width {
			i := (turn + int(c.group)) % len(c.givers) // so that the takers do not all ask one giver at once
			if ready.Deletes[i], err = c.passOver(ctx, req, i, points); err != nil {
				return err
			}
		}
		return (&pageCopy{copies: c, first: true, builder: points}).flush(ctx)
	})
	if err == nil && c.hasHistory.Swap(false) {
		err = c.awaitStateCopy(ctx)
	}
	if err == nil && !slices.ContainsFunc(ready.Deletes, func(list []state.Progress) bool { return len(list) == 0 }) {
		ready.Cutoffs = c.cutoffs()
		_, err = c.log(ctx, ready)
	}
	return err
}

func (c *copies) cutoffs() (all []state.Rule) {
	for i := range c.givers {
		all = append(all, c.givers[i].cutoffs...)
	}
	return all
}

func (c *copies) passOver(ctx context.Context, req *regroup.TakeRequest, i int, points *batch.Builder) (deletes []state.Progress, _ error) {
	from := &c.givers[i]
	ask := &regroup.ChangesRequest{
		Group: req.Givers[i], Taker: c.group, Round: req.Round.Number, Before: req.Before[i], After: req.Round.After, Since: from.since.Load(),
	}
	if req.Halted {
		ask.HaltedIn = req.Try
	}
	for {
		limited, cancel := c.svc.Runtime.WithTimeout(ctx, copyPatience)
		page, err := route.Call(limited, c.svc.Router, ask.Group, regroup.ChangesMethod, ask)
		cancel()
		if err != nil {
			return nil, err
		}
		from.index.Store(page.Index)
		if ask.Index == 0 {
			deletes, from.cutoffs = page.Deletes, page.Cutoffs
			if err := c.inheritBars(ctx, page.Barred); err != nil {
				return nil, err
			}
		}
		if err := (&pageCopy{copies: c, page: page, last: len(deletes) > 0, first: ask.Since == 0, builder: points}).run(ctx); err != nil {
			return nil, err
		}
		if ask.Index, ask.From = page.Index, page.Next; page.Next == 0 {
			from.since.Store(page.Index)
			return deletes, nil
		}
	}
}
