package state

import (
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
)

//go:generate go tool msgp -file bar_entries.go -o bar_entries_gen.go -io=false -tests=false -unexported
//msgp:vartuple Barred Extent names keyedSpan Onset Moment Dating ShareBars AgeBars statement formerStatement
//msgp:replace cluster.NodeID with:uint32

// Barred is the points that some erasures name, and when those began.
type Barred struct {
	Extent Extent
	Onsets []Onset // none stands for another: see covers
}

// Extent is the points that a delete or a replacement names.
type Extent struct {
	First, Last int64  // inclusive; none lies outside
	Names       []byte // names, as one block of S2. Without them it is vague, and has all series
}

// names are the series of an Extent. Keys are those of seriesKey.
type names struct {
	Selectors []string    // an empty one matches all
	Fields    []uint64    // ascending; each stands for its text too
	Spans     []keyedSpan // by key
}

type keyedSpan struct {
	Key         uint64
	First, Last int64
}

// Onset is the start of an erasure by one clock. An erasure has one for each node that keeps its time.
type Onset struct {
	Moment   Moment
	Index    uint64 // of the last entry that told this group of it
	AgeNanos int64  // the log says that it is at least so old
	// It has reached the devices with keys in [From, Until). An empty Until is past all.
	Until, From string
	// Among, if not nil, narrows those to the devices that its group had. It is set once devices move.
	Among *Visited
	// Except are the devices that it passes over, since an earlier call had done them before a move.
	Except []Visited

	by time.Duration `msg:"-"` // it had begun by this time of the State's Clock; replicas differ in it
}

// Moment is a reading of a clock that counts the time which passes on one node. Readings of two clocks do not compare.
// A bar that has none gets one with no Node, its group's number plus one, and its index.
type Moment struct {
	Node  cluster.NodeID
	Clock uint64
	Nanos int64
}

// Dating says that the erasure which began at a moment is at least so old.
type Dating struct {
	Moment   Moment
	AgeNanos int64
}

// ShareBars makes the leader's record of bars, as of index Checked, that of all replicas, and a part of their checkpoints.
type ShareBars struct {
	Checked uint64
	Barred  []Barred
}

// AgeBars raises the ages in a shared record.
type AgeBars struct{ Ages []Dating }

// statement ends a Bar's entry. A formerStatement comes before it, or else a nil.
type statement struct{ Barred []Barred }

// formerStatement is all that release 0.6.0 states in a bar, or reads there: a leaders.DeleteRequest, which begins so.
type formerStatement struct {
	Group       uint32
	Index       uint64
	ID          WriteID
	Digest      uint64
	Selectors   []string
	Exact       []series.Series
	Unused1     string
	Unused2     []string
	First, Last int64
}

const (
	kindShareBars byte = 65
	kindAgeBars   byte = 66
)

func (*ShareBars) kind() byte { return kindShareBars }
func (*AgeBars) kind() byte   { return kindAgeBars }
