package home

import (
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/storage/repair"
	"github.com/shardline/shardline/internal/storage/state"
)

//go:generate go tool msgp -file replace_messages.go -o replace_messages_gen.go -io=false -tests=false
//msgp:vartuple StageRequest StageReply ReplaceRequest ReplaceReply Step Steps

// All calls of one replacement have the same ID in their headers.
var (
	StageMethod   = rpc.NewMethod[StageRequest, StageReply]("home.Stage")
	ReplaceMethod = rpc.NewMethod[ReplaceRequest, ReplaceReply]("home.Replace")
)

// StepsMethod is a leader's question to a gateway, for the steps of its replacements in one group.
var StepsMethod = rpc.NewMethod[repair.Group, Steps]("write.Steps")

// StageRequest brings points of a replacement. Those of a series are later than in any earlier step.
type StageRequest struct {
	Header WriteHeader
	Step   int // from zero
	Part   []byte
}

// StageReply is what came of a step.
type StageReply struct {
	TooOld int   // points that had expired
	Built  *Step // if its job outlasts the leader
}

// Step is files that no entry has added yet.
type Step struct {
	Of       state.WriteID
	Number   int
	Job      uint64
	Files    []manifest.Built
	Integers []uint32
	Spared   []retention.Spared // as in state.Replace
	Lost     []retention.Lost   // likewise
}

// Steps answers StepsMethod.
type Steps struct{ Steps []Step }

// ReplaceRequest puts the points of so many steps in place of some spans.
type ReplaceRequest struct {
	Header WriteHeader
	Steps  int
	Spans  []state.Replaced
	Seen   uint64 // see state.Replace
	DryRun bool
	// Moves says that the points of the spans are kept elsewhere. A write on its way then undoes nothing, and would be lost if kept out.
	Moves bool
	// Once, if not zero, names the receipt, and is the same in each of a client's tries.
	Once state.WriteID
	// Repeat waives Seen in a group that has replaced nothing since, and so has had no earlier try.
	Repeat bool
	// Unchanged is that of state.Replace.
	Unchanged bool
}

// ReplaceReply is the outcome of a replacement in one group.
type ReplaceReply struct {
	Position cluster.Position
	Changed  bool // since Seen, so nothing was replaced
	// In a dry run, so many of the spans have so many points.
	Series, Points int64
	// Lost says that nothing was replaced or will be, as the steps are gone or devices have left the group.
	Lost bool
	// Spared is how many spared values a dry run has found in the spans.
	Spared int64
}
