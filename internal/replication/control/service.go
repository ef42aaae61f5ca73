package control

import (
	"context"
	"errors"
	"time"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/liveness"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/replication/consensus"
)

// roundLimit frees a batcher from a round that cannot end, such as one whose messages were lost.
const roundLimit = 2 * time.Second

// tickSpread is about how far apart the covers of one tick come.
const tickSpread = time.Millisecond

// Service is a node's replica of the control group, if it has one. While that leads, it answers the Clients.
type Service struct {
	cfg    Config
	client *Client
	state  *state
	reads  batcher[struct{}, struct{}]
	covers batcher[[]cluster.Position, struct{}]
	wake   sched.Signal // the warden has work
	needs  needs

	roll     *liveness.Roll
	surveyed indexSurvey // only the warden uses it
	arrivals arrivals    // likewise

	mu     locks.Mutex[Service]
	heard  map[cluster.NodeID]sighting
	absent []cluster.NodeID // as the warden last found them; replaced, never changed
}

// sighting is what a node said of itself in its last heartbeat.
type sighting struct {
	node cluster.Node
	term uint64 // of the control group
}

// NewService returns a Service that answers other nodes.
func NewService(c *Client) *Service {
	s := &Service{cfg: c.cfg, client: c, state: newState(), wake: sched.NewSignal(), heard: map[cluster.NodeID]sighting{}}
	s.roll = s.newRoll()
	s.reads.rt, s.reads.run = s.cfg.Runtime, s.barrier
	s.covers.rt, s.covers.run = s.cfg.Runtime, s.cover
	methodRead.Handle(s.cfg.Net, s.read)
	methodTestify.Handle(s.cfg.Net, s.testify)
	methodPropose.Handle(s.cfg.Net, s.propose)
	methodHeartbeat.Handle(s.cfg.Net, s.heartbeat)
	methodSilences.Handle(s.cfg.Net, s.silences)
	methodConfirmed.Handle(s.cfg.Net, s.confirmed)
	methodClaim.Handle(s.cfg.Net, s.claim)
	return s
}

// StateMachine is the replica's state, to be started on the consensus.Host.
func (s *Service) StateMachine() consensus.StateMachine { return s.state }

// DiffersAt is audit.Record.DiffersAt for the replica.
func (s *Service) DiffersAt() uint64 { return s.state.audited.DiffersAt() }

// leading returns the committed topology, or NotLeader.
func (s *Service) leading() (*cluster.Topology, error) {
	status := s.cfg.Host.Status(cluster.ControlGroup)
	if t, _ := s.state.layout(); status.Leading && t != nil {
		return t, nil
	}
	return nil, &cluster.Error{Code: cluster.NotLeader, Message: "it does not lead the control group", Leader: status.Leader}
}

func (s *Service) read(ctx context.Context, req *request) (*news, error) {
	s.needs.note(req.NeedsNanos, s.cfg.Runtime.Now()+needLife)
	if _, err := s.reads.do(ctx, struct{}{}); err != nil {
		return nil, err
	}
	return s.news(req.Version, req.Clock), nil
}

func (s *Service) barrier(ctx context.Context, _ []struct{}) (struct{}, error) {
	ctx, cancel := s.cfg.Runtime.WithTimeout(ctx, roundLimit)
	defer cancel()
	return struct{}{}, s.cfg.Host.ReadBarrier(ctx, cluster.ControlGroup)
}

// propose answers a stale edit like any other: the reply's topology tells the Client who won.
func (s *Service) propose(ctx context.Context, req *request) (*news, error) {
	s.needs.note(req.NeedsNanos, s.cfg.Runtime.Now()+needLife)
	var err error
	if len(req.Command.Topology) > 0 {
		err = s.commit(ctx, &req.Command)
		s.wake.Notify()
	} else {
		var wait time.Duration
		if req.OnTick && !s.client.IsTickShort() {
			wait = tickSpread
		}
		_, err = s.covers.doWithin(ctx, req.Command.Cover, wait)
	}
	if err != nil && !errors.Is(err, errStaleEdit) {
		return nil, err
	}
	return s.news(req.Version, req.Clock), nil
}

func (s *Service) cover(ctx context.Context, lists [][]cluster.Position) (struct{}, error) {
	cut := s.state.news(^uint64(0), 0).Cut
	if positions := uncovered(cut, lists); len(positions) > 0 {
		if s.cfg.Host.Status(cluster.ControlGroup).AwaitsSecond {
			return struct{}{}, cluster.Errorf(cluster.Unavailable, "the control group waits for a second voter")
		}
		if first := positions[0]; int(first.Group) < len(cut) { // the registry's group sorts first
			if err := s.client.SuspendIfOverridden(ctx, cut[first.Group], first); err != nil {
				return struct{}{}, err
			}
		}
		return struct{}{}, s.commit(ctx, &command{Cover: positions})
	}
	return struct{}{}, nil
}

func (s *Service) commit(ctx context.Context, c *command) error {
	ctx, cancel := s.cfg.Runtime.WithTimeout(ctx, roundLimit)
	defer cancel()
	entry := must(c.MarshalMsg(nil))
	if _, _, err := decodeCommand(entry); err != nil { // once committed, it would stop every replica
		return cluster.Errorf(cluster.BadRequest, "%v", err)
	}
	_, result, err := s.cfg.Host.Propose(ctx, cluster.ControlGroup, entry)
	if refusal, ok := result.(error); ok {
		return refusal
	}
	return err
}

func (s *Service) heartbeat(ctx context.Context, h *heartbeat) (*echo, error) {
	t, err := s.leading()
	if err != nil {
		return nil, err
	}
	s.needs.note(h.NeedsNanos, s.cfg.Runtime.Now()+liveness.HeartbeatPeriod(t)+needLife)
	seen := sighting{h.Node, s.cfg.Host.Status(cluster.ControlGroup).Term}
	s.mu.Lock()
	s.roll.Hear(h.Node.ID, h.DiskStuck)
	s.heard[h.Node.ID] = seen
	s.mu.Unlock()
	if known := t.Node(h.Node.ID); revised(known, h.Node) != known {
		s.wake.Notify()
	}
	if t, changed := s.state.layout(); h.Hold && t != nil && t.Version <= h.Version {
		_ = s.cfg.Runtime.Wait(ctx, changed, s.holdFor(t, h.Node.ID))
	}
	if _, err := s.leading(); err != nil {
		return nil, err
	}
	reply := &echo{News: *s.news(h.Version, h.Clock)}
	s.mu.Lock()
	defer s.mu.Unlock()
	reply.Absent = s.absent
	return reply, nil
}

// holdFor gives each node of a large cluster its own moment in the period. Otherwise a change of the topology would leave
// all their heartbeats in step, and cuts would wait behind each wave.
func (s *Service) holdFor(t *cluster.Topology, node cluster.NodeID) time.Duration {
	period := liveness.HeartbeatPeriod(t)
	if !t.IsLarge() {
		return period
	}
	return period - (s.cfg.Runtime.Now()+period*time.Duration(node)/time.Duration(len(t.Nodes)))%period
}

func (s *Service) silences(context.Context, *rpc.Empty) (*silences, error) {
	t, err := s.leading()
	if err != nil {
		return nil, err
	}
	reply := new(silences)
	for _, n := range t.Nodes {
		reply.Nanos = append(reply.Nanos, int64(s.roll.Of(t, n).Silence))
	}
	return reply, nil
}
