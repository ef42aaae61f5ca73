package home

import (
	"context"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
)

// barSeeker gets back the record of bars that a checkpoint lacked, before the other replicas restart too.
// It asks ever less often, as they may all have lost it.
type barSeeker struct {
	chore
	askAt, pause time.Duration
}

func (r *replica) barsDue() bool {
	return r.svc.Runtime.Now() >= r.barSeeker.askAt && r.state.LacksBars()
}

func (r *replica) seekBars(ctx context.Context) error {
	k := &r.barSeeker
	k.pause = min(max(2*k.pause, witnessTime), time.Minute)
	if r.askBars(ctx); !r.state.LacksBars() {
		k.pause = 0
	}
	k.askAt = r.svc.Runtime.Now() + k.pause
	return nil
}

// askBars takes what the group's parent here, and the replicas that answer in time, know better.
func (r *replica) askBars(ctx context.Context) {
	if birth, ok := r.state.Birth(); ok && r.state.LacksBars() {
		if parent := r.svc.replica(birth.Parent); parent != nil {
			r.state.TakeBequest(parent.state)
		}
	}
	if !r.state.LacksBars() {
		return
	}
	s, nodes := r.svc, r.svc.Host.Status(r.group).Voters
	ctx, cancel := s.Runtime.WithTimeout(ctx, witnessTime)
	defer cancel()
	_ = sched.Each(s.Runtime, len(nodes), len(nodes), func(i int) error {
		if reply, err := barsMethod.Call(ctx, s.Router.AnyPath(r.group), nodes[i], &barsRequest{r.group}); err == nil {
			r.state.RegainBars(reply.Barred, reply.Applied)
		}
		return nil
	})
}

func (s *Service) serveBars(_ context.Context, req *barsRequest) (*barsReply, error) {
	r, err := s.reader(req.Group)
	if err != nil {
		return nil, err
	}
	applied := r.state.Stats().Applied
	return &barsReply{applied, r.state.BarredSince(0, ever)}, nil
}
