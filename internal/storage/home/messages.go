package home

import (
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/storage/repair"
	"github.com/shardline/shardline/internal/storage/state"
)

//go:generate go tool msgp -file messages.go -o messages_gen.go -io=false -tests=false -unexported
//msgp:vartuple WriteHeader Results WriteReceipt Awaited clockReply runsReply copiesReply agesRequest agesReply
//msgp:replace cluster.GroupID with:uint32
//msgp:replace cluster.NodeID with:uint32

// WriteMethod takes a WriteHeader followed by a part's bytes, and returns a WriteReceipt.
const WriteMethod = "home.Write"

// BundleMethod takes several parts as MessagePack bytes, each after its WriteHeader. It returns a
// WriteReceipt for each, or nil where the write failed.
const BundleMethod = "home.WriteBundle"

// AwaitedMethod is a leader's question to the gateway of a part. It fails unless that still waits for the part.
var AwaitedMethod = rpc.NewMethod[state.WriteID, Awaited]("write.Awaited")

// Awaited is what a gateway knows of the sender of a part that it waits for.
type Awaited struct {
	Left     bool  // it has closed its connection, to give up or because it wants no answer
	AgeNanos int64 // if so, since its request arrived
	// StoreInDoubt lets the part pass an erasure that is not known to follow and name it. That may store it a second time.
	StoreInDoubt bool
}

var clockMethod = rpc.NewMethod[rpc.Empty, clockReply]("home.Clock")

// agesMethod asks a node for its clock, and how long ago that showed some moments.
var agesMethod = rpc.NewMethod[agesRequest, agesReply]("home.Ages")

var (
	runsMethod   = rpc.NewMethod[cluster.FileRef, runsReply]("home.Runs")
	copiesMethod = rpc.NewMethod[repair.Group, copiesReply]("home.Copies")
)

// WriteHeader says where a part goes.
type WriteHeader struct {
	Group  cluster.GroupID
	ID     state.WriteID
	Points int
	// TickNanos, if not zero, lets the part wait to be logged with others, on a tick of this period.
	TickNanos int64
	Sent      uint64 // see state.Write
	Unused    bool   // keeps the places of the later fields
	By        state.Writer
	Modulus   int            // see batch.Part
	Gateway   cluster.NodeID // that answers AwaitedMethod; zero for a restore
	// Arrived, if the sender had left when the part was sent, is one more than an index from before its request arrived.
	Arrived    uint64
	Generation uint64 // see batch.Part
	// TravelNanos, if not zero, says that the part left on a tick, and waits for others only until so long after that.
	TravelNanos int64
	// Carries says that the points come from another name, so those that are too old are lost as if they had expired.
	Carries bool
	Results *Results // nil unless the points are a rule's
	// Delayed says that earlier calls have used some of the part's time. An older leader ignores that.
	Delayed bool
}

// Results says which room the points of a rule may take. An older leader treats them as a sender's.
type Results struct {
	FreesSpace bool // expiry may be waiting for them
	// ReadersAlerts, if it is an alert of one who is no admin, has all names under which that one may have episodes.
	ReadersAlerts []string
}

// WriteReceipt is a leader's answer about a part.
type WriteReceipt struct {
	Outcome  state.Receipt
	Position cluster.Position // for a cut to cover
	Moved    bool             // the group has split and stored nothing; once a cut covers Position, the part must be halved
	Replayed []uint32         // see state.Receipt
	// Latest, if set, is a later position. A cut that covers it serves the other gateways of the same tick too.
	Latest *cluster.Position
}

type clockReply struct{ UnixNanos int64 }

// runsReply is what a slice says of itself.
type runsReply struct{ Runs []manifest.RunInfo }

// copiesReply is the copies of a group's state that a node has.
type copiesReply struct{ Files []cluster.FileRef }

type agesRequest struct {
	Group   cluster.GroupID // is noGroup, or release 0.6.1 adds the ages that its replica of the group can vouch for
	Moments []state.Moment
}

type agesReply struct {
	Ages []state.Dating // of the moments of the node's present clock
	Now  state.Moment   // zero from release 0.6.1
}
