package query

import (
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/net/rpc"
)

//go:generate go tool msgp -file messages.go -o messages_gen.go -io=false -tests=false -unexported
//msgp:tuple ticket wireSpec wireReduction replyHeader resolveRequest groupAsk groupPlan seriesPlan segment workRequest groupAt workTask
//msgp:tuple labelsRequest labelsReply
//msgp:replace cluster.GroupID with:uint32

const (
	resolveMethod = "query.Resolve" // resolveRequest; each result is a groupPlan
	workMethod    = "query.Work"    // workRequest; each result is a stitch.Worker's answer
	pingMethod    = "query.Ping"
)

var labelsMethod = rpc.NewMethod[labelsRequest, labelsReply]("query.Labels")

type labelsRequest struct {
	Group cluster.GroupID
	Index uint64
	Limit int
}

type labelsReply struct{ Hashes []uint32 }

// ticket is a query's place in a worker's queue.
type ticket struct {
	Client string
	Class  uint8
	Age    time.Duration
}

// wireSpec is a stitch.Spec.
type wireSpec struct {
	Method     string
	Start, End int64
	Points     int
	GapNanos   int64
	MaxGaps    int
}

type replyHeader struct {
	Backlog int64
	Took    time.Duration // from the request's arrival
	Waited  time.Duration // the part of that spent waiting for a core
	Sizes   []int         // of each result's data, or -1 for the next of Errors
	Errors  []cluster.Error
}

type resolveRequest struct {
	Ticket    ticket
	Spec      wireSpec // without a method, nothing is charged to the budget
	All       bool
	Selectors []string
	Groups    []groupAsk
	Travel    int // how many unsealed points each group may send along
	// If Names is positive, each group lists only the names of its first Names series after After.
	Names  int
	After  series.Series
	Reduce wireReduction // applied first
}

type wireReduction struct {
	DropName bool
	Keep     []string
	Others   uint8
}

type groupAsk struct {
	Group cluster.GroupID
	Index uint64
	Exact []series.Series
	Heads []headSpan // by ID
}

//msgp:tuple headSpan

// headSpan asks for a series' unsealed points, and says which of them the gateway has.
type headSpan struct {
	ID          uint32
	First, Last int64
}

// groupPlan says where the points of a group's chosen series lie.
type groupPlan struct {
	Layout uint64
	Bill   bill
	Files  []cluster.FileRef
	Series []seriesPlan // left out when the bill alone is over budget
}

//msgp:tuple bill

// bill is what some series are charged.
type bill struct {
	Series     int64
	RawPoints  int64 // at most
	Bytes      int64
	FixedBytes int64 // the part of Bytes that fewer points would not save
}

type seriesPlan struct {
	ID       uint32
	Series   series.Series
	Segments []segment
	Runs     []uint32 // of each segment in turn, as indexes in groupPlan.Files
	Loose    []byte   `msg:",zerocopy"` // likewise, as stitch.Points
	// Loose lacks so many of the last segment's first points, which the gateway has. They have this xxhash.
	Omitted    int
	OmittedSum uint64
}

// segment is the shortest kind of span that holds whole runs: overlapping runs with the unsealed points
// among them, or the unsealed points between two such. Segments are in time order and clipped to the range.
type segment struct {
	First, Last int64
	Count       int64
	Excess      int64 // how many of Count probably lie outside the range
	Runs        int32
	Loose       int32 // unsealed points that travel with the plan
	Exact       bool  // if not, the range cuts a run and Count is an upper bound
	AtHome      bool  // it has unsealed points that do not travel
}

type workRequest struct {
	Ticket ticket
	Spec   wireSpec
	Groups []groupAt
	Files  []cluster.FileRef
	Runs   []uint32 // of each task in turn, as indexes in Files
	Tasks  []workTask
}

type groupAt struct {
	Group         cluster.GroupID
	Index, Layout uint64
}

// workTask is a stitch.Step and its piece.
type workTask struct {
	Group       int // an index in Groups
	ID          uint32
	First, Last int64 // 1 and 0 if the piece is all of its runs and loose points, which takes fewer bytes
	Runs        int
	AtHome      bool
	Work, Bytes int
	Loose       []byte `msg:",zerocopy"`
	Question    []byte `msg:",zerocopy"`
}
