package main

import (
	"encoding/binary"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/raftlog"
)

// A frame is messages, each with its kind, group and size. A part and a cover begin with their gateway.
const (
	kindRaft = iota
	kindPart
	kindReceipt
	kindCover
	kindCut

	messageHeader = 1 + 1 + 4
	// deadline ends the wait for the parts or covers of a node that is late.
	deadline = 2 * time.Millisecond
)

type group struct {
	raft    *raft.RawNode
	storage *raft.MemoryStorage
	queued  []*pb.Entry
	head    []byte
}

type node struct {
	peers  [nodes]net.Conn
	frames chan []byte
	out    [nodes][]byte
	log    *raftlog.Log
	groups []*group // the last is the control group

	gathering *time.Timer
	leftAt    time.Time // zero while no round of this gateway is under way
	receipts  int
	waits     []time.Duration
	syncs     int
}

func leaderOf(group int) int { return group % nodes }

func newNode(peers [nodes]net.Conn, frames chan []byte) *node {
	n := &node{peers: peers, frames: frames, gathering: time.NewTimer(time.Hour)}
	var err error
	n.log, _, err = raftlog.Open(raftlog.Config{
		FS: vfs.Default, Dir: *dir, SegmentBytes: 1 << 20, Rand: rand.Uint64, MayReuse: func() bool { return true },
	})
	check(err)
	for id := range *groups + 1 {
		g := &group{storage: raft.NewMemoryStorage()}
		members := &pb.SnapshotMetadata{Index: new(uint64(1)), Term: new(uint64(1)), ConfState: &pb.ConfState{Voters: []uint64{1, 2, 3}}}
		check(g.storage.ApplySnapshot(&pb.Snapshot{Metadata: members}))
		g.raft = must(raft.NewRawNode(&raft.Config{
			ID: uint64(*self + 1), Storage: g.storage, HeartbeatTick: 1, ElectionTick: 14, AsyncStorageWrites: true,
			MaxSizePerMsg: 1 << 20, MaxInflightMsgs: 512, Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
		}))
		if n.groups = append(n.groups, g); leaderOf(id) == *self {
			check(g.raft.Campaign())
		}
	}
	for until := time.Now().Add(time.Second); time.Now().Before(until); time.Sleep(time.Millisecond) {
		n.pass()
	}
	return n
}

func (n *node) run(lasting time.Duration) {
	untilTick := func() time.Duration { return *tick - time.Duration(time.Now().UnixNano())%*tick }
	ticks, part := time.NewTimer(untilTick()), make([]byte, *partBytes)
	part[0] = byte(*self)
	for until := time.Now().Add(lasting); time.Now().Before(until); n.pass() {
		select {
		case frame := <-n.frames:
			n.read(frame)
		case <-n.gathering.C:
			n.propose(1)
		case <-ticks.C:
			if ticks.Reset(untilTick()); n.leftAt.IsZero() {
				n.leftAt, n.receipts = time.Now(), 0
				for id := range *groups {
					n.send(leaderOf(id), kindPart, id, part)
				}
			}
		}
	}
}

// pass takes all that has come, steps all groups, sends one frame to each peer, and syncs once.
func (n *node) pass() {
	for more := true; more; {
		for len(n.frames) > 0 {
			n.read(<-n.frames)
		}
		n.propose(nodes)
		var updates []raftlog.Update
		durable := make([][]*pb.Message, len(n.groups))
		for id, g := range n.groups {
			for g.raft.HasReady() {
				updates, durable[id] = n.carryOut(id, updates, durable[id])
			}
		}
		more = n.flush()
		if len(updates) > 0 {
			check(n.log.Write(updates))
			check(n.log.Trim(n.log.LastSegment()))
			n.syncs++
		}
		for id, messages := range durable {
			for _, m := range messages {
				more = true
				n.deliver(id, m)
			}
		}
	}
}

// carryOut adds what a group must have stored, and the messages that wait for that.
func (n *node) carryOut(id int, updates []raftlog.Update, durable []*pb.Message) ([]raftlog.Update, []*pb.Message) {
	g := n.groups[id]
	for _, m := range g.raft.Ready().Messages {
		switch m.GetType() {
		case pb.MsgStorageAppend:
			check(g.storage.Append(m.Entries))
			update := raftlog.Update{Group: cluster.GroupID(id), State: &raftlog.State{Term: m.GetTerm(), Vote: m.GetVote()}}
			for _, e := range m.Entries {
				at := raftlog.Position{Term: e.GetTerm(), Index: e.GetIndex()}
				update.Entries = append(update.Entries, raftlog.Entry{Position: at, Size: uint32(len(e.Data)), Data: e.Data})
			}
			if durable = append(durable, m.Responses...); len(m.Entries) > 0 {
				updates = append(updates, update)
			}
		case pb.MsgStorageApply:
			for _, e := range m.Entries {
				n.apply(id, e)
			}
			for _, response := range m.Responses {
				n.deliver(id, response)
			}
		default:
			n.deliver(id, m)
		}
	}
	return updates, durable
}

func (n *node) apply(id int, e *pb.Entry) {
	g := n.groups[id]
	if e.GetIndex()%512 == 0 {
		check(g.storage.Compact(e.GetIndex() - 256))
		g.head = g.head[:0]
	}
	g.head = append(g.head, e.Data...)
	switch {
	case len(e.Data) == 0 || leaderOf(id) != *self:
	case id == *groups:
		n.send(int(e.Data[0]), kindCut, id, make([]byte, 4**groups))
	default:
		n.send(int(e.Data[0]), kindReceipt, id, make([]byte, 32))
	}
}

func (n *node) deliver(id int, m *pb.Message) {
	if to := int(m.GetTo()) - 1; to != *self {
		n.send(to, kindRaft, id, must(proto.Marshal(m)))
	} else {
		check(n.groups[id].raft.Step(m))
	}
}

// propose appends the entries of the groups that have so many, and sets a deadline for the others.
func (n *node) propose(least int) {
	waits := false
	for _, g := range n.groups {
		if len(g.queued) >= least {
			check(g.raft.Step(&pb.Message{Type: pb.MsgProp.Enum(), From: new(uint64(*self + 1)), Entries: g.queued}))
			g.queued = nil
		}
		waits = waits || len(g.queued) > 0
	}
	if n.gathering.Stop(); waits {
		n.gathering.Reset(deadline)
	}
}

func (n *node) send(to int, kind byte, id int, body []byte) {
	if len(n.out[to]) == 0 {
		n.out[to] = append(n.out[to], 0, 0, 0, 0)
	}
	n.out[to] = append(binary.LittleEndian.AppendUint32(append(n.out[to], kind, byte(id)), uint32(len(body))), body...)
}

// flush reports whether the node has sent itself something.
func (n *node) flush() (own bool) {
	for to, frame := range n.out {
		if len(frame) > 0 && to != *self {
			binary.LittleEndian.PutUint32(frame, uint32(len(frame)-4))
			_, _ = n.peers[to].Write(frame) // a peer that has ended needs none
			n.out[to] = frame[:0]
		}
	}
	frame := n.out[*self]
	if n.out[*self] = nil; len(frame) > 0 {
		n.read(frame[4:])
	}
	return len(frame) > 0
}

func (n *node) read(frame []byte) {
	for len(frame) > 0 {
		kind, id, size := frame[0], int(frame[1]), binary.LittleEndian.Uint32(frame[2:])
		body := frame[messageHeader:][:size]
		frame = frame[messageHeader+size:]
		switch g := n.groups[id]; kind {
		case kindRaft:
			m := new(pb.Message)
			check(proto.Unmarshal(body, m))
			check(g.raft.Step(m))
		case kindPart, kindCover:
			g.queued = append(g.queued, &pb.Entry{Data: body})
		case kindReceipt:
			if n.receipts++; n.receipts == *groups {
				n.send(leaderOf(*groups), kindCover, *groups, append([]byte{byte(*self)}, make([]byte, 24**groups)...))
			}
		case kindCut:
			n.waits, n.leftAt = append(n.waits, time.Since(n.leftAt)), time.Time{}
		}
	}
}
