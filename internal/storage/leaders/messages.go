package leaders

import (
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/storage/state"
)

//go:generate go tool msgp -file messages.go -o messages_gen.go -io=false -tests=false
//msgp:vartuple Summary Question DeleteRequest DeleteReply ClaimRequest MirrorRequest FenceRequest FenceReply Erasing RetentionReply
//msgp:replace cluster.Version with:uint16
//msgp:replace cluster.NodeID with:uint32
//msgp:replace cluster.GroupID with:uint32

// Package home serves these.
var (
	SealMethod      = rpc.NewMethod[Question, cluster.Position]("home.Seal")
	HoldMethod      = rpc.NewMethod[Question, rpc.Empty]("home.Hold")
	RetentionMethod = rpc.NewMethod[Question, RetentionReply]("home.Retention")
	DeleteMethod    = rpc.NewMethod[DeleteRequest, DeleteReply]("home.Delete")
	ClaimMethod     = rpc.NewMethod[ClaimRequest, state.DeleteID]("home.Claim")
	MirrorMethod    = rpc.NewMethod[MirrorRequest, rpc.Empty]("home.MirrorIDs")
	FenceMethod     = rpc.NewMethod[FenceRequest, FenceReply]("home.Fence")
	PositionMethod  = rpc.NewMethod[Question, cluster.Position]("home.Position")
	SummaryMethod   = rpc.NewMethod[Question, Summary]("home.Summary")
)

// RunningMethod is a leader's question to the node of a restore. It fails unless that run is going on there.
var RunningMethod = rpc.NewMethod[state.Writer, rpc.Empty]("home.Running")

// erasingMethod asks a node about the baton whose number is the Index.
var erasingMethod = rpc.NewMethod[Question, Erasing]("leaders.Erasing")

// Erasing says whether a node runs a delete or a replacement that comes before a baton.
type Erasing struct{ Before bool }

// RetentionReply has the time from which a group's logged cut-offs count back. It is zero if there are none, and from release 0.6.1.
type RetentionReply struct{ Reached int64 }

// Summary is the size and health of one group.
type Summary struct {
	Series, HeadPoints, SealedPoints int64
	Files, FileBytes                 int64
	MisplacedFiles                   int64            // not yet on the nodes where they belong
	ShortFiles                       int64            // with a holder that is dead, or whose copy is missing or damaged
	BytesByNode                      []int64          // indexed by NodeID
	ShortDisks                       []cluster.NodeID // as far as the leader has heard
	UnfinishedBytes                  int64            // in files that have yet to be rewritten in the newest format, with tiers
	CrowdedFiles                     int64            // that have all their copies, in fewer failure domains than they should
	ForeignSeries, ForeignPoints     int64            // of devices that are at home in another group; the sealed points are an estimate
	RoomlessSeries                   int64            // whose expired text stays on disk, as the index has no room for their spared values
}

// Question asks about a group, and for some methods about one of its log indexes.
type Question struct {
	Group cluster.GroupID
	Index uint64
}

// DeleteRequest is one group's part of a chart.Deletion.
type DeleteRequest struct {
	Group       cluster.GroupID
	Index       uint64 // of a cut that was read after the delete began
	ID          state.WriteID
	Digest      uint64
	Selectors   []string // an empty one matches all
	Exact       []series.Series
	Unused1     string
	Unused2     []string
	First, Last int64
	DryRun      bool
	Counted     state.Deletion // how far a dry run has come; the group itself knows that of a delete
	Began       uint64         // see state.Deletion
	Check       bool           // only find out whether the group would refuse it
	Unused3     uint16
	// Narrowing limits a dry run to its series, and its cut-off takes the place of Last.
	Narrowing *retention.Narrowing
	// Generation is that of a topology that was read after the delete began. Again says that an earlier one has been overtaken.
	Generation uint64
	Again      bool
}

// DeleteReply is how far a group has come.
type DeleteReply struct {
	Done                 state.Deletion
	Devices, DevicesLeft int // that this call has passed, and has not
	Position             cluster.Position
	Narrowed             bool  // the leader has heeded DeleteRequest.Narrowing, which release 0.5.0 checks
	Spared               int64 // the values of those devices that a dry run would take
}

// MirrorRequest brings a standby's group all the IDs that it is to own. See state.MirrorIDs.
type MirrorRequest struct {
	Wanted ClaimRequest
	Epoch  uint64
	Ended  bool
}

// ClaimRequest brings IDs of deletes to the group that owns them.
type ClaimRequest struct {
	Group cluster.GroupID
	IDs   []state.DeleteID
	Spent []uint64 // see state.Claim
}

// FenceRequest opens or closes a restore's epoch in a group.
type FenceRequest struct {
	Group cluster.GroupID
	Fence state.Fence
}

// FenceReply is the points that the restore has brought back to the group.
type FenceReply struct{ Restored int64 }
