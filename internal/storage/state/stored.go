package state

import (
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/registry"
	"github.com/shardline/shardline/internal/model/retention"
)

//go:generate go tool msgp -file stored.go -o stored_gen.go -io=false -tests=false -unexported
//msgp:vartuple LastingJob Lifetime Cutoff Era OwnCutoff Tombstone Buried storedTombstones Deletion Arrivals Tallied packedReceipt storedSeries storedFile idGap runTable Adoption DeleteID Restoring Origin Retyping Sparing
//msgp:vartuple storedShelved storedOther storedSpan storedManifest listedSlice
//msgp:replace cluster.GroupID with:uint32
//msgp:replace cluster.NodeID with:uint32

// Counters are the state's plain numbers.
type Counters struct {
	Applied, Term uint64
	Floor         uint64 // every index from here on can be read, and below it the pins
	LastChange    uint64 // the last entry that a later Tidy has anything to forget about
	LastAdded     uint64 // the last entry that put new points in files
	LastSeal      uint64 // the last Seal
	LastExpiry    uint64 // the last entry that moved a series' cut-off forward
	LastErasure   uint64 // the last entry that made times writable again
	LastBurial    uint64 // the last of those that took points out of the head
	LastForget    uint64 // the last Forget that removed a series
	Present       int64  // that of the last Begin
	LastDelete    uint64 // the last Delete that named a series
	ReceiptFloor  uint64 // the receipts up to this index went early, for lack of memory
	SealedThrough uint64 // every point written up to this index is in files
	SealedLast    int64  // no file has a later time
	HeadPoints    int64
	HeadBytes     int64 // without spare room
	LatePoints    int64 // head points that lie between sealed points of their series, past its first few
	Adoption      Adoption
	LostDeletes   uint64 // the latest Began of the deletes whose progress the group has forgotten
	LastSplit     uint64 // the last entry that gave devices away, or that the group was born at
	Modulus       int    // of its devices, since then: see cluster.Homes

	Round        uint64 `msg:",omitempty"` // that of the open Transit
	Halted       bool   `msg:",omitempty"` // by that
	RoundsEnded  uint64 `msg:",omitempty"` // that of the last Settle
	Generation   uint64 `msg:",omitempty"` // likewise
	InStep       uint64 `msg:",omitempty"` // the highest of any Settle
	GaveIn       uint64 `msg:",omitempty"` // the last generation that took devices from the group
	LastTransfer uint64 `msg:",omitempty"` // the last entry that halted devices, or settled their transfer

	LastBar    uint64 `msg:",omitempty"` // the last Bar; a state without one has the hash that earlier releases give it
	SharesBars bool   `msg:",omitempty"` // there has been a ShareBars

	NestedTables bool `msg:",omitempty"` // a Begin has allowed them
	// SharesBuried lets a snapshot leave out times: see Buried. A Write that is Coded sets it, so it needs cluster.Version7.
	SharesBuried bool `msg:",omitempty"`

	LastShelve   uint64 `msg:",omitempty"` // the last Shelve
	ShelvedAdded uint64 `msg:",omitempty"` // the highest Added of the slices that have been shelved
	ShelvedSeal  uint64 `msg:",omitempty"` // and their highest Sealed

	Copied  uint64 `msg:",omitempty"` // the index of the latest copy of the state
	Dropped uint64 `msg:",omitempty"` // the highest Until of the slices that have been forgotten since the first copy

	LastOffload uint64 `msg:",omitempty"` // the last entry that moved a slice to a store, or from one

	MirroredTurn uint64 `msg:",omitempty"` // puts the MirrorIDs of different backups in order
	LastReopen   uint64 `msg:",omitempty"` // the last Retain that noted that expired times may be open again
	ReopenedTo   int64  `msg:",omitempty"` // all such times are before this
	SparesSince  uint64 `msg:",omitempty"` // the first Retain that Spares
	LossesSince  uint64 `msg:",omitempty"` // the KeepLosses
	LastAwaited  uint64 `msg:",omitempty"` // the last entry after which a lost point's return would change a spared value
	AwaitedTo    int64  `msg:",omitempty"` // no such point is later
}

// Adoption is how far the latest restore has come.
type Adoption struct {
	Run   uint64
	Step  uint32 // the last that was adopted
	Whole uint32 // all steps up to this one were adopted, and lacked no file
}

// Lifetime says at which log indexes a file counts.
type Lifetime struct {
	From, Until uint64   // Until is zero while the file is live
	Added       uint64   // the last entry that put any of its points in files
	Sealed      uint64   // the Seal that added it, if one did
	Adopted     bool     // all its points came in files of a backup
	PieceOf     []uint64 // from the Compact that added it
}

// Cutoff is a series' earlier cut-off time, in snapshots before version 3. It is no longer used.
type Cutoff struct {
	Until    uint64
	KeepFrom int64
}

// Era is the retention rules that held before index Until.
type Era struct {
	Until    uint64
	Rules    []Rule
	Stricter []OwnCutoff // by series; an Expire leaves some, and so do statistics that hold a cut-off back
}

// OwnCutoff is a series' cut-off time, where that is not its rule's.
type OwnCutoff struct {
	Series   uint32
	KeepFrom int64
}

// Tombstone is a span of one series whose points were erased by the entry at Index.
type Tombstone struct {
	Index       uint64
	First, Last int64   // inclusive
	Unsealed    *Buried // what it took from the head, for as long as an earlier index needs that

	hiddenFile *file `msg:"-"` // one that it hides points of, if known, which saves looking for another
}

// Buried is points in time order, and the log index that wrote each. It never changes. In a snapshot, one with
// only values has the times and indexes of the one before.
type Buried struct {
	T     []int64
	V     []float64
	Index []uint64
}

type storedTombstones struct {
	Series uint32
	List   []Tombstone
}

// Deletion is how far a delete has come in one group.
type Deletion struct {
	ID             WriteID
	Digest         uint64
	Index          uint64 // of its last entry
	Next           string // the devices with lesser keys are done
	Done           bool   // all are
	Series, Points int64
	Began          uint64 // the cluster.Cut.Clock of its first try, or zero if that is unknown
}

// DeleteID is the claim to the ID of a delete.
type DeleteID struct {
	ID                WriteID
	Digest            uint64
	Began             uint64 // as in Deletion; zero if it began in the cluster that a backup was made of
	Start, End        int64  // its range
	Claimed, Finished uint64 // log indexes; Finished is zero until all groups are done
	Series, Points    int64  // of all groups
}

// Restoring is the latest run of one restore.
type Restoring struct {
	Key     uint64 // stands for the backup, and the points that are asked of it
	Attempt uint64 // is shared by the runs of one command
	Epoch   uint64 // the cluster.Cut.Clock at which the run began
	Open    bool
	Node    cluster.NodeID // that runs it
	Points  int64          // that the attempt has written, and that were new
	// Unspared says that its backup may be from a release that spared no value, and so let later points expire without a trace.
	Unspared bool
}

// Arrivals is the log index of each point that one seal took out of the head.
type Arrivals struct {
	Job, Sealed uint64
	Series      []uint32 // ascending; a series that is left out has the list of the one before it
	Ends        []uint32 // where each series' part of Data ends
	Data        []byte
	Tallies     []Tallied // by their first series; they stand in for the lists of those that they name
	Only        []string  // as in Seal
}

// Tallied is a device all of whose points in a seal were in rows.
type Tallied struct {
	Series []uint32 // by place
	Tally  []byte   // see head.Rows.AppendTally
}

// storedState begins a snapshot. Series storedSeries follow it.
type storedState struct {
	Counters      Counters
	Series        int
	Files         []storedFile
	Arrivals      []*Arrivals
	Jobs          []uint64
	Receipts      []*Receipt // only in version 1
	Packed        []*packedReceipt
	Rules         []Rule
	Pins          []uint64
	Eras          []Era
	Tombstones    []storedTombstones
	Deletions     []Deletion
	DeleteIDs     []DeleteID
	Restoring     []Restoring
	Gaps          []idGap // ascending
	Lasting       []LastingJob
	Splits        []cluster.Split
	Origin        *Origin
	Registry      [][]registry.Item `msg:",omitempty"` // by registry.Space
	Transfers     *storedTransfers  `msg:",omitempty"`
	SpentIDs      []uint64          `msg:",omitempty"` // ascending
	Retypings     []Retyping        `msg:",omitempty"`
	Strings       []string          `msg:",omitempty"`
	Twins         []storedTwin      `msg:",omitempty"`
	BuriedStrings []string          `msg:",omitempty"`
	Bars          []Barred          `msg:",omitempty"`
	Sparings      []Sparing         `msg:",omitempty"` // by series, and then by index
	Watches       *storedWatches    `msg:",omitempty"`
	Waits         *Waits            `msg:",omitempty"`
	Losses        *storedLosses     `msg:",omitempty"`

	Others  []storedOther   `msg:",omitempty"`
	Shelved []storedShelved `msg:",omitempty"`
	Spans   []storedSpan    `msg:",omitempty"`
}

// Sparing is a series' logged values, and the time before which its points may be purged, from the entry at Index on.
type Sparing struct {
	Series    uint32
	Index     uint64
	PurgeFrom int64
	Value     retention.Value // the last
	// These need a KeepLosses. See spared_kept_time.go.
	Ends    []int64
	Earlier []retention.Value
}

// Retyping says that a series had the series.Type From before the entry at Index.
type Retyping struct {
	Series uint32
	Index  uint64
	From   uint8
}

// Origin is what a replica of a child starts from. It never changes.
type Origin struct {
	Child       cluster.GroupID
	Term, Index uint64
	Voters      []cluster.NodeID
	State       []byte // a snapshot
}

// LastingJob is an open job whose Begin named the node that runs it.
type LastingJob struct {
	Job    uint64
	Runner uint32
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
	// These four are only in versions 1 and 2.
	Axis   int // counts the snapshot's axes from 1; 0 is none
	Ticks  int // the length of the axis, if this is its first series
	Values int
	Late   int

	Head []byte
	Type uint8  // a series.Type
	Rows []byte // of its device, if it is the last series there
}

type storedFile struct {
	Built    manifest.Built // with Runs only in versions 1 and 2
	Lifetime Lifetime
	Runs     runTable
}

// runTable is the runs of a file, a row for each series. A row has the run's first time, last time and count, each
// less the file's least, and the times in the coarsest unit that they all allow. It never changes.
// See nestedFlag for its other form.
type runTable struct {
	Series, Ends     []uint32 // for each stretch of consecutive IDs: its first, and the number of rows up to its last
	First, LeastLast int64
	LeastCount       uint32
	Unit             uint8
	Widths           [3]uint8
	Rows             []byte
}

// storedOther is a file that is no slice.
type storedOther struct {
	Ref         cluster.FileRef
	Window      int64
	From, Until uint64
}

// storedShelved is a slice whose runs are in a manifest.
type storedShelved struct {
	Ref      cluster.FileRef
	Window   int64
	Lifetime Lifetime
	Manifest cluster.FileID
	Vetted   uint64

	First, Last, LeastLast, Points           int64
	Longest, Series, FirstSeries, LastSeries uint32
}

// storedSpan is the times within which a device has shelved points.
type storedSpan struct {
	Series      uint32 // its first
	First, Last int64
}

// storedManifest follows the magic and the version in a manifest's file.
type storedManifest struct{ Slices []listedSlice }

// listedSlice names no group, as a child has its parent's files, and no place, as that changes.
type listedSlice struct {
	Job      uint64
	Seq      uint32
	Checksum uint64
	Size     int64
	Window   int64
	Runs     runTable
}

// storedTwin is an unsealed point whose string has the code of another.
type storedTwin struct {
	Series    uint32
	T         int64
	String    string
	Tombstone uint64
}
