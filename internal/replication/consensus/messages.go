package consensus

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/tinylib/msgp/msgp"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/liveness"
	"github.com/shardline/shardline/internal/replication/raftlog"
)

// Small messages never queue behind the entries of home groups.
const (
	quickLane = "consensus.quick"
	bulkLane  = "consensus.bulk"
)

// A message is a kind byte, a little-endian group number of 4 bytes, and a body.
const (
	kindPulse    = iota
	kindRaft     // a Raft message
	kindRaftSlow // one from a replica that is too far behind to lead well
	kindQuestion
	kindReport
	kindDoubt     // a call to the receiver is late
	kindSoundMe   // calls to the sender are; any body says that it has cores to spare
	kindComplaint // the receiver was slow when it was sounded
	kindUnfit     // the sender asks to be shut out

	envelopeBytes = 5
)

func envelope(kind byte, group cluster.GroupID, bodyBytes int) []byte {
	return binary.LittleEndian.AppendUint32(append(buffers.Get(envelopeBytes + bodyBytes)[:0], kind), uint32(group))
}

func groupOf(message []byte) cluster.GroupID {
	return cluster.GroupID(binary.LittleEndian.Uint32(message[1:]))
}

func (h *Host) send(to cluster.NodeID, kind byte, group cluster.GroupID, body msgp.MarshalSizer) {
	message, _ := body.MarshalMsg(envelope(kind, group, body.Msgsize()))
	h.net.Send(to, quickLane, message)
}

// economy is what a replica remembers in order to leave out messages that say nothing new. Raft
// tolerates any loss, and the leader's next heartbeat makes up for one that mattered.
type economy struct {
	notices []*pb.Message // appends that carry only a commit index, held until advance ends
	acked   raftlog.Position
	ackedAt time.Duration
}

func (r *replica) sendRaft(m *pb.Message) {
	switch {
	case m.GetType() == pb.MsgApp:
		r.notices = slices.DeleteFunc(r.notices, func(n *pb.Message) bool { return n.GetTo() == m.GetTo() })
		if len(m.Entries) == 0 {
			r.notices = append(r.notices, m)
			return
		}
	case m.GetType() == pb.MsgAppResp && !m.GetReject():
		acked, now := raftlog.Position{Term: m.GetTerm(), Index: m.GetIndex()}, r.host.rt.Now()
		if acked == r.acked && now < r.ackedAt+liveness.PulseInterval/2 {
			return
		}
		r.acked, r.ackedAt = acked, now
	}
	r.transmit(m)
}

func (r *replica) sendNotices() {
	for _, m := range r.notices {
		r.transmit(m)
	}
	r.notices = r.notices[:0]
}

func (r *replica) transmit(m *pb.Message) {
	switch kind := m.GetType(); {
	case kind == pb.MsgSnap:
		r.sendCheckpoint(m)
	case (kind == pb.MsgApp || kind == pb.MsgHeartbeat) && r.host.peers.Pulses.Silent(cluster.NodeID(m.GetTo())):
		// A leader that cannot hear a follower must not keep it from electing another.
	case kind == pb.MsgApp && r.deferAppend(m):
	case r.behind():
		r.host.sendRaft(r.group, kindRaftSlow, m)
	default:
		r.host.sendRaft(r.group, kindRaft, m)
	}
}

func (h *Host) sendRaft(group cluster.GroupID, kind byte, m *pb.Message) {
	lane := quickLane
	if m.GetType() == pb.MsgApp && group != cluster.ControlGroup {
		lane = bulkLane
	}
	message, _ := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(envelope(kind, group, proto.Size(m)), m)
	h.net.Send(cluster.NodeID(m.GetTo()), lane, message)
}

// receive handles one message, and waits for no replica. It drops what it cannot read, as the network might have.
func (h *Host) receive(from cluster.NodeID, message []byte) {
	if len(message) < envelopeBytes || h.ctx.Err() != nil {
		return
	}
	defer buffers.Put(message) // the decoders copy what they keep
	group, body := groupOf(message), message[envelopeBytes:]
	switch message[0] {
	case kindPulse:
		var p liveness.Pulse
		if _, err := p.UnmarshalMsg(body); err == nil && h.peers.Pulses.Hear(from, p, h.rt.Now()) {
			h.wake.Notify()
		}
	case kindRaft, kindRaftSlow:
		m, senderBehind := new(pb.Message), message[0] == kindRaftSlow
		if r, err := h.replica(group); err == nil && proto.Unmarshal(body, m) == nil && m.GetType() != pb.MsgSnap {
			r.receive(letter{bytes: len(body), step: func() { r.step(m, senderBehind) }})
		}
	case kindDoubt:
		h.DoubtLink(h.self)
	case kindSoundMe:
		h.peers.Sound(from, len(body) == 0)
	case kindComplaint:
		h.peers.HearComplaint(from)
	case kindUnfit:
		h.peers.ShutOut(from)
	case kindQuestion:
		var q question
		if _, err := q.UnmarshalMsg(body); err == nil {
			h.answer(from, group, q)
		}
	case kindReport:
		var rep report
		if _, err := rep.UnmarshalMsg(body); err == nil {
			h.hearReport(from, group, rep)
		}
	}
}

func (h *Host) hearReport(from cluster.NodeID, group cluster.GroupID, rep report) {
	h.noteVouch(group, rep)
	if r, err := h.replica(group); err == nil {
		r.receive(letter{step: func() {
			r.reaskIfTold()
			r.hearReport(from, rep)
		}})
	}
}

// answer tells a restarted replica what this node knows of its group, whether or not it runs here.
func (h *Host) answer(to cluster.NodeID, group cluster.GroupID, q question) {
	h.mu.RLock()
	r, stored := h.replicas[group], h.stored[group]
	h.mu.RUnlock()
	rep := report{Absent: true, Silent: true}
	if r != nil {
		r.receive(letter{step: func() { rep = r.answer(to, q) }, then: func() { h.sendReport(to, group, q, rep) }})
		return
	}
	if stored != nil {
		rep = newStorage(h, group, stored).report()
	}
	h.sendReport(to, group, q, rep)
}

func (h *Host) sendReport(to cluster.NodeID, group cluster.GroupID, q question, rep report) {
	rep.Nonce = q.Nonce
	if h.reign != nil {
		term := h.reign(group)
		rep.Reigned = term != 0 && !cluster.Leapt(term, rep.Term)
	}
	h.send(to, kindReport, group, &rep)
}
