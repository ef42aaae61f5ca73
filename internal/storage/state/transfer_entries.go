package state

import (
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/series"
)

//go:generate go tool msgp -file transfer_entries.go -o transfer_entries_gen.go -io=false -tests=false -unexported
//msgp:vartuple Round Expect Align Aligned Erasure Ready Halt Settle Transit FormerHomes Progress Visited storedTransfers
//msgp:replace cluster.GroupID with:uint32

// Round is a change of homes, as one group knows it.
type Round struct {
	Number        uint64
	Before, After cluster.Homes // of which only the group's own devices count
}

// Expect lets a group take hidden copies of the devices that a round gives it.
type Expect struct {
	Round Round
	Try   uint32
	// Copy is the index of the Expect that began the copies which go on. With zero they are erased, and begin anew.
	Copy uint64
}

// Align makes hidden copies like their originals, in all but their new points.
type Align struct {
	Copy   uint64
	Series []Aligned
	Era    bool // earlier snapshots keep their cut-offs
}

// Aligned is what a series loses, and if Whole its type and cut-off.
type Aligned struct {
	Name     series.Series
	Erased   []Erasure
	Whole    bool
	Type     uint8
	KeepFrom int64
	// Unspared are the times of logged values that go. They need cluster.Version8.
	Unspared []int64
}

// Erasure is a span of time, with both its ends.
type Erasure struct{ First, Last int64 }

// Ready says that the copies are whole, and their originals halted. They then change no more, but in a later try.
type Ready struct {
	Copy    uint64
	Try     uint32
	Deletes [][]Progress // of each group that gives devices
	// Cutoffs are those groups' rules, without selectors. The taker closes their expired times to new series.
	Cutoffs []retention.Rule
}

// Halt stops all changes to the devices that a round takes from a group. With Lift, it lets them go on until a later try.
type Halt struct {
	Round Round
	Try   uint32
	Lift  bool
}

// Settle ends the rounds up to Ended, whether they succeeded or not. The group erases the devices that are not at home in it.
type Settle struct {
	Ended uint64
	Homes cluster.Homes // of all groups, as an override may take them from here
	// InStep is zero, or an index after which the control group still had those Homes, and no round under way.
	InStep uint64
}

// FormerHomes says which generation the group had last settled, between two of its log indexes.
type FormerHomes struct {
	From, Until uint64
	Generation  uint64
	Gap         bool // the log may lack the group's part in later rounds
}

// Transit is a group's part in a round, between two of its log indexes.
type Transit struct {
	Round       Round
	From, Until uint64       // Until is zero until the Settle
	HaltTry     uint32       // that of the last Halt; zero unless the group gives
	Try         uint32       // that of the last Expect; zero unless it takes
	Ready       bool         // in that try
	Copy        uint64       // see Expect
	Deletes     [][]Progress // from the Ready, until the Settle
}

// Progress is how far a delete has come with a group's devices.
type Progress struct {
	ID            WriteID
	Digest, Began uint64
	Done          bool
	Visited       []Visited
}

// Visited says that a delete is done with the devices that were at home in a group, or with those of them before Next.
type Visited struct {
	Group cluster.GroupID
	Homes cluster.Homes
	Next  string // empty for all
}

type storedTransfers struct {
	Transits []Transit
	Deletes  []Progress // only ID and Visited
	Former   []FormerHomes
	Placed   *cluster.Placement
}

const (
	kindExpect byte = iota + 30
	kindAlign
	kindReady
	kindHalt
	kindSettle
)

func (*Expect) kind() byte { return kindExpect }
func (*Align) kind() byte  { return kindAlign }
func (*Ready) kind() byte  { return kindReady }
func (*Halt) kind() byte   { return kindHalt }
func (*Settle) kind() byte { return kindSettle }
