package backup

import (
	"context"
	"fmt"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/base/tuning"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/liveness"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/replication/consensus"
	"github.com/shardline/shardline/internal/replication/route"
)

const (
	// patience is how long something may keep failing. It outlasts the wait for replaced files to leave a disk.
	patience = 90 * time.Second
	// ledFor is how long a live node must have had a call, for its failure to show a change of leader and not a lack of one.
	ledFor = time.Second
	// briefly bounds a call that moves little.
	briefly = 30 * time.Second
)

// isFinal reports whether trying again cannot help.
func isFinal(err error) bool {
	return cluster.Is(err, cluster.BadRequest) || cluster.Is(err, cluster.SnapshotExpired)
}

// notHere marks a failure that asking another node would not mend, though waiting may.
func notHere(err error) error {
	if err == nil || isFinal(err) || cluster.Is(err, cluster.NotLeader) {
		return err
	}
	return cluster.Errorf(cluster.Overloaded, "%v", err)
}

// asLeader keeps a leader's own trouble from being taken for a change of leader.
func asLeader[Req, Reply any](serve func(context.Context, *Req) (*Reply, error)) func(context.Context, *Req) (*Reply, error) {
	return func(ctx context.Context, req *Req) (*Reply, error) {
		reply, err := serve(ctx, req)
		return reply, notHere(err)
	}
}

// unlessStalled answers for a node whose disk has stalled, so that others get the work. Such a node still answers pings,
// and a call to the system sees no context.
func unlessStalled[Req, Reply any](s *Service, serve func(context.Context, *Req) (*Reply, error)) func(context.Context, *Req) (*Reply, error) {
	return func(ctx context.Context, req *Req) (*Reply, error) {
		if s.Stalled() {
			return nil, errStalled
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var (
			reply *Reply
			err   error
			done  = make(chan struct{})
		)
		s.Runtime.Go(func() {
			defer close(done)
			reply, err = serve(ctx, req)
		})
		for stalled := false; s.Runtime.Wait(context.Background(), done, tuning.GoneAfter) != nil; {
			before := stalled
			if stalled = s.Stalled(); stalled && before {
				return nil, errStalled
			}
		}
		return reply, err
	}
}

var errStalled = cluster.Errorf(cluster.Unavailable, "the node is stuck, or its disk has stalled")

// persist repeats try until it succeeds, fails for good, or has been failing for too long.
func (s *Service) persist(ctx context.Context, try func() error) error {
	err := try()
	for pause, since := 100*time.Millisecond, s.Runtime.Now(); err != nil && !isFinal(err); pause = min(2*pause, 3*time.Second) {
		if s.Runtime.Now()-since > patience || sched.Sleep(ctx, s.Runtime, pause) != nil {
			break
		}
		s.Log.Debug("a step of a backup or restore is tried again", "error", err)
		err = try()
	}
	return notHere(err)
}

// persistBriefly is persist for work that should end soon.
func (s *Service) persistBriefly(ctx context.Context, try func(context.Context) error) error {
	return s.persist(ctx, func() error {
		limited, cancel := s.Runtime.WithTimeout(ctx, briefly)
		defer cancel()
		return try(limited)
	})
}

// call waits for as long as the node lives, since moving a file may take any time.
func call[Req, Reply any, PReq rpc.Message[Req], PReply rpc.Message[Reply]](ctx context.Context, s *Service,
	node cluster.NodeID, method rpc.Method[Req, Reply, PReq, PReply], req *Req,
) (*Reply, error) {
	watched, cancel := s.Peers.While(ctx, node)
	defer cancel()
	reply, err := method.Call(watched, s.Net, node, req)
	if err != nil && watched.Err() != nil && ctx.Err() == nil {
		return nil, cluster.Errorf(cluster.Unavailable, "%s does not answer", s.Control.Topology().Node(node).Name)
	}
	return reply, err
}

// callLeader runs a method on a group's leader, whoever that becomes. It must be safe to repeat.
func callLeader[Req, Reply any, PReq rpc.Message[Req], PReply rpc.Message[Reply]](ctx context.Context, s *Service,
	group cluster.GroupID, method rpc.Method[Req, Reply, PReq, PReply], req *Req,
) (reply *Reply, _ error) {
	err := s.persist(ctx, func() (err error) {
		tries := 0
		reply, err = route.ToLeader(ctx, s.Control.Router(), group, func(ctx context.Context, leader cluster.NodeID) (*Reply, error) {
			began := s.Runtime.Now()
			reply, err := call(ctx, s, leader, method, req)
			tries++
			if s.Runtime.Now()-began > ledFor && (ctx.Err() != nil || cluster.Is(err, cluster.NotLeader)) && s.Peers.Status(leader).Health != liveness.Down {
				tries = 0
			}
			if err != nil && tries > 2*cluster.Copies && ctx.Err() == nil && !isFinal(err) { // persist judges how long to search
				return nil, cluster.Errorf(cluster.Overloaded, "no leader answers: %v", err)
			}
			return reply, err
		})
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", consensus.GroupName(group), err)
	}
	return reply, nil
}

// each runs f for every index at once, and stops the action at the first failure.
func (a *action) each(n int, f func(i int) error) error {
	return sched.Each(a.Runtime, n, n, func(i int) error {
		err := f(i)
		if err != nil {
			a.stop(err)
		}
		return err
	})
}

// checkNodes fails if a node cannot use the store. One that does not answer is checked when it is first given work.
func (a *action) checkNodes(ctx context.Context) error {
	ctx, cancel := a.Runtime.WithTimeout(ctx, briefly)
	defer cancel()
	nodes := a.Control.Topology().Nodes
	return a.each(len(nodes), func(i int) error {
		if a.Control.Down(nodes[i]) {
			return nil
		}
		if _, err := call(ctx, a.Service, nodes[i].ID, checkMethod, &a.ticket); isFinal(err) {
			return err
		}
		return nil
	})
}

// transferLimit bounds the move of an object that is not paced, for the case that the store stalls.
func transferLimit(size int64) time.Duration {
	const slowest = 128 << 10 // bytes a second
	return stallLimit + time.Duration(size/slowest)*time.Second
}
