package raftlog

import (
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
)

//go:generate go tool msgp -file state.go -o state_gen.go -io=false -tests=false -unexported
//msgp:vartuple Position Members State Checkpoint segmentHeader checkpointHeader
//msgp:replace cluster.NodeID with:uint32
//msgp:replace cluster.GroupID with:uint32

// Position names one entry of a group's log.
type Position struct{ Term, Index uint64 }

// Less reports whether a log that ends at p is behind one that ends at q.
func (p Position) Less(q Position) bool {
	return p.Term < q.Term || p.Term == q.Term && p.Index < q.Index
}

// Members is a group's membership from Index on.
type Members struct {
	Index            uint64
	Voters, Learners []cluster.NodeID
}

// IsVoter reports whether the node votes.
func (m Members) IsVoter(node cluster.NodeID) bool { return slices.Contains(m.Voters, node) }

// Checkpoint describes a stored state machine. The zero value is none.
type Checkpoint struct {
	Position Position
	Members  Members
}

// State is all that a replica stores beside its entries. It outlives the replica's data: a node that
// left a group must still tell a member with an old disk what it knew.
type State struct {
	Term, Vote uint64
	Commit     Position
	Members    Members // as of Commit
	Checkpoint Checkpoint
	Pending    []Members // of a replica without data: the changes after Commit that its log had
}

type segmentHeader struct {
	Magic    string
	Version  uint32
	Salt     uint64
	Previous int64 // how many bytes of the segment before this one count
}

// key returns what the segment's checksums are flipped by.
func (h *segmentHeader) key() uint32 {
	if h.Version < saltedVersion {
		return 0
	}
	return uint32(h.Salt)
}

type checkpointHeader struct {
	Magic      string
	Version    uint32
	Group      cluster.GroupID
	Checkpoint Checkpoint
	Size       int64
	Sum        uint64 // XXH64 of the data
}
