package membership

import (
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
)

//go:generate go tool msgp -file messages.go -o messages_gen.go -io=false -tests=false -unexported
//msgp:vartuple hello welcome plan
//msgp:replace cluster.NodeID with:uint32

// encodedTopology is a cluster.Topology with the fields that this release does not know.
type encodedTopology []byte

// decode returns nil for an empty one.
func (e encodedTopology) decode() (*cluster.Topology, error) {
	if len(e) == 0 {
		return nil, nil
	}
	return cluster.DecodeTopology(e)
}

// hello introduces a process to a seed, or asks about a member.
type hello struct {
	Node      cluster.Node // with no ID if it has no cluster
	ClusterID uint64
	Version   uint64
	Roll      bool           // asks who is waiting
	Run       run            // the caller's, if it has its place
	About     cluster.NodeID // makes this a question, from which nothing is learned
	Site      uint64
	ToSeed    bool // the question is put to one of the caller's seeds
}

// welcome is a process's answer to hello.
type welcome struct {
	Name      string
	ClusterID uint64          // zero if it has no cluster
	Topology  encodedTopology // if it is newer than the caller's
	Moved     []cluster.Node  // replicas of the control group that are not where the topology says
	Waiting   []cluster.Node  // those that said hello lately, and have no cluster
	Process   uint64          // random
	ID        cluster.NodeID  // the member whose place it has
	Highest   run             // of the member that the caller is, or asks about
	Control   []run           // for a question: the control group's runs
	AtWork    bool            // likewise: it is in contact with that group
	Leader    uint64          // unused
	Listed    string          // unused
	Site      uint64
	Moving    bool // its directory has not run at its address, and waits to be let in
}

// plan is the first topology of a cluster that may come to exist.
type plan struct {
	Creator  string
	Topology encodedTopology
}

var (
	methodHello   = rpc.NewMethod[hello, welcome]("Hello")
	methodJoin    = rpc.NewMethod[cluster.Node, welcome]("Join")
	methodPrepare = rpc.NewMethod[plan, rpc.Empty]("Prepare")
)
