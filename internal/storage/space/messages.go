package space

import (
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
)

//go:generate go tool msgp -file messages.go -o messages_gen.go -io=false -tests=false
//msgp:vartuple Report
//msgp:replace cluster.NodeID with:uint32
//msgp:replace Level with:uint8

var reportMethod = rpc.NewMethod[Report, rpc.Empty]("space.Report")

// AskMethod returns a node's Report.
var AskMethod = rpc.NewMethod[rpc.Empty, Report]("space.Ask")

// Report is what a node says of its disk.
type Report struct {
	Node        cluster.NodeID
	Level       Level
	Free, Spare int64
	Reserve     int64 // zero from release 0.7.0
}
