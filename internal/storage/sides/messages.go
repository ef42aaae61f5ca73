package sides

import (
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
)

//go:generate go tool msgp -file messages.go -o messages_gen.go -io=false -tests=false -unexported
//msgp:vartuple haveRequest haveReply fetchRequest fetchReply lackingRequest lackingReply
//msgp:replace cluster.GroupID with:uint32

var (
	lackingMethod = rpc.NewMethod[lackingRequest, lackingReply]("sides.Lacking")
	haveMethod    = rpc.NewMethod[haveRequest, haveReply]("sides.Have")
	buildMethod   = rpc.NewMethod[cluster.FileRef, rpc.Empty]("sides.Build")
	fetchMethod   = rpc.NewMethod[fetchRequest, fetchReply]("sides.Fetch")
)

type haveRequest struct{ Slices []cluster.FileRef }

// haveReply has the indexes of the slices whose side files the node has.
type haveReply struct {
	Indexes []int
	Trimmed []int // those that it must first be asked to build, from the levels that it has
}

type fetchRequest struct {
	Slice   cluster.FileRef
	Offset  int64
	Almanac string // its name, in place of Slice
}

type fetchReply struct {
	Size int64 // of the whole file; zero for an almanac that the node lacks
	Data []byte
}

type lackingRequest struct{ Group cluster.GroupID }

type lackingReply struct{ Files int }
