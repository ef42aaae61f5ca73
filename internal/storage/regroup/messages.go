package regroup

import (
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/storage/leaders"
	"github.com/shardline/shardline/internal/storage/state"
)

//go:generate go tool msgp -file messages.go -o messages_gen.go -io=false -tests=false
//msgp:vartuple Running TakeRequest TakeReply HaltRequest SettleReply RecallRequest Recalled ChangesRequest Changes Changed ChangedRun WeighRequest Weights Weight Sizes
//msgp:replace cluster.GroupID with:uint32

// Package home serves these. Any replica answers ReadsMethod, and only a leader the others.
var (
	TakeMethod    = rpc.NewMethod[TakeRequest, TakeReply]("home.Take")
	ChangesMethod = rpc.NewMethod[ChangesRequest, Changes]("home.Changes")
	HaltMethod    = rpc.NewMethod[HaltRequest, rpc.Empty]("home.Halt")
	SettleMethod  = rpc.NewMethod[leaders.Question, SettleReply]("home.Settle")
	RecallMethod  = rpc.NewMethod[RecallRequest, Recalled]("home.RecallPlacement")
	WeighMethod   = rpc.NewMethod[WeighRequest, Weights]("home.WeighDevices")
	SizesMethod   = rpc.NewMethod[leaders.Question, Sizes]("home.Sizes")
	ReadsMethod   = rpc.NewMethod[WeighRequest, Weights]("home.DeviceReads")
)

// runningMethod fails unless the node's Regrouper is at work on a round, and gets further while that halts devices.
var runningMethod = rpc.NewMethod[Running, rpc.Empty]("regroup.Running")

// Running names a round by its cluster.Cells.Runner.
type Running struct{ Runner uint64 }

// TakeRequest has a group copy the devices that a round gives it, and asks how far it has come.
type TakeRequest struct {
	Group  cluster.GroupID
	Round  state.Round
	Givers []cluster.GroupID
	Before []cluster.Homes // of each giver
	Try    uint32          // counts from one
	Halted bool            // the givers have, in this try
}

// TakeReply says whether the copies keep up with their originals, or if those are halted, whether a cut covers their state.Ready.
type TakeReply struct{ Done bool }

// HaltRequest is answered once a cut covers the entry.
type HaltRequest struct {
	Group cluster.GroupID
	Halt  state.Halt
}

// SettleReply comes once a cut covers the end of all rounds that have ended.
type SettleReply struct {
	Generation uint64 // the latest that the group has acted on
	Deleting   bool   // a count is making up for the last round, and should not be overtaken again
}

// RecallRequest asks for the placement that a group has last settled, once it has applied an index.
type RecallRequest struct {
	Group             cluster.GroupID
	Index, Generation uint64
}

// Recalled has nil unless that is later than the Generation.
type Recalled struct{ Later *cluster.Placement }

// ChangesRequest asks a giver for a page of what has happened to a taker's devices.
type ChangesRequest struct {
	Group, Taker  cluster.GroupID
	Round         uint64
	Before, After cluster.Homes // of the giver, and of the taker
	Since         uint64        // the Index of the last pass, or zero
	Index         uint64        // zero for the first page
	From          uint32        // the Next of the last page
	HaltedIn      uint32        // the try in which the giver should have halted, or zero
}

// Changes is a page of series at one covered index.
type Changes struct {
	Index   uint64
	Next    uint32           // zero in the last page
	Deletes []state.Progress // in the first page, and only if the group had halted as asked
	Files   []cluster.FileRef
	Series  []Changed
	// The first page has the erasures that the group has learned of since the last pass, and the retention.Times of its rules.
	Barred  []state.Barred
	Cutoffs []retention.Rule
	Spared  []retention.Spared // of its series; it needs cluster.Version7
	Lost    []retention.Lost   // of those, and in the first page of the others that leave; it needs cluster.Version8
}

// Changed is a series, with all the points that it may have gained.
type Changed struct {
	Aligned state.Aligned
	ID      uint32
	First   int64 // earlier points are not new
	Runs    []ChangedRun
	Hidden  manifest.Holes
	Head    manifest.Points
	Strings []string // the long ones of Head
}

// ChangedRun is a run in one of the page's files.
type ChangedRun struct {
	File         int
	First, Count int64
}

// WeighRequest asks for a group's devices, by their keys under a label.
type WeighRequest struct {
	Group cluster.GroupID
	Label string
}

// Weights are in the order of their keys.
type Weights struct {
	List            []Weight
	Devices         int
	UnfinishedBytes int64 // see leaders.Summary
}

// Weight is a placement.Chunk.
type Weight struct {
	First, Last         uint64
	Index, Reads, Bytes float64
}

// Sizes are the bytes of one copy of a group's files.
type Sizes struct {
	Home, Offloaded float64 // of its own devices' slices: on disks, and in a store
	Surplus         float64 // on disks: replaced files, and the points of devices that it has given away
}
