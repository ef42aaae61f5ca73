package wire

import (
	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
)

//go:generate go tool msgp -file scan.go -o scan_gen.go -io=false -tests=false -unexported

//msgp:vartuple ScanAsk ScanRequest ScanProgram ScanTest scanInput ScanSource ScanTask ScanFeed ScanCarry Scanned

// ScanMethod takes a ScanRequest, and has a Scanned for each task.
const ScanMethod = "query.Scan"

// ScanAsk marks a ResolveRequest whose plans are for a scan.
type ScanAsk struct {
	OnlyLast bool            // see home.Selection
	Shared   []series.Series // their unsealed points are to travel, since other groups' nodes need them
	Enders   bool            // see home.Selection; it needs cluster.Version7
}

// ScanOp is what a scan makes of each task's points.
type ScanOp uint8

// The comments say which members of a Scanned each fills in.
const (
	ScanLast   ScanOp = iota // Carried: the last point of the task's one source
	ScanEnds                 // Carried: the first and the last point. Also the trace
	ScanChart                // Data: a stitch.Streamer's answer
	ScanFold                 // Sheets, Ends and the trace
	ScanStates               // First, Last and V, and the trace
	ScanPage                 // Data: about Count points, in the compact encoding. More, Next and Carried
)

// ScanRequest has a worker stream through some spans of series that it works out.
type ScanRequest struct {
	Ticket    Ticket
	Op        ScanOp
	Spec      Spec
	Fold      FoldSpec
	MinLength int64
	Allowance int64 // the most bytes of all its sheets or states
	Programs  []ScanProgram
	Groups    []GroupAt
	Files     []cluster.FileRef
	Sources   []ScanSource
	Tasks     []ScanTask
}

// ScanProgram is a derive.Program.
type ScanProgram struct {
	Inputs               []scanInput
	Expr, Where, Beside  []foldTerm
	Holds                bool
	Hold                 int64
	Tests                []ScanTest
	Pointwise, CutsRises bool // they need cluster.Version8
}

// ScanTest makes an input of text 1 where it has one of some codes, or a short string that matches a pattern, and otherwise 0.
type ScanTest struct {
	Input   int
	Codes   []float64 // sorted
	Pattern *string
}

type scanInput struct {
	Hold     int64
	Optional bool
	AtPoints bool // it needs cluster.Version8
}

// ScanSource is a Segment of a stored series.
type ScanSource struct {
	Group       int // an index in Groups
	ID          uint32
	First, Last int64
	Runs        []uint32 // as indexes in Files
	Holes       manifest.Holes
	Loose       []byte `msg:",zerocopy"`
	AtHome      bool
}

// ScanTask is a span of one series.
type ScanTask struct {
	Program     int // an index in Programs
	First, Last int64
	Feeds       []ScanFeed // of each input, and then of the series that end their values
	Work        int64
	Question    []byte `msg:",zerocopy"`
	Count       int64  // with LastPoint, that of a stitch.Flowing
	LastPoint   int64
	Lone        bool       // see fold.Folder.Begin
	Unused      []msgp.Raw // keeps a place that release 0.6.1 reads
}

// ScanFeed is the points that an input has for a span, or that end its values there.
type ScanFeed struct {
	Carry   ScanCarry
	Sources []uint32 // in time order, as indexes in Sources
	// A feed that is no input's has these, as in a derive.Ended. It needs cluster.Version7.
	Ends        int // that input
	AtSameTime  bool
	Spared      ScanCarry   // the first point of a derive.Spared; it needs cluster.Version7
	LaterSpared []ScanCarry // its others; they need cluster.Version8
}

// ScanCarry is a derive.Carry.
type ScanCarry struct {
	T   int64
	V   float64
	Has bool
}

// Scanned is the result of a ScanTask.
type Scanned struct {
	Data        []byte `msg:",zerocopy"`
	Carried     []ScanCarry
	More        bool
	Next        int64
	Sheets      []Sheet
	Ends        []StretchEnds
	First, Last []int64
	V           []float64

	// These are a derive.Trace.
	Breaks bool
	At     int64
	Tail   ScanCarry
}
