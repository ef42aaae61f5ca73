package control

import (
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
)

//go:generate go tool msgp -file messages.go -o messages_gen.go -io=false -tests=false -unexported
//msgp:vartuple command rollCall request heartbeat echo silences testimony groupRequest claim
//msgp:vartuple news IndexReport IndexSize
//msgp:replace cluster.NodeID with:uint32
//msgp:replace cluster.GroupID with:uint32

// command is an entry of the control group's log.
type command struct {
	Cover    []cluster.Position
	Topology []byte // takes effect only if its version is the next one
	// Audit has each replica compare its hash of the previous audit with the leader's, and then take a new one.
	Audit           bool
	AuditedAt, Hash uint64
	// Roll has the leader's count of silence, for the next one. It needs cluster.Version8.
	Roll *rollCall
}

// rollCall replaces the last. No snapshot has it, so a replica may lack it, and then only gives a node up later.
type rollCall struct {
	Nodes []cluster.NodeID
	Nanos []int64
}

// request is a command or a read, from a node that has the given version of the topology.
type request struct {
	Version uint64
	Command command
	OnTick  bool // other nodes ask for a cover at about this moment
	// Clock is the cluster.Cut.Clock of the asker's cut. If it is zero, the asker wants no differences.
	Clock uint64
	// NeedsNanos is the shortest tick that the asker has cores for.
	NeedsNanos int64
}

// news is the committed state, as the control group's every reply and its snapshots carry it.
type news struct {
	Cut      cluster.Cut
	Topology []byte      // encoded in a snapshot; packed in a reply, or empty if the asker has it
	Labeled  cluster.Cut // no group gained a label after its index here, up to Cut
	// ClockNanos is the leader's monotonic clock. It is zero from any other node, and in a snapshot.
	ClockNanos int64
	// Terms has the cluster.Position.Term with which each group's index in Cut was covered. Only a snapshot has them.
	Terms []uint64
	// Moves stands for Cut and Labeled, as their difference from the asker's.
	Moves []byte
	// Patch stands for Topology in the same way.
	Patch []byte
	// Version is that of a gossiping node's topology. Releases before 0.6.0 leave it zero.
	Version uint64
	// TickNanos is the cluster's tick. It is set where ClockNanos is.
	TickNanos int64
}

// testimony is a replica's answer to a read that does without the leader.
type testimony struct {
	Applied uint64
	Voters  []cluster.NodeID // as of Applied
	News    news             // as of Applied, or later
}

type heartbeat struct {
	Version    uint64
	Node       cluster.Node
	Hold       bool // answer when the topology changes, or after a while
	DiskStuck  bool
	Clock      uint64 // as in request
	NeedsNanos int64  // likewise
}

// echo answers a heartbeat.
type echo struct {
	News   news
	Absent []cluster.NodeID // sorted; their heartbeats are overdue
}

// silences says how long ago the leader last heard from each node, in the order of Topology.Nodes.
type silences struct {
	Nanos []int64
}

type groupRequest struct{ Group cluster.GroupID }

// claim asks for a reign in place of the one that had the term Former.
type claim struct {
	Reign   cluster.Reign
	Former  uint64
	Partner cluster.NodeID
}

var (
	methodConfirmed = rpc.NewMethod[groupRequest, cluster.Position]("control.Confirmed")
	methodClaim     = rpc.NewMethod[claim, rpc.Empty]("control.Claim")
	methodRead      = rpc.NewMethod[request, news]("control.Read")
	methodTestify   = rpc.NewMethod[request, testimony]("control.Testify")
	methodPropose   = rpc.NewMethod[request, news]("control.Propose")
	methodHeartbeat = rpc.NewMethod[heartbeat, echo]("control.Heartbeat")
	methodSilences  = rpc.NewMethod[rpc.Empty, silences]("control.Silences")
	methodGossip    = rpc.NewMethod[request, news]("control.Gossip") // any two nodes swap what they have heard
)

// IndexReport is what a node has for the indexes of all its home replicas, and what each takes.
type IndexReport struct {
	Memory  int64
	Indexes []IndexSize
}

// IndexSize is the bytes of one.
type IndexSize struct {
	Group cluster.GroupID
	Bytes int64
}

// must drops the error of generated code that only appends to a buffer.
func must(data []byte, err error) []byte {
	if err != nil {
		panic(err)
	}
	return data
}
