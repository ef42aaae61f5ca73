package backup

import (
	"github.com/shardline/shardline/internal/backup/archive"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/storage/state"
)

//go:generate go tool msgp -file standby_messages.go -o standby_messages_gen.go -io=false -tests=false -unexported
//msgp:vartuple side share matchRequest outlineRequest outlineReply retractRequest
//msgp:replace cluster.GroupID with:uint32

var (
	matchMethod   = rpc.NewMethod[matchRequest, loadReply]("backup.Match")
	outlineMethod = rpc.NewMethod[outlineRequest, outlineReply]("backup.Outline")
	retractMethod = rpc.NewMethod[retractRequest, rpc.Empty]("backup.Retract")
)

// side is one of two states that are compared: an edition, or if that has no backup a snapshot of this cluster.
type side struct {
	Edition    cluster.Edition
	Cut        cluster.Cut
	Generation uint64
}

// share is the devices that one group has, in a cluster with those homes.
type share struct {
	Homes cluster.Homes
	Group cluster.GroupID
}

// matchRequest has a node give a share of the devices the points that Want has. Have.Cut is from after By's epoch opened.
type matchRequest struct {
	Ticket     ticket
	Share      share
	Have, Want side
	By         state.Writer
}

// outlineRequest asks a group of this cluster for an image of some of its series, from an ID on.
type outlineRequest struct {
	Group             cluster.GroupID
	Index, Generation uint64
	Share             share
	From              uint32
}

type outlineReply struct {
	Image archive.Image
	Next  uint32 // zero after the last
}

type retractRequest struct {
	Group      cluster.GroupID
	Modulus    int
	Generation uint64
	Entry      state.Retract
}
