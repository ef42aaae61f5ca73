package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/raftlog"
)

// cacheBytes bounds the written entries that one replica keeps in memory for a slow reader.
const cacheBytes = 16 << 20

// storage is one replica's view of the log, as a raft.Storage. It changes when a write is queued;
// Raft itself tracks what is durable. The replica's lock guards it.
type storage struct {
	host  *Host
	group cluster.GroupID
	state raftlog.State

	base    raftlog.Position  // the entry before entries[0]; at or before the checkpoint
	entries []raftlog.Entry   // without gaps
	pending []raftlog.Members // the membership changes after state.Commit

	evicted     uint64 // entries up to this index have no Data in memory
	cachedBytes int64
	standIns    map[*pb.Entry]raftlog.Entry // those that Raft has got since it last had nothing ready

	wantCheckpoint bool // a follower needs one with the present membership
}

func newStorage(h *Host, group cluster.GroupID, stored *raftlog.Group) *storage {
	s := &storage{host: h, group: group, state: stored.State, base: stored.State.Checkpoint.Position, entries: stored.Entries}
	s.evicted = s.last().Index
	s.notePending(s.entries)
	return s
}

func (s *storage) last() raftlog.Position {
	if len(s.entries) == 0 {
		return s.base
	}
	return s.entries[len(s.entries)-1].Position
}

func (s *storage) at(index uint64) *raftlog.Entry { return &s.entries[index-s.base.Index-1] }

func (s *storage) has(index uint64) bool { return index > s.base.Index && index <= s.last().Index }

func (s *storage) report() report {
	last := s.last()
	return report{
		Silent: true, Term: max(s.state.Term, last.Term), Last: last,
		Commit: s.state.Commit, Members: s.state.Members, Pending: slices.Concat(s.state.Pending, s.pending),
	}
}

func (s *storage) notePending(entries []raftlog.Entry) {
	for _, e := range entries {
		if pb.EntryType(e.Type) == pb.EntryConfChange && e.Index > s.state.Commit.Index {
			_, members := decodeChange(e.Index, e.Data)
			s.pending = append(s.pending, members)
		}
	}
}

// append adds entries in place of any from the same index on, and returns a copy for the log writer.
func (s *storage) append(entries []*pb.Entry) []raftlog.Entry {
	if len(entries) == 0 {
		return nil
	}
	from := entries[0].GetIndex()
	for i := max(from, s.evicted+1); s.has(i); i++ {
		s.cachedBytes -= int64(s.at(i).Size)
	}
	s.entries, s.evicted = s.entries[:from-s.base.Index-1], min(s.evicted, from-1)
	s.pending = slices.DeleteFunc(s.pending, func(m raftlog.Members) bool { return m.Index >= from })

	added := make([]raftlog.Entry, len(entries))
	for i, e := range entries {
		added[i] = raftlog.Entry{Position: positionOf(e), Type: uint8(e.GetType()), Size: uint32(len(e.Data)), Data: e.Data}
		s.cachedBytes += int64(len(e.Data))
	}
	s.entries = append(s.entries, added...)
	s.notePending(added)
	return added
}

func positionOf(e *pb.Entry) raftlog.Position {
	return raftlog.Position{Term: e.GetTerm(), Index: e.GetIndex()}
}

// written notes where entries lie, unless others have replaced them since.
func (s *storage) written(entries []raftlog.Entry) {
	for _, e := range entries {
		if s.has(e.Index) && s.at(e.Index).Term == e.Term && e.Index > s.evicted {
			*s.at(e.Index) = e
		}
	}
}

// commit moves the commit index, and reports whether that changed the membership.
func (s *storage) commit(index uint64) (changed bool) {
	if index <= s.state.Commit.Index || !s.has(index) {
		return false
	}
	s.state.Commit = s.at(index).Position
	for len(s.pending) > 0 && s.pending[0].Index <= index {
		s.state.Members, s.pending, changed = s.pending[0], s.pending[1:], true
	}
	return changed
}

// reset replaces the whole log with a checkpoint.
func (s *storage) reset(cp raftlog.Checkpoint) {
	s.state.Checkpoint, s.state.Commit, s.state.Members, s.state.Pending = cp, cp.Position, cp.Members, nil
	s.base, s.entries, s.pending, s.evicted, s.cachedBytes = cp.Position, nil, nil, cp.Position.Index, 0
}

// evict frees the data of written entries up to unneeded, and of more if too much is cached.
func (s *storage) evict(unneeded uint64) {
	for s.has(s.evicted+1) && (s.evicted < unneeded || s.cachedBytes > cacheBytes) {
		e := s.at(s.evicted + 1)
		if e.Segment == 0 {
			return
		}
		e.Data = nil
		s.cachedBytes -= int64(e.Size)
		s.evicted++
	}
}

// compact forgets the entries up to index, which a durable checkpoint must cover.
func (s *storage) compact(index uint64) {
	if s.has(index) {
		s.evict(index)
		s.base, s.entries = s.at(index).Position, slices.Clone(s.entries[index-s.base.Index:])
	}
}

// InitialState implements raft.Storage.
func (s *storage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	commit := min(s.state.Commit.Index, s.last().Index) // a replica without data remembers more than it has
	hard := &pb.HardState{Term: new(s.state.Term), Vote: new(s.state.Vote), Commit: &commit}
	return hard, confStateOf(s.state.Checkpoint.Members), nil
}

// span returns the entries from lo to before hi that fit in maxSize, and at least one.
func (s *storage) span(lo, hi, maxSize uint64) []raftlog.Entry {
	found := s.entries[lo-s.base.Index-1 : hi-s.base.Index-1]
	size := uint64(0)
	for i, e := range found {
		const framingBytes = 32
		size += uint64(e.Size) + framingBytes
		if size > maxSize && i > 0 {
			return found[:i]
		}
	}
	return found
}

// Entries implements raft.Storage. It yields stand-ins for evicted entries: see unread.
func (s *storage) Entries(lo, hi, maxSize uint64) ([]*pb.Entry, error) {
	if lo <= s.base.Index {
		return nil, raft.ErrCompacted
	}
	found := s.span(lo, hi, maxSize)
	if lo <= s.evicted && s.standIns == nil {
		s.standIns = map[*pb.Entry]raftlog.Entry{}
	}
	var zeros []byte
	entries := make([]*pb.Entry, len(found))
	for i, e := range found {
		entries[i] = raftEntry(e)
		if e.Index <= s.evicted {
			if len(zeros) < int(e.Size) {
				zeros = make([]byte, e.Size)
			}
			entries[i].Data, s.standIns[entries[i]] = zeros[:e.Size], e
		}
	}
	return entries, nil
}

func (s *storage) isStandIn(e *pb.Entry) bool {
	_, is := s.standIns[e]
	return is
}

func raftEntry(e raftlog.Entry) *pb.Entry {
	return &pb.Entry{Term: new(e.Term), Index: new(e.Index), Type: pb.EntryType(e.Type).Enum(), Data: e.Data}
}

// Term implements raft.Storage.
func (s *storage) Term(index uint64) (uint64, error) {
	switch {
	case index == s.base.Index:
		return s.base.Term, nil
	case index < s.base.Index:
		return 0, raft.ErrCompacted
	case !s.has(index):
		return 0, raft.ErrUnavailable
	}
	return s.at(index).Term, nil
}

// FirstIndex implements raft.Storage.
func (s *storage) FirstIndex() (uint64, error) { return s.base.Index + 1, nil }

// LastIndex implements raft.Storage.
func (s *storage) LastIndex() (uint64, error) { return s.last().Index, nil }

// Snapshot implements raft.Storage. It only describes the checkpoint, whose data travels apart.
func (s *storage) Snapshot() (*pb.Snapshot, error) {
	cp := s.state.Checkpoint
	// An older membership may not name the receiver, or may name it as a voter that it no longer is.
	if cp.Members.Index < s.state.Members.Index {
		s.wantCheckpoint = true
		s.host.wake.Notify()
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	description, _ := cp.MarshalMsg(nil)
	meta := &pb.SnapshotMetadata{Index: new(cp.Position.Index), Term: new(cp.Position.Term), ConfState: confStateOf(cp.Members)}
	return &pb.Snapshot{Data: description, Metadata: meta}, nil
}

func confStateOf(m raftlog.Members) *pb.ConfState {
	state := &pb.ConfState{AutoLeave: new(false)}
	for _, node := range m.Voters {
		state.Voters = append(state.Voters, uint64(node))
	}
	for _, node := range m.Learners {
		state.Learners = append(state.Learners, uint64(node))
	}
	return state
}

// decodeChange reads a membership entry, which carries the membership that results from it.
func decodeChange(index uint64, data []byte) (*pb.ConfChange, raftlog.Members) {
	change, members := new(pb.ConfChange), raftlog.Members{}
	err := proto.Unmarshal(data, change)
	if err == nil {
		_, err = members.UnmarshalMsg(change.Context)
	}
	if err != nil {
		panic("consensus: a checksummed membership entry cannot be read: " + err.Error())
	}
	members.Index = index
	return change, members
}
