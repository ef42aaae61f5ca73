package repair

import (
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
)

//go:generate go tool msgp -file messages.go -o messages_gen.go -io=false -tests=false -unexported
//msgp:vartuple Group InventoryRequest Inventory Holders Weights censusRequest censusReply workingGroup ReleaseRequest Release room
//msgp:replace cluster.NodeID with:uint32
//msgp:replace cluster.GroupID with:uint32

// A group's leader answers InventoryMethod, HoldersMethod, WeighMethod and ReleaseMethod, and calls AuditMethod when a holder's files have changed.
var (
	InventoryMethod = rpc.NewMethod[InventoryRequest, Inventory]("repair.Inventory")
	HoldersMethod   = rpc.NewMethod[Group, Holders]("repair.Holders")
	WeighMethod     = rpc.NewMethod[Group, Weights]("repair.Weigh")
	AuditMethod     = rpc.NewMethod[Group, rpc.Empty]("repair.Audit")
	censusMethod    = rpc.NewMethod[censusRequest, censusReply]("repair.Census")
	ReleaseMethod   = rpc.NewMethod[ReleaseRequest, Release]("repair.Release")
	roomMethod      = rpc.NewMethod[rpc.Empty, room]("repair.Room") // it needs Version7
)

// room is how many bytes of files a node could hold.
type room struct{ Bytes int64 }

// Group names the group that a call is about.
type Group struct{ ID cluster.GroupID }

// InventoryRequest is the files of one group that a node has.
type InventoryRequest struct {
	Group          cluster.GroupID
	Node           cluster.NodeID
	Sound, Damaged []cluster.FileID
	Restoring      bool     // the node becomes ready by the answer, so that must not come from a deposed leader
	Checksums      []uint64 // of Sound
}

// Inventory is how those files differ from the manifest.
type Inventory struct {
	Missing, Surplus []cluster.FileRef
	Dead             []cluster.FileID
	Applied          uint64
	OldestJob        uint64           // of those that may count on a copy that the node has lost, or zero
	Heirs            []cluster.Split  // the group's children, which may need its earlier files
	Kept             bool             // files are left out of Dead or Offloaded for now
	Overridden       bool             // an override has restarted the group at some time
	Copies           []int            // that each of Missing has now, in rising order. Releases before 0.6.0 leave it empty
	Offloaded        []cluster.FileID // lie in a store, and need no copy
}

// Holders is the nodes that a group counts on.
type Holders struct {
	Nodes   []cluster.NodeID // that the manifest names, sorted
	Working bool             // a job is making files, and may count on any node

	// Releases before 0.5.0 leave these empty.
	Owed    []cluster.NodeID // see Leader.Owed
	Version uint64           // of the topology by which they are
	Alone   bool             // a job from when the cluster had one node is still making its single copies

	// As in Inventory. Releases before 0.6.0 leave them zero.
	Applied, OldestJob uint64
}

// Weights is the size of a group's files in each window.
type Weights struct {
	Windows, Bytes []int64
	Moving         bool // some are not yet where they belong
	// Apart has windows that must not share their holders, or a series would lie whole on those.
	Apart []int64
	// Confining has windows that must change their cell, as a long series lies whole on one of their holders.
	Confining []int64
	// Striped has, for each window, the bytes of each of its stripes. It may be empty.
	Striped []int64
}

type censusRequest struct {
	Node    cluster.NodeID
	Groups  []cluster.GroupID
	Version uint64 // of the node's topology
}

// censusReply leaves out the groups that did not answer.
type censusReply struct {
	Involved, Clear []cluster.GroupID
	Owing           []cluster.GroupID // those of either that may yet have to give the node or its domain a copy
	// Working are those of Involved that do not name the node, but whose jobs may.
	Working []workingGroup
}

type workingGroup struct {
	Group              cluster.GroupID
	Applied, OldestJob uint64
}

// ReleaseRequest asks whether a group can do without a node's disk.
type ReleaseRequest struct {
	Group cluster.GroupID
	Node  cluster.NodeID
	// Within is how long the removal has been asked for. Copies count only if they were read in that time.
	Within time.Duration
}

// Release is the answer.
type Release struct {
	Obstacle string // empty if it can
	Checked  bool   // the copies were read, which releases before 0.5.0 do not do
	Jobless  bool   // no open job counts on the node, which releases before 0.6.1 do not ask
}
