package holder

import (
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/storage/space"
)

//go:generate go tool msgp -file messages.go -o messages_gen.go -io=false -tests=false -unexported
//msgp:vartuple chunkRequest pullRequest
//msgp:vartuple findRequest findReply pointsReply ranksReply mergeReply
//msgp:replace space.Use with:uint8
//msgp:replace cluster.NodeID with:uint32
//msgp:replace cluster.GroupID with:uint32

// chunkMethod takes a chunkRequest and returns the bare bytes.
const chunkMethod = "holder.Chunk"

var (
	pullMethod    = rpc.NewMethod[pullRequest, rpc.Empty]("holder.Pull")
	confirmMethod = rpc.NewMethod[cluster.FileID, rpc.Empty]("holder.Confirm")
	findMethod    = rpc.NewMethod[findRequest, findReply]("holder.Find")
	pointsMethod  = rpc.NewMethod[findRequest, pointsReply]("holder.Points")
	ranksMethod   = rpc.NewMethod[findRequest, ranksReply]("holder.Ranks")
	timesMethod   = rpc.NewMethod[findRequest, manifest.TimeSet]("holder.Times")
	mergeMethod   = rpc.NewMethod[manifest.Merge, mergeReply]("holder.Merge")
)

type chunkRequest struct {
	ID            cluster.FileID
	Offset, Bytes int64
}

type pullRequest struct {
	File cluster.FileRef // its Holders are the nodes to pull from
	Use  space.Use
}

type findRequest struct {
	Files  []cluster.FileRef
	Probes []manifest.Probe
}

type findReply struct{ Hits []manifest.Hit }

type pointsReply struct{ Runs []manifest.Points }

type ranksReply struct{ Ranks [][]int }

type mergeReply struct{ Files []manifest.Built }
