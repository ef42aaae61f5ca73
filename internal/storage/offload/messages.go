package offload

import (
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
)

//go:generate go tool msgp -file messages.go -o messages_gen.go -io=false -tests=false -unexported
//msgp:vartuple uploadRequest probeRequest progressRequest Progress filesRequest object judgeRequest judgeReply namedRequest Mark groupMark
//msgp:replace cluster.GroupID with:uint32

// Any node answers the first five, and a group's leader the others.
var (
	uploadMethod    = rpc.NewMethod[uploadRequest, rpc.Empty]("offload.Upload")
	probeMethod     = rpc.NewMethod[probeRequest, rpc.Empty]("offload.Probe")
	leftoversMethod = rpc.NewMethod[rpc.Empty, Progress]("offload.Leftovers")
	markedMethod    = rpc.NewMethod[Mark, Progress]("offload.MarkedLeftovers") // it needs Version8
	cacheMethod     = rpc.NewMethod[rpc.Empty, Progress]("offload.Cache")
	progressMethod  = rpc.NewMethod[progressRequest, Progress]("offload.Progress")
	unneededMethod  = rpc.NewMethod[filesRequest, Progress]("offload.Unneeded")
	namedMethod     = rpc.NewMethod[namedRequest, judgeReply]("offload.Named")
	judgeMethod     = rpc.NewMethod[judgeRequest, judgeReply]("offload.Judge")
)

type uploadRequest struct {
	File cluster.FileRef
	As   cluster.Object
}

// probeRequest asks whether a node may use a store. With a Trial, the node must find that there, and be able to write.
type probeRequest struct {
	Store cluster.OffloadStore
	Entry uint64 // unused
	Token uint64 // unused
	Trial string // a key
}

type progressRequest struct {
	Group   cluster.GroupID
	Version uint64 // of the topology that the answer must go by, at least
}

// Progress is how far offloading has come.
type Progress struct {
	Files, Bytes                       int64 // that are offloaded
	DueFiles, DueBytes                 int64 // that are to go to the store
	RecalledFiles, RecalledBytes       int64 // that are to come back
	Leftovers                          int64 // files that have yet to go from their former places
	CacheBytes, CacheHits, CacheMisses int64
	Stores                             []uint64
	Troubles                           []string
	Moved                              []groupMark // the groups that have nothing to move
}

// Mark lets a wait end though merges and late points keep making new slices. It has each group as that was first seen
// with nothing to move, and only the copies of that moment must then leave the nodes.
type Mark struct {
	Version uint64      // of the topology
	Groups  []groupMark // in order
}

// groupMark has the last job and the last window among a group's slices of offloaded windows.
type groupMark struct {
	Group  cluster.GroupID
	Job    uint64
	Window int64
}

type filesRequest struct {
	Group  cluster.GroupID
	Files  []cluster.FileID
	Within *groupMark // nil for all
}

// object is one that a listing has shown. Its Store is zero, as two stores may be one place.
type object struct {
	Upload   cluster.Object
	Checksum uint64
}

// namedRequest asks for the objects that a group names in a store.
type namedRequest struct {
	Group cluster.GroupID
	Store uint64
}

type judgeRequest struct {
	Group   cluster.GroupID
	Objects []object
}

type judgeReply struct {
	Needed []object
	Sizes  []int64 // of their slices, for a namedRequest
}
