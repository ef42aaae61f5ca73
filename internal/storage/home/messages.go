package home

import (
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/storage/state"
)

//go:generate go tool msgp -file messages.go -o messages_gen.go -io=false -tests=false -unexported
//msgp:vartuple Summary WriteHeader WriteReceipt position clockReply deleteRequest deleteReply claimRequest fenceRequest fenceReply
//msgp:replace cluster.NodeID with:uint32
//msgp:replace cluster.GroupID with:uint32

// WriteMethod takes a WriteHeader followed by a part's bytes, and returns a WriteReceipt.
const WriteMethod = "home.Write"

// BundleMethod takes several parts as MessagePack bytes, each after its WriteHeader. It returns a
// WriteReceipt for each, or nil where the write failed.
const BundleMethod = "home.WriteBundle"

var (
	sealMethod      = rpc.NewMethod[position, cluster.Position]("home.Seal")
	holdMethod      = rpc.NewMethod[position, rpc.Empty]("home.Hold")
	retentionMethod = rpc.NewMethod[position, rpc.Empty]("home.Retention")
	deleteMethod    = rpc.NewMethod[deleteRequest, deleteReply]("home.Delete")
	claimMethod     = rpc.NewMethod[claimRequest, state.DeleteID]("home.Claim")
	fenceMethod     = rpc.NewMethod[fenceRequest, fenceReply]("home.Fence")
	summaryMethod   = rpc.NewMethod[position, Summary]("home.Summary")
	clockMethod     = rpc.NewMethod[rpc.Empty, clockReply]("home.Clock")
)

// Summary is the size and health of one group.
type Summary struct {
	Series, HeadPoints, SealedPoints int64
	Files, FileBytes                 int64
	MisplacedFiles                   int64            // not yet on the nodes where they belong
	ShortFiles                       int64            // with a holder that is dead, or whose copy is missing or damaged
	BytesByNode                      []int64          // indexed by NodeID
	ShortDisks                       []cluster.NodeID // as far as the leader has heard
	UnfinishedBytes                  int64            // in files that have yet to be rewritten in the newest format, with tiers
}

// WriteHeader says where a part goes.
type WriteHeader struct {
	Group  cluster.GroupID
	ID     state.WriteID
	Points int
	// TickNanos, if not zero, lets the part wait to be logged with others, on a tick of this period.
	TickNanos int64
	Sent      uint64 // see state.Write
	Excess    bool   // its files are built in the time that others leave
	By        state.Writer
}

// WriteReceipt is a leader's answer about a part.
type WriteReceipt struct {
	Outcome  state.Receipt
	Position cluster.Position // for a cut to cover
}

// position asks about a group, and for some methods about one of its log indexes.
type position struct {
	Group cluster.GroupID
	Index uint64
}

type clockReply struct{ UnixNanos int64 }

// deleteRequest is one group's part of a chart.Deletion.
type deleteRequest struct {
	Group       cluster.GroupID
	Index       uint64 // of a cut that was read after the delete began
	ID          state.WriteID
	Digest      uint64
	Selectors   []string // an empty one matches all
	Exact       []series.Series
	Only        string
	Except      []string
	First, Last int64
	DryRun      bool
	Counted     state.Deletion // how far a dry run has come; the group itself knows that of a delete
	Began       uint64         // see state.Deletion
	Check       bool           // only find out whether the group would refuse it
}

type deleteReply struct {
	Done                 state.Deletion
	Devices, DevicesLeft int // that this call has passed, and has not
	Position             cluster.Position
}

type claimRequest struct {
	Group cluster.GroupID
	IDs   []state.DeleteID
}

type fenceRequest struct {
	Group cluster.GroupID
	Fence state.Fence
}

type fenceReply struct{ Restored int64 }
