// Package wire is what gateways and workers say to each other.
package wire

import (
	"time"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/net/rpc"
)

//go:generate go tool msgp -file messages.go -o messages_gen.go -io=false -tests=false -unexported
//msgp:vartuple Ticket Tab Spec Reduction replyHeader ResolveRequest GroupAsk GroupPlan SeriesPlan Segment WorkRequest GroupAt WorkTask
//msgp:vartuple Drawn Aggregation HeadSpan Bill LabelsRequest LabelsReply CopyRequest CopyReply HasRequest HasReply ScoutRequest Ends
//msgp:replace cluster.GroupID with:uint32

const (
	ResolveMethod = "query.Resolve" // ResolveRequest; each result is a GroupPlan
	WorkMethod    = "query.Work"    // WorkRequest; each result is a stitch.Worker's answer
	LendMethod    = "query.Lend"    // WorkRequest, whose tasks each name one run; each result is a slice file with that run
	ScoutMethod   = "query.Scout"   // ScoutRequest; the one result is for labels.DecodeChoices
)

var LabelsMethod = rpc.NewMethod[LabelsRequest, LabelsReply]("query.Labels")

type LabelsRequest struct {
	Group cluster.GroupID
	Index uint64
	Limit int
}

type LabelsReply struct {
	Hashes []uint32
	// AfterFloor is one more than the earliest index whose labels are all there. A node of an older release leaves it zero.
	AfterFloor uint64
}

// Ticket is a query's place in a worker's queue, and what all its reads have in common.
type Ticket struct {
	Client string
	Class  uint8
	Age    time.Duration
	Twins  map[string]float64 // see state.Selection
	Masks  bool               // always set, for release 0.6.1
	// Spare, if not zero, is how many points the call may fetch back from a seal's files. Past that it is cluster.Overtaken.
	Spare int64
	Tab   Tab
}

// Tab lets a call fetch so many bytes of points from other nodes. One without an ID sets no limit.
type Tab struct {
	Gateway uint32 // a cluster.NodeID
	ID      uint64
	Credit  int64
}

// CreditMethod asks a gateway to raise a Tab to at least the given credit.
var CreditMethod = rpc.NewMethod[Tab, Tab]("query.Credit")

// Spec is a stitch.Spec.
type Spec struct {
	Method      string
	Start, End  int64
	Points      int
	GapNanos    int64
	MaxGaps     int
	Aggregation *Aggregation
	Step        uint64
}

// Aggregation is a chart.Aggregation.
type Aggregation struct {
	Functions     uint8
	Every, Offset int64
	Edges         []int64
	Unused        bool
}

type replyHeader struct {
	Backlog  time.Duration
	Took     time.Duration // from the request's arrival
	Waited   time.Duration // the part of that spent waiting for a core
	Sizes    []int         // of each result's data, or -1 for the next of Errors
	Errors   []cluster.Error
	Used     time.Duration
	DiskUsed time.Duration
	Disk     time.Duration
	Cold     bool
	Classes  uint16
	Fetched  int64
	Upkeep   int64
	Queued   time.Duration
	Parked   time.Duration
	Stolen   time.Duration
	// These are liveness.Load's Cores and Stolen.
	Cores       uint16
	StolenShare uint8
}

type ResolveRequest struct {
	Ticket    Ticket
	Spec      Spec // without a method, nothing is charged to the budget
	All       bool
	Selectors []string
	Groups    []GroupAsk
	Travel    int // how many unsealed points each group may send along
	// If Names is positive, each group lists only the names of its first Names series after After.
	Names  int
	After  series.Series
	Reduce Reduction // applied first
	Draw   int       // how many bytes of finished lines each group may send in place of plans
	// KeepSealed is that of a home.Selection.
	KeepSealed bool
	// Timeout, if not zero, is the query's. Selectors that cannot be matched within it are refused.
	Timeout time.Duration
	Scan    *ScanAsk
	Kinds   uint8 // a series.Kinds
	// Strings, if not nil, asks for GroupPlan.Strings in place of plans.
	Strings *manifest.Wanted
	Spared  bool // that of a home.Selection
}

type Reduction struct {
	DropName bool
	Keep     []string
	Others   uint8
	Types    bool
}

type GroupAsk struct {
	Group cluster.GroupID
	Index uint64
	Exact []series.Series
	Heads []HeadSpan // by ID
	Since uint64     // if not zero, the index that a refresh is from
	// CarryLate has the points of GroupPlan.Late travel.
	CarryLate  bool
	Generation uint64 // of the snapshot
}

// HeadSpan asks for a series' unsealed points, and says which of them the gateway has.
type HeadSpan struct {
	ID          uint32
	First, Last int64
}

// GroupPlan says where the points of a group's chosen series lie.
type GroupPlan struct {
	Layout uint64
	Bill   Bill
	Files  []cluster.FileRef
	Series []SeriesPlan    // left out when the bill alone is over budget
	Names  []series.Series // of a listing, in place of Series
	Packed []byte          `msg:",zerocopy"` // unused
	// Late counts the unsealed points that do not travel, and lie in runs that some replica would have to fetch.
	Late       int64
	KeptSealed bool // that of the home.Reading
	Strings    []string
	Spared     []retention.Spared // without their strings
	Ends       []Ends             // they need cluster.Version8
}

// Ends are the ascending times at which lost points end the values of a series.
type Ends struct {
	Series series.Series
	T      []int64
}

// Bill is what some series are charged.
type Bill struct {
	Series     int64
	RawPoints  int64 // at most; where levels stand in for them, about as many as are shown
	Bytes      int64
	FixedBytes int64 // the part of Bytes that fewer points would not save
	Windows    int64 // of an aggregate, at most
	// Runs and Files count those of a chart. Release 0.6.1 charges for neither, and leaves them zero.
	Runs, Files int64
}

type SeriesPlan struct {
	ID       uint32
	Series   series.Series
	Segments []Segment
	Runs     []uint32 // of each segment in turn, as indexes in GroupPlan.Files
	Loose    []byte   `msg:",zerocopy"` // likewise, as stitch.Points
	// Loose lacks so many of the last segment's first points, which the gateway has. They have this xxhash.
	Omitted    int
	OmittedSum uint64
	Holes      manifest.Holes // what has been deleted from its runs
	// UnchangedBefore is that of a home.View, if the GroupAsk has Since.
	UnchangedBefore int64
	Drawn           Drawn
	Integer         bool // its type
}

// Drawn stands for a series' segments, runs and points if its replica has drawn its line.
type Drawn struct {
	Line []byte `msg:",zerocopy"` // for stitch.NewDrawn
	// These are the Size of the plan, so that what a chart is charged does not depend on who draws it.
	RawPoints int64
	Slices    int
}

// Segment is a span that holds whole runs: overlapping runs with the unsealed points among them, or the unsealed
// points between two such, or several of those: see JoinSegments. Segments are in time order and clipped to the range.
type Segment struct {
	First, Last int64
	Count       int64
	Excess      int64 // how many of Count probably lie outside the range
	Runs        int32
	Loose       int32 // unsealed points that travel with the plan
	Exact       bool  // if not, the range or a hole cuts a run and Count is an upper bound
	AtHome      bool  // it has unsealed points that do not travel
	// Stored says that it is one run and nothing else, and that the replica has the request's level of it. Expired then
	// says that the run has lost its start.
	Stored, Expired bool
	// Joined, if not zero, says that this one run is a joined one, of which Runs are the parts in the range. See sides.Joined.
	Joined uint64
}

type WorkRequest struct {
	Ticket Ticket
	Spec   Spec
	Groups []GroupAt
	Files  []cluster.FileRef
	Runs   []uint32 // of each task in turn, as indexes in Files
	Tasks  []WorkTask
}

type GroupAt struct {
	Group         cluster.GroupID
	Index, Layout uint64
	KeepSealed    bool // GroupPlan.KeptSealed
}

// WorkTask is a stitch.Step and its piece.
type WorkTask struct {
	Group       int // an index in Groups
	ID          uint32
	First, Last int64 // 1 and 0 if the piece is all of its runs and loose points, which takes fewer bytes
	Runs        int
	AtHome      bool
	Work, Bytes int
	Loose       []byte `msg:",zerocopy"`
	Question    []byte `msg:",zerocopy"`
	Holes       manifest.Holes
	Stored      bool // it reads the runs' side files, at a home replica
}

var CopyMethod = rpc.NewMethod[CopyRequest, CopyReply]("query.Copy")

type CopyRequest struct {
	File     cluster.FileRef
	Series   []uint32
	MaxBytes int // for all the runs
}

// CopyReply has a slice file for each run, or nothing for a run that did not fit.
type CopyReply struct {
	Runs   [][]byte
	Needed int // the MaxBytes that all of them fit in
}

var HasMethod = rpc.NewMethod[HasRequest, HasReply]("query.Has")

// HasRequest had two more fields in 0.5.0, which any later ones must follow.
type HasRequest struct{ Files []cluster.FileID }

// HasReply lists those of which the node has a copy with no known damage.
type HasReply struct{ Files []cluster.FileID }

type ScoutRequest struct {
	Selectors []string
	Labeled   cluster.Cut // the gateway's, as the scout may not have seen the query's cut
	Choices   bool        // also say which selectors may match in each group
	Cut       cluster.Cut // that the query reads
}

// ChunkWork is how much of WorkTask.Work a core does in one turn: about half a millisecond.
const ChunkWork = 10_000

// WorkTime returns about how long a core takes over some WorkTask.Work.
func WorkTime(work int64) time.Duration {
	return time.Duration(work) * 500 * time.Microsecond / ChunkWork
}
