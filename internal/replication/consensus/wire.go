package consensus

import (
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/raftlog"
)

//go:generate go tool msgp -file wire.go -o wire_gen.go -io=false -tests=false -unexported
//msgp:vartuple question report chunk Standing
//msgp:replace cluster.GroupID with:uint32

// question asks a peer for its report.
type question struct {
	Nonce   uint64 // names one start of the replica that asks
	MinTerm uint64 // the peer must first leave all earlier terms
	Silent  bool   // the asker has just started, so it does not lead
}

// report is what a node knows of a group.
type report struct {
	Nonce        uint64
	Absent       bool // the node has no trace of the group
	Silent       bool // its replica takes no part in Raft at present
	Term         uint64
	Last, Commit raftlog.Position
	Members      raftlog.Members   // as of Commit
	Pending      []raftlog.Members // the changes after Commit
	Reigned      bool              // no override has leapt past the group's latest reign
}

// Standing is what an override asks of a replica.
type Standing struct {
	Term             uint64
	Last, MinLast    raftlog.Position
	Members          raftlog.Members   // the last that it knows to be committed
	Pending          []raftlog.Members // the changes after that
	Silent, Diverged bool
	Commit           uint64
	Led              bool // it leads, or follows a leader
}

// chunk is a piece of a checkpoint on its way to a follower.
type chunk struct {
	Group        cluster.GroupID
	Transfer     uint64
	Offset, Size int64
	Data         []byte
	Sum          uint64 // with the last piece: XXH64 of them all
	Message      []byte // with the last piece: Raft's snapshot message
}
