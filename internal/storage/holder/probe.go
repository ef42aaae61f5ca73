package holder

import (
	"context"
	"time"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/net/scatter"
)

const (
	probeTimeout = 30 * time.Second
	// About what a probe takes, and each of its times.
	probeTime, lookupTime = 100 * time.Microsecond, 100 * time.Nanosecond
)

// NoReadableCopy is in the error of a write that cannot be checked against a file. Every release has the same words.
const NoReadableCopy = "no holder of a file could read it"

// probing is a round with a task for each file that has probes.
type probing[Reply any, PReply rpc.Message[Reply]] struct {
	net    rpc.Caller
	method rpc.Method[findRequest, Reply, *findRequest, PReply]
	probes []manifest.Probe
	wanted *manifest.Wanted
	take   func(reply *Reply, origin []int, from, to int)

	tasks   []scatter.Task
	files   []cluster.FileRef // by task
	indexes [][]int           // by task, in probes
	lost    bool              // every holder of some file has failed

	silent  func([]cluster.NodeID) []cluster.NodeID // nil if no detour is left to try
	cutOff  []int32                                 // the tasks whose holders were all silent
	relayed bool                                    // net is a detour
}

// probe has each probe answered by one holder of its file. It calls take once for each file, with the part
// [from, to) of a reply that is about it. origin gives the places of the reply's probes in the caller's list.
func probe[Reply any, PReply rpc.Message[Reply]](ctx context.Context, s *Store, method rpc.Method[findRequest, Reply, *findRequest, PReply],
	files []cluster.FileRef, probes []manifest.Probe, take func(reply *Reply, origin []int, from, to int),
) error {
	p := &probing[Reply, PReply]{net: s.cfg.Net, method: method, probes: probes, take: take}
	return p.run(ctx, s, files)
}

func (p *probing[Reply, PReply]) run(ctx context.Context, s *Store, files []cluster.FileRef) error {
	taskOf := make([]int, len(files)) // plus one
	for i, one := range p.probes {
		if taskOf[one.File] == 0 {
			p.tasks = append(p.tasks, scatter.Task{Sites: scatter.AnyOf(files[one.File].Holders)})
			p.files, p.indexes = append(p.files, files[one.File]), append(p.indexes, nil)
			taskOf[one.File] = len(p.tasks)
		}
		t := taskOf[one.File] - 1
		p.indexes[t] = append(p.indexes[t], i)
		p.tasks[t].Work += probeTime + time.Duration(len(one.Times))*lookupTime
	}
	ctx, cancel := s.cfg.Runtime.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if s.Detour != nil {
		p.silent = s.cfg.Scatter.Peers.Silent
	}
	if err := p.round(ctx, s); err != nil || len(p.cutOff) == 0 {
		return err
	}
	return p.detoured(s).round(ctx, s)
}

// detoured returns a round for the tasks that were cut off. The fault may lie in this node's links alone.
func (p *probing[Reply, PReply]) detoured(s *Store) *probing[Reply, PReply] {
	next := &probing[Reply, PReply]{method: p.method, probes: p.probes, wanted: p.wanted, take: p.take, relayed: true}
	for _, t := range p.cutOff {
		next.tasks = append(next.tasks, scatter.Task{Sites: scatter.AnyOf(p.files[t].Holders), Work: p.tasks[t].Work})
		next.files, next.indexes = append(next.files, p.files[t]), append(next.indexes, p.indexes[t])
	}
	next.net = s.Detour(next.files[0].ID.Group)
	return next
}

func (p *probing[Reply, PReply]) round(ctx context.Context, s *Store) error {
	session := s.cfg.Scatter.NewSession(nil)
	if session.Far = cluster.AnyOffloaded(p.files); session.Far {
		locks.CheckNoSlotHeld()
	}
	if err := session.Run(ctx, p, p.tasks); err != nil {
		return err
	}
	if p.lost {
		return cluster.Errorf(cluster.Unavailable, "%s: %v", NoReadableCopy, session.LastFailure)
	}
	return nil
}

func (p *probing[Reply, PReply]) Request(node cluster.NodeID, tasks []int32) func(context.Context) (*scatter.Reply, error) {
	req := findRequest{Wanted: p.wanted}
	var origin []int
	bounds := []int{0}
	for k, t := range tasks {
		req.Files = append(req.Files, p.files[t])
		for _, i := range p.indexes[t] {
			one := p.probes[i]
			one.File = k
			req.Probes = append(req.Probes, one)
		}
		origin = append(origin, p.indexes[t]...)
		bounds = append(bounds, len(origin))
	}
	call := p.method.Prepare(p.net, node, &req)
	return func(ctx context.Context) (*scatter.Reply, error) {
		reply, err := call(ctx)
		if err != nil {
			return nil, err
		}
		return &scatter.Reply{Relayed: p.relayed, Accept: func(k int) error {
			p.take(reply, origin, bounds[k], bounds[k+1])
			return nil
		}}, nil
	}
}

// Withdraw gives up on a file once all its holders have failed. A silent one may still answer, and if all are, a detour may reach them.
func (p *probing[Reply, PReply]) Withdraw(task int32) bool {
	if holders := p.files[task].Holders; p.silent != nil && len(p.silent(holders)) == len(holders) {
		p.cutOff = append(p.cutOff, task)
		return true
	}
	lost := !p.tasks[task].Running()
	p.lost = p.lost || lost
	return lost
}
