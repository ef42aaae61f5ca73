package consensus

import (
	"context"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/replication/raftlog"
)

// chunkLimit is the time allowed for one piece of a checkpoint, and for each 10 MB that the last one syncs.
const chunkLimit = 2 * time.Second

var chunkMethod = rpc.NewMethod[chunk, rpc.Empty]("consensus.Chunk")

// arrival is a checkpoint of which some pieces have come.
type arrival struct {
	transfer uint64
	data     []byte
	heard    time.Duration
	storing  bool // all have, and it waits for the disk
}

// received is a whole checkpoint from the leader, whose file is durable.
type received struct {
	raftlog.Checkpoint
	data []byte
}

// sendCheckpoint brings a follower the checkpoint that m describes, and always tells Raft how it went.
func (r *replica) sendCheckpoint(m *pb.Message) {
	index := m.GetSnapshot().GetMetadata().GetIndex()
	r.sending = append(r.sending, index)
	r.spawn(func() {
		status := raft.SnapshotFinish
		if err := r.pushCheckpoint(m, index); err != nil {
			r.host.log.Debug("could not send a checkpoint", "group", r.group, "to", m.GetTo(), "error", err)
			status = raft.SnapshotFailure
			_ = sched.Sleep(r.host.ctx, r.host.rt, askInterval)
		}
		r.do(func() {
			i := slices.Index(r.sending, index)
			r.sending = slices.Delete(r.sending, i, i+1)
			r.discardCheckpoint(index)
			if r.term == m.GetTerm() {
				r.raft.ReportSnapshot(m.GetTo(), status)
			}
		})
	})
}

func (r *replica) pushCheckpoint(m *pb.Message, index uint64) error {
	h, to := r.host, cluster.NodeID(m.GetTo())
	if err := h.transfers.Acquire(h.ctx, h.rt); err != nil {
		return err
	}
	defer h.transfers.Release()
	useless := func() bool {
		v := r.view.Load()
		return !v.Running || v.Term > m.GetTerm() || h.peers.Pulses.Silent(to)
	}
	if useless() {
		return r.errNotLeader(0)
	}
	data, err := h.disk.ReadCheckpoint(r.group, index)
	if err != nil {
		if !durable.Scarce(err) {
			h.stop(err)
		}
		return err
	}
	c := chunk{Group: r.group, Transfer: h.rt.Rand(), Size: int64(len(data))}
	for ; c.Message == nil; c.Offset += int64(len(c.Data)) {
		if useless() {
			return r.errNotLeader(0)
		}
		limit := chunkLimit
		c.Data = data[c.Offset:min(c.Offset+h.tuning.ChunkBytes, c.Size)]
		if c.Offset+int64(len(c.Data)) == c.Size {
			c.Sum, limit = xxhash.Sum64(data), chunkLimit*time.Duration(2+c.Size/10e6)
			c.Message, _ = proto.Marshal(m)
		}
		ctx, cancel := h.rt.WithTimeout(h.ctx, limit)
		_, err := chunkMethod.Call(ctx, h.net, to, &c)
		cancel()
		if err != nil {
			return err
		}
	}
	h.metrics.transfers.Inc()
	return nil
}

func (h *Host) receiveChunk(ctx context.Context, c *chunk) (*rpc.Empty, error) {
	var refused error
	done := make(chan struct{})
	if err := h.with(c.Group, func(r *replica) { refused = r.receiveChunk(c, done) }); err != nil {
		return nil, err
	}
	if refused != nil {
		return nil, refused
	}
	return &rpc.Empty{}, h.wait(ctx, done)
}

// receiveChunk adds a piece, and closes done once it is dealt with.
func (r *replica) receiveChunk(c *chunk, done chan struct{}) error {
	if r.arriving != nil && r.arriving.storing { // or each that the leader sends again would wait in memory
		return cluster.Errorf(cluster.Unavailable, "group %d is still storing a checkpoint", r.group)
	}
	if c.Offset == 0 && !r.silent {
		r.arriving = &arrival{transfer: c.Transfer, data: make([]byte, 0, c.Size)}
	}
	a := r.arriving
	if a == nil || a.transfer != c.Transfer || int64(len(a.data)) != c.Offset {
		return cluster.Errorf(cluster.Unavailable, "group %d does not expect this piece of a checkpoint", r.group)
	}
	a.data, a.heard = buffers.Append(a.data, c.Data), r.host.rt.Now()
	if len(c.Message) == 0 {
		close(done)
		return nil
	}
	a.storing = true
	r.spawn(func() {
		defer close(done)
		defer r.do(func() { r.arriving = nil })
		m, cp := new(pb.Message), &received{data: a.data}
		if proto.Unmarshal(c.Message, m) != nil || xxhash.Sum64(a.data) != c.Sum {
			return // the leader finds out that nothing arrived, and sends it again
		}
		if _, err := cp.UnmarshalMsg(m.GetSnapshot().GetData()); err != nil {
			return
		}
		if err := r.host.disk.WriteCheckpoint(r.group, cp.Checkpoint, cp.data); durable.Scarce(err) {
			r.host.log.Warn("a checkpoint from the leader cannot be stored yet", "group", r.group, "error", err)
			r.host.refusingTill.Store(int64(r.host.rt.Now() + 3*chunkLimit))
			_ = sched.Sleep(r.host.ctx, r.host.rt, chunkLimit)
			return
		} else if err != nil {
			r.host.stop(err)
		}
		r.do(func() {
			r.received = cp
			r.step(m, false)
			r.advance()
			r.received = nil
			r.discardCheckpoint(cp.Position.Index)
		})
	})
	return nil
}

// RefusesCheckpoints reports whether the disk had no room for one from a leader, a moment ago.
func (h *Host) RefusesCheckpoints() bool { return h.rt.Now() < time.Duration(h.refusingTill.Load()) }

// install replaces the log and the state machine, when Raft accepts the checkpoint just received.
func (r *replica) install() {
	r.store.reset(r.received.Checkpoint)
	r.installed = r.received.Position.Index
	r.queueTask(task{restore: r.received})
}
