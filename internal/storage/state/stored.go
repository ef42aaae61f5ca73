package state

import "github.com/shardline/shardline/internal/format/manifest"

//go:generate go tool msgp -file stored.go -o stored_gen.go -io=false -tests=false -unexported
//msgp:vartuple Lifetime Cutoff Arrivals packedReceipt storedSeries storedFile idGap

// Counters are the state's plain numbers.
type Counters struct {
	Applied, Term uint64
	Floor         uint64 // every index from here on can be read, and below it the pins
	LastChange    uint64 // the last entry that a later Tidy has anything to forget about
	LastAdded     uint64 // the last entry that put new points in files
	LastSeal      uint64 // the last Seal
	LastExpiry    uint64 // the last Expire that cut a series
	LastForget    uint64 // the last Forget that removed a series
	Present       int64  // that of the last Begin
	SealedThrough uint64 // every point written up to this index is in files
	SealedLast    int64  // no file has a later time
	HeadPoints    int64
	HeadBytes     int64 // without spare room; replicas may differ, as they may share different axes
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
	Series      []uint32 // ascending; a series that is left out has the list of the one before it
	Ends        []uint32 // where each series' part of Data ends
	Data        []byte
}

// storedState begins a snapshot. Series storedSeries follow it, each followed by its head's columns.
type storedState struct {
	Counters Counters
	Series   int
	Files    []storedFile
	Arrivals []*Arrivals
	Jobs     []uint64
	Receipts []*Receipt // only in version 1
	Packed   []*packedReceipt
	Rules    []Rule
	Pins     []uint64
	Gaps     []idGap // ascending
}

// idGap is a stretch of IDs whose series have been removed.
type idGap struct{ First, Count uint32 }

// packedReceipt is a Receipt whose lists of ordinals take little room.
type packedReceipt struct {
	ID      WriteID
	Index   uint64
	Replays int
	Lists   []byte
}

type storedSeries struct {
	Name       string
	Device     string // empty if SameDevice
	SameDevice bool   // as the series before
	KeepFrom   int64
	Cutoffs    []Cutoff
	Axis       int // counts the snapshot's axes from 1; 0 is none
	Ticks      int // the length of the axis, if this is its first series
	Values     int
	Late       int
}

type storedFile struct {
	Built    manifest.Built
	Lifetime Lifetime
}
