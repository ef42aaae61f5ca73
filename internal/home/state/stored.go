package state

import "github.com/shardline/shardline/internal/holder"

//go:generate go tool msgp -file stored.go -o stored_gen.go -io=false -tests=false -unexported
//msgp:tuple Lifetime Cutoff Arrivals storedSeries storedFile

// Counters are the state's plain numbers.
type Counters struct {
	Applied, Term uint64
	Floor         uint64 // the oldest index that can be read
	LastChange    uint64 // the last entry that a later Tidy has anything to forget about
	LastAdded     uint64 // the last entry that put new points in files
	LastSeal      uint64 // the last Seal
	LastExpiry    uint64 // the last Expire that cut a series
	SealedThrough uint64 // every point written up to this index is in files
	SealedLast    int64  // no file has a later time
	HeadPoints    int64
	LatePoints    int64 // head points that lie between sealed points of their series
}

// Lifetime says at which log indexes a file counts.
type Lifetime struct {
	From, Until uint64 // Until is zero while the file is live
	Added       uint64 // the last entry that put any of its points in files
	Sealed      uint64 // the Seal that added it, if one did
}

// Cutoff is where a series' unexpired points began before index Until.
type Cutoff struct {
	Until    uint64
	KeepFrom int64
}

// Arrivals is the log index of each point that one seal took out of the head.
type Arrivals struct {
	Job, Sealed uint64
	Series      []uint32 // ascending
	Ends        []uint32 // where each series' part of Data ends
	Data        []byte
}

// storedState begins a snapshot. Series storedSeries follow it, each followed by its head points.
type storedState struct {
	Counters Counters
	Series   int
	Files    []storedFile
	Arrivals []*Arrivals
	Jobs     []uint64
	Receipts []*Receipt
	Rules    []Rule
}

type storedSeries struct {
	Name     string
	Device   string // empty if the series before has the same one
	Same     bool
	KeepFrom int64
	Cutoffs  []Cutoff
	Points   int
}

type storedFile struct {
	Built    holder.Built
	Lifetime Lifetime
}
