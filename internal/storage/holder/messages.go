package holder

import (
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
)

//go:generate go tool msgp -file messages.go -o messages_gen.go -io=false -tests=false -unexported
//msgp:vartuple RunInfo
//msgp:tuple Built Probe Hit Points MergeSeries Merge chunkRequest pullRequest
//msgp:tuple findRequest findReply Grid TimeSet pointsReply mergeReply
//msgp:replace cluster.NodeID with:uint32
//msgp:replace cluster.GroupID with:uint32

// chunkMethod takes a chunkRequest and returns the bare bytes.
const chunkMethod = "holder.Chunk"

var (
	pullMethod    = rpc.NewMethod[pullRequest, rpc.Empty]("holder.Pull")
	confirmMethod = rpc.NewMethod[cluster.FileID, rpc.Empty]("holder.Confirm")
	findMethod    = rpc.NewMethod[findRequest, findReply]("holder.Find")
	pointsMethod  = rpc.NewMethod[findRequest, pointsReply]("holder.Points")
	timesMethod   = rpc.NewMethod[findRequest, TimeSet]("holder.Times")
	mergeMethod   = rpc.NewMethod[Merge, mergeReply]("holder.Merge")
)

// RunInfo describes the points of a series in one file. Series that report together share one.
type RunInfo struct {
	Series      uint32
	Count       uint32
	First, Last int64
	More        uint32 // how many of the following series have such a run too
}

// EachSeries yields the series that have this run.
func (r *RunInfo) EachSeries(yield func(uint32) bool) {
	for i := uint32(0); i <= r.More && yield(r.Series+i); {
		i++
	}
}

// Built is a file that is durable on enough of its holders. It is stored in the home groups' logs.
type Built struct {
	Ref    cluster.FileRef
	Window int64
	Runs   []RunInfo // by Series
}

// Probe names one run, and for Find the ascending times to look up in it.
type Probe struct {
	File   int // an index into the files that go with the probes
	Series uint32
	Times  []int64
}

// Hit is a time of a Probe that has a stored point.
type Hit struct {
	Probe, Time int
	Value       float64
}

// Points is a whole run.
type Points struct {
	T []int64
	V []float64
}

// Grid is evenly spaced times, from First to Last.
type Grid struct {
	First, Last int64
	Step        uint64 // never zero
}

// TimeSet is the times at which any series of a file has a point. With no grids it is unknown.
type TimeSet struct{ Grids []Grid }

// MergeSeries is one series of a Merge.
type MergeSeries struct {
	Series   uint32
	KeepFrom int64 // earlier points are dropped
	Files    []int // indexes into Merge.Inputs
}

// Merge asks for files of one window to be rewritten with one run for each series.
type Merge struct {
	Group     cluster.GroupID
	Job       uint64
	Window    int64
	Holders   []cluster.NodeID
	Copies    int
	MaxPoints int
	Inputs    []cluster.FileRef
	Series    []MergeSeries // by Series
}

type chunkRequest struct {
	ID            cluster.FileID
	Offset, Bytes int64
}

type pullRequest struct {
	File  cluster.FileRef // its Holders are the nodes to pull from
	Paced bool
}

type findRequest struct {
	Files  []cluster.FileRef
	Probes []Probe
}

type findReply struct{ Hits []Hit }

type pointsReply struct{ Runs []Points }

type mergeReply struct{ Files []Built }
