package backup

import (
	"github.com/shardline/shardline/internal/backup/archive"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/storage/state"
)

//go:generate go tool msgp -file messages.go -o messages_gen.go -io=false -tests=false -unexported
//msgp:vartuple ticket describeRequest describeReply object uploadRequest tally stepRequest stepReply loadRequest loadReply
//msgp:vartuple reader readersReply
//msgp:replace archive.Upload with:uint64
//msgp:replace cluster.Version with:uint16
//msgp:replace cluster.NodeID with:uint32
//msgp:replace cluster.GroupID with:uint32

var (
	checkMethod    = rpc.NewMethod[ticket, rpc.Empty]("backup.Check")
	describeMethod = rpc.NewMethod[describeRequest, describeReply]("backup.Describe")
	uploadMethod   = rpc.NewMethod[uploadRequest, tally]("backup.Upload")
	prepareMethod  = rpc.NewMethod[stepRequest, rpc.Empty]("backup.Prepare")
	stepMethod     = rpc.NewMethod[stepRequest, stepReply]("backup.Step")
	loadMethod     = rpc.NewMethod[loadRequest, loadReply]("backup.Load")
	readersMethod  = rpc.NewMethod[rpc.Empty, readersReply]("backup.Readers")
)

// ticket lets a node join in an action.
type ticket struct {
	Store     backups.Location
	KnownKey  string // a key that the node must see in the store
	ClusterID uint64 // that the objects are from
	BusyRate  int64
}

// tally counts files that were moved.
type tally struct{ Files, Bytes int64 }

type describeRequest struct {
	Ticket  ticket
	Group   cluster.GroupID
	Index   uint64
	Recheck bool
	Upload  archive.Upload // for new objects

	Catalogued bool     // always set, for release 0.6.1
	Base       string   // the backup whose objects may be shared
	Others     []string // the backups that a recheck mends too
	Generation uint64   // of the snapshot
	Began      int64    // an archive.Catalogue.Time; zero from a node that would upload again all that is in doubt
	Taken      int64    // the archive.Backup's, in Unix nanoseconds; zero from release 0.6.1, which scrubs nothing

	Version cluster.Version // the cluster's, at the snapshot; zero from release 0.7.0
}

// object is a slice file in the store.
type object struct {
	Ref    cluster.FileRef
	Upload archive.Upload
}

type describeReply struct {
	Entry    archive.Group
	Uploaded tally
	Missing  []object // from the store
}

type uploadRequest struct {
	Ticket  ticket
	File    object
	Recheck bool
}

// stepRequest asks for a step of restoring or verifying one image. Step 0 only makes the plan.
type stepRequest struct {
	Ticket     ticket
	Leader     cluster.GroupID // whose leader does it
	Group      cluster.GroupID // in the backup, like the next three
	Groups     int
	SliceNanos int64
	Entry      archive.Group
	Step       uint32

	Verify      bool
	Run         uint64   // of a restore that may adopt files, or zero
	Selectors   []string // none is all
	First, Last int64
	By          state.Writer
	FirstGroups int                // as in the archive.Backup
	Placement   *cluster.Placement // likewise
}

type stepReply struct {
	Steps      uint32
	TotalBytes int64
	Done       tally
	Points     backups.Points
	Problems   []string
	Lacking    []cluster.FileID // the files of which some points have not come
	Unlisted   bool             // the image is damaged
}

type loadRequest struct {
	Ticket ticket
	Source object
	File   cluster.FileRef // its Holders are the nodes to pull from, or none for the store
}

type loadReply struct{ Damage string }

// reader is an action that a prune had better not overtake.
type reader struct {
	Store, Backup string // which it reads, if any
	Nonce         uint64
	Adding        bool // it makes a backup
}

type readersReply struct{ Readers []reader }
