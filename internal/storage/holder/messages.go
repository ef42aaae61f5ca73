package holder

import (
	"time"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/storage/space"
)

//go:generate go tool msgp -file messages.go -o messages_gen.go -io=false -tests=false -unexported
//msgp:vartuple chunkRequest pullRequest Question checkRequest checkReply
//msgp:vartuple findRequest findReply pointsReply ranksReply timesAtReply mergeReply stringsReply
//msgp:replace space.Use with:uint8
//msgp:replace cluster.NodeID with:uint32
//msgp:replace cluster.GroupID with:uint32

// chunkMethod takes a chunkRequest and returns the bare bytes.
const chunkMethod = "holder.Chunk"

var (
	pullMethod    = rpc.NewMethod[pullRequest, rpc.Empty]("holder.Pull")
	checkMethod   = rpc.NewMethod[checkRequest, checkReply]("holder.Check")
	findMethod    = rpc.NewMethod[findRequest, findReply]("holder.Find")
	pointsMethod  = rpc.NewMethod[findRequest, pointsReply]("holder.Points")
	ranksMethod   = rpc.NewMethod[findRequest, ranksReply]("holder.Ranks")
	timesAtMethod = rpc.NewMethod[findRequest, timesAtReply]("holder.TimesAt")
	timesMethod   = rpc.NewMethod[findRequest, manifest.TimeSet]("holder.Times")
	stringsMethod = rpc.NewMethod[findRequest, stringsReply]("holder.Strings")
	mergeMethod   = rpc.NewMethod[manifest.Merge, mergeReply]("holder.Merge")
)

type chunkRequest struct {
	ID            cluster.FileID
	Offset, Bytes int64
}

type pullRequest struct {
	File   cluster.FileRef // its Holders are the nodes to pull from
	Use    space.Use
	Copies int // that the file has now; those with the fewest are pulled first
}

// Question asks for a sound copy of a file.
type Question struct {
	File  cluster.FileRef
	Since time.Duration // a check that began earlier does not count
}

type checkRequest struct {
	Questions []Question // on a clock that reads zero when they are sent
}

type checkReply struct{ Sound, Damaged, Unread []cluster.FileID }

type findRequest struct {
	Files  []cluster.FileRef
	Probes []manifest.Probe
	Wanted *manifest.Wanted // for stringsMethod
}

type findReply struct{ Hits []manifest.Hit }

type pointsReply struct{ Runs []manifest.Points }

type ranksReply struct{ Ranks [][]int }

type timesAtReply struct{ Times [][]int64 }

type mergeReply struct{ Files []manifest.Built }

type stringsReply struct {
	Strings []string
	// These stand for manifest.ErrNoRoom and ErrSlowPattern, which any other holder would give too.
	NoRoom, Slow bool
}
