package home

import (
	"context"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/state"
)

// A delete overtakes the parts that were sent before its state.Bar. The leader asks the gateway of each whether it still
// waits. If so, the write is not over and may come after the delete. Later deletes then wait for it, or it could starve.

// vouchTime is how long a gateway has to answer.
const vouchTime = 2 * time.Second

// overtaken are a leader's parts that a delete has overtaken.
type overtaken struct {
	mu    locks.Mutex[overtaken]
	parts []chan struct{} // each is closed when its part ends
}

// bar logs the start of a delete, which must come before it looks for its series.
func (r *replica) bar(ctx context.Context) error {
	if !r.svc.Control.Topology().Has(cluster.Release5) {
		return nil
	}
	r.overtaken.mu.Lock()
	parts := slices.Clone(r.overtaken.parts)
	r.overtaken.mu.Unlock()
	until := r.svc.Runtime.Now() + vouchTime
	for _, ended := range parts {
		_ = r.svc.Runtime.Wait(ctx, ended, max(0, until-r.svc.Runtime.Now())) // one that takes longer is overtaken again
	}
	_, _, err := r.propose(ctx, &state.Bar{}, nil)
	return err
}

// passage is a part's way past the deletes that overtake it. It must end.
type passage struct {
	replica *replica
	header  *WriteHeader
	awaited uint64
	ended   chan struct{} // nil until it has been overtaken
}

// awaited returns the state.Write.Awaited of a part whose gateway has not been asked.
func (h *WriteHeader) awaited() uint64 {
	if h.Gateway == 0 {
		return 0
	}
	return h.Sent
}

// vouch returns the state.Write.Awaited for the part's next entry, or fails if its gateway has given up.
func (p *passage) vouch(ctx context.Context) (uint64, error) {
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
	ctx, cancel := r.svc.Runtime.WithTimeout(ctx, vouchTime)
	defer cancel()
	asked := r.state.Stats().Applied + 1
	if _, err := AwaitedMethod.Call(ctx, r.svc.Router.AnyPath(r.group), p.header.Gateway, &p.header.ID); err != nil {
		return 0, cluster.Errorf(cluster.Overloaded, "a delete overtook the write on its way to group %d: %v", r.group, err)
	}
	p.awaited = asked
	return asked, nil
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
