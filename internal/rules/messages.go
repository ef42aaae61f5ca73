package rules

import (
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/rule"
)

//go:generate go tool msgp -file messages.go -o messages_gen.go -io=false -tests=false -unexported
//msgp:vartuple progressRequest progressReply progress openAlert handOverRequest watchRequest unstoredRequest unstoredReply feeder
//msgp:replace cluster.GroupID with:uint32

type progressRequest struct {
	Group      cluster.GroupID
	AnyReplica bool // may answer, and not only the leader
	Alerts     bool // are wanted
}

type progressReply struct{ Rules []progress }

// progress is how a rule is doing in one group.
type progress struct {
	Name          string
	ID            uint64
	State, Reason string
	LagNanos      int64
	Open          int
	Alerts        []openAlert
	Until         int64 // up to when an alert has been evaluated, or zero before its first round
	LeftOut       int
}

type openAlert struct {
	Holding rule.Holding
	Fields  []string // that the rule reads on its device
}

type handOverRequest struct {
	Group   cluster.GroupID
	Rule    string
	Devices []rule.Given
	ID      uint64 // as in state.HandOver
	Adopt   bool   // it is an alert, and not yet Adopted
}

// The rest need cluster.Version8.

type watchRequest struct {
	Group  cluster.GroupID
	Claims []rule.Spec // if there are any, it logs only those
}

type unstoredRequest struct {
	Group   cluster.GroupID
	Groups  int    // that are asked
	Version uint64 // of the rules
	Rules   []feeder
}

// feeder is a rule whose statistics another reads.
type feeder struct {
	Name  string
	ID    uint64
	IsFed bool
}

// unstoredReply has the devices of the rules' sources.
type unstoredReply struct{ Waits []rule.Wait }
