package state

import (
	"fmt"

	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
)

//go:generate go tool msgp -file entries.go -o entries_gen.go -io=false -tests=false
//msgp:vartuple Receipt Write Tidy
//msgp:vartuple WriteID Forget Begin Seal Bulk Compact Expire Retain Delete Move
//msgp:vartuple Adopt Numbered Claim Fence Writer Bar
//msgp:vartuple Audit Compare
//msgp:vartuple Split Wean
//msgp:vartuple Shelve Shelf Vet Vetted Copy
//msgp:replace cluster.GroupID with:uint32
//msgp:replace cluster.NodeID with:uint32
//msgp:ignore Entry

// Entry is a change to the state. In the log it is a kind byte and the entry's fields in MessagePack.
type Entry interface {
	msgp.MarshalSizer
	msgp.Unmarshaler
	kind() byte
	apply(s *State, rest []byte) *Result
}

// WriteID is drawn at random for each request, so that a part that is sent twice gets its first outcome.
type WriteID struct{ High, Low uint64 }

// Receipt is the outcome of a write. Points go by their ordinals in the part, in ascending order.
type Receipt struct {
	ID        WriteID
	Index     uint64
	Replays   int
	Conflicts []uint32
	TooOld    []uint32
	NoRoom    []uint32 // of new series that the group had no room for
	// Replayed is in no entry or checkpoint, so only a first copy's receipt has it: see State.Replayed.
	Replayed batch.Stretches `msg:"-"`
}

// Write adds points to the head. The encoded batch.Part follows it.
type Write struct {
	ID WriteID
	// The leader looked up the points in the files as of index Checked, and found these there.
	Checked   uint64
	Replays   []uint32
	Conflicts []uint32
	// MaxSeries is the count at which the group adds no more series. Zero is no limit. The leader chooses it
	// from the members' memory, and it is logged so that all replicas refuse the same points.
	MaxSeries int
	// Fair makes a device's own series count twice towards MaxSeries, so that it leaves as much room as it takes.
	Fair bool
	// NoRoom are points that the leader refused.
	NoRoom []uint32
	// Sent is one more than an index that was committed before the part was first sent. Zero is unknown.
	Sent uint64
	By   Writer
	// Awaited is one more than an index that was committed before the part's gateway gave up, if it has. Zero is unknown.
	Awaited uint64
	// Rows says that stretches follow in place of the part.
	Rows bool
	// Strings are the long ones of a part that has been shortened.
	Strings []string
	// Typed says that the leader has logged any Emptied that was due at Checked. The entry is then stale if another may
	// have become due.
	Typed bool
	// Coded says that rows may be coded. It needs cluster.Version7.
	Coded bool
	// Carries says that the points were stored elsewhere, so those that are too old have expired. It needs a KeepLosses.
	Carries bool
}

// Writer is the run of a restore that an entry's points come from. It is zero for a client's.
type Writer struct{ Key, Epoch uint64 }

// Begin opens a job, whose files are named by this entry's index. A Seal, Bulk or Compact closes it.
type Begin struct {
	Define []series.Series // series that the job needs IDs for
	// Present is a little past the leader's time. Points from then on are kept in files of their own, as they
	// come from a wrong clock and must not make the live ones late. Zero is unknown.
	Present int64
	// Seal says that the job is a seal, which lets the replicas get ready. It has no other effect.
	Seal bool
	// Runner, if not zero, is the node that works on the job, which then stays open when the leader changes.
	// It is the gateway of a replacement's step, from cluster.Version6 on. Release 0.3.0 set it for merges.
	Runner cluster.NodeID
	// NestedTables lets all files from here on have nested tables in the index.
	NestedTables bool
	// Only is that of the Seal which will end the job.
	Only []string
}

// Seal replaces the points that were in the head when the job began with files.
type Seal struct {
	Job   uint64
	Files []manifest.Built
	// Only, unless it is empty, is the devices whose points it takes, each once. It needs cluster.Version7.
	Only []string
	// Tables, unless it is empty, has the runs of each file: see State.Tabulate.
	Tables []LoggedTable
}

// Bulk adds files whose points were new as of index Checked.
type Bulk struct {
	Job     uint64
	Checked uint64
	Files   []manifest.Built
	Receipt Receipt
	Sent    uint64 // as in Write
	By      Writer
	Awaited uint64 // as in Write
	// Integers are the series whose points in Files were written as such, ascending.
	Integers []uint32
	Typed    bool // as in Write
	// Left stands for the points that were too old, if the Write Carries.
	Left *Bestow
}

// Compact replaces files with others that hold the same unexpired points.
type Compact struct {
	Job    uint64
	Inputs []cluster.FileID
	Files  []manifest.Built
	// PieceOf is written and read only by leaders of release 0.6.1 and before. The files keep it.
	PieceOf []uint64
	Tables  []LoggedTable // as in Seal
}

// Tidy forgets the states before Floor that are not pinned, and closes jobs that were given up.
type Tidy struct {
	Floor      uint64
	Abandoned  []uint64
	Pin, Unpin []uint64 // indexes
	Receipts   uint64   // those up to this index go, though the floor has not passed them
	Tick       Tick     // needs cluster.Version8
}

// Retain sets the retention rules. The first that matches a series decides. Expired points never return, but once
// a rule is relaxed their times can be written again.
type Retain struct {
	Rules []Rule
	// Noted has the group note if it may have opened such times.
	Noted bool
	// Spares has the group spare each series' last expired point from here on. The entry then takes those from the devices that
	// have no point left, but for the fields of Forever, which are sorted. These need cluster.Version7.
	Spares  bool
	Forever []string
	// Dead are devices that have no point left as of index Checked, although it took a file to tell.
	Dead    []string
	Checked uint64
}

// Expire is the Retain of releases up to 0.2.0, after which a series went on refusing all that had ever expired.
type Expire struct{ Rules []Rule }

// Delete erases a span of time from some series, which are all that it is about on the devices in [From, Next).
type Delete struct {
	ID          WriteID
	Digest      uint64 // of the request
	From, Next  string // keys of devices
	Done        bool   // no device from Next on has any of the points
	First, Last int64  // inclusive
	// As of index Checked the series had so many such points in files, and their devices had no ID above Newest.
	Checked uint64
	Series  []uint32
	Sealed  []int64
	Newest  uint32
	Began   uint64 // see Deletion
	Keep    int    // how many deletes the group then remembers the progress of; zero is 65,536
	// Barred enters the record of bars if the entry takes effect. Releases that skip it have read the Bar's former statement.
	Barred []Barred
	// Recorded, if not zero, is an index by which the points of the span that had expired are in the record of lost spans.
	Recorded uint64
}

// Bar makes the parts stale that are not known to be awaited after it. A Statement follows it.
type Bar struct{}

// Claim takes those of the IDs that are free, and marks those as finished that say so. The group then keeps the newest Keep.
type Claim struct {
	IDs  []DeleteID
	Keep int
	// Spend makes the IDs spent whose claims are dropped. Spent are more such IDs, from a backup.
	Spend bool
	Spent []uint64
}

// Fence opens or closes an epoch of a restore. See Restoring.
type Fence struct {
	Key, Attempt, Epoch uint64
	Open                bool
	Node                cluster.NodeID
	Unspared            bool // as in Restoring; it needs cluster.Version8
}

// Audit has each replica hash its state.
type Audit struct {
	frozen *frozen
}

// Compare brings the leader's hash from the Audit at Index.
type Compare struct{ Index, Hash uint64 }

// Split gives a child the devices that Modulus, which is twice the group's, does not leave in it.
type Split struct {
	Modulus int
	Voters  []cluster.NodeID // the child's
	Bare    bool             // it gets no devices

	child []byte // its first state
}

// Wean drops the first state of a child that runs.
type Wean struct{ Child cluster.GroupID }

// Move records new holders of files. They all have their copies already.
type Move struct{ Files []cluster.FileRef }

// Forget removes those of the series that are vacant.
type Forget struct {
	Series []uint32
	// Checked is an index at which the leader found them in no manifest.
	Checked uint64
}

// Shelve drops the runs of slices from memory, now that manifests have them.
type Shelve struct {
	Job     uint64
	Shelves []Shelf
}

// Shelf is a manifest that is durable on enough of its holders.
type Shelf struct {
	Ref    cluster.FileRef
	Window int64
	Slices []cluster.FileID
}

// Vet records that tombstones hide nothing of some shelved slices.
type Vet struct{ Slices []Vetted }

// Vetted is a slice of which no tombstone up to an index hides a point.
type Vetted struct {
	ID    cluster.FileID
	Index uint64
}

// Copy adds a file with the state as of Index, in place of the last.
type Copy struct {
	Job    uint64
	Ref    cluster.FileRef
	Window int64
	Index  uint64
}

// Adopt is one step of a restore. Step 0 defines series, and the later ones add files.
type Adopt struct {
	Run      uint64 // names the restore; later ones have higher numbers
	Step     uint32
	Series   []Numbered
	Job      uint64
	Files    []manifest.Built
	Lacking  bool // some files of the step were missing or damaged
	By       Writer
	Integers []uint32 // as in Bulk
}

// Numbered is a series with its ID.
type Numbered struct {
	ID     uint32
	Series series.Series
}

// The kinds are stored, and every replica must make the same of an entry, now and when it replays its log:
//
//   - What an entry does never changes. A new meaning takes a new kind, as Retain did.
//   - A field may be added at the end of an entry, if its zero value means what the entry did without it.
//   - An older build skips a field that it does not know, and stops at such a kind. So a leader may set a new
//     field, or log a new kind, only once the cluster's version says that all nodes know it.
const (
	kindWrite byte = iota + 1
	kindBegin
	kindSeal
	kindBulk
	kindCompact
	kindTidy
	kindExpire
	kindMove
	kindForget

	kindAdopt   byte = 11
	kindRetain  byte = 12
	kindDelete  byte = 13
	kindAudit   byte = 14
	kindCompare byte = 15

	kindClaim byte = 17
	kindFence byte = 18
	kindBar   byte = 19

	kindSplit byte = 25
	kindWean  byte = 26

	// 30 to 34 are those of transfers, and 50 is kindReplace.

	kindPut byte = 60

	kindShelve byte = 40
	kindVet    byte = 41
	kindCopy   byte = 42
)

func (*Write) kind() byte   { return kindWrite }
func (*Begin) kind() byte   { return kindBegin }
func (*Seal) kind() byte    { return kindSeal }
func (*Bulk) kind() byte    { return kindBulk }
func (*Compact) kind() byte { return kindCompact }
func (*Tidy) kind() byte    { return kindTidy }
func (*Expire) kind() byte  { return kindExpire }
func (*Retain) kind() byte  { return kindRetain }
func (*Delete) kind() byte  { return kindDelete }
func (*Adopt) kind() byte   { return kindAdopt }
func (*Claim) kind() byte   { return kindClaim }
func (*Fence) kind() byte   { return kindFence }
func (*Bar) kind() byte     { return kindBar }
func (*Audit) kind() byte   { return kindAudit }
func (*Compare) kind() byte { return kindCompare }
func (*Split) kind() byte   { return kindSplit }
func (*Wean) kind() byte    { return kindWean }
func (*Move) kind() byte    { return kindMove }
func (*Forget) kind() byte  { return kindForget }
func (*Shelve) kind() byte  { return kindShelve }
func (*Vet) kind() byte     { return kindVet }
func (*Copy) kind() byte    { return kindCopy }

// Encode returns the log entry for e. Only a Write and a Bar have a rest.
func Encode(e Entry, rest []byte) []byte {
	data := append(make([]byte, 0, 1+e.Msgsize()+len(rest)), e.kind())
	data, _ = e.MarshalMsg(data) // no field can fail to encode
	return buffers.Append(data, rest)
}

func decodeEntry(data []byte) (e Entry, rest []byte, err error) {
	switch data[0] {
	case kindWrite:
		e = new(Write)
	case kindBegin:
		e = new(Begin)
	case kindSeal:
		e = new(Seal)
	case kindBulk:
		e = new(Bulk)
	case kindCompact:
		e = new(Compact)
	case kindTidy:
		e = new(Tidy)
	case kindExpire:
		e = new(Expire)
	case kindRetain:
		e = new(Retain)
	case kindDelete:
		e = new(Delete)
	case kindAdopt:
		e = new(Adopt)
	case kindClaim:
		e = new(Claim)
	case kindRetract:
		e = new(Retract)
	case kindSpare:
		e = new(Spare)
	case kindKeepLosses:
		e = new(KeepLosses)
	case kindBestow:
		e = new(Bestow)
	case kindEmptied:
		e = new(Emptied)
	case kindMirrorIDs:
		e = new(MirrorIDs)
	case kindFence:
		e = new(Fence)
	case kindBar:
		e = new(Bar)
	case kindShareBars:
		e = new(ShareBars)
	case kindAgeBars:
		e = new(AgeBars)
	case kindAudit:
		e = new(Audit)
	case kindCompare:
		e = new(Compare)
	case kindPut:
		e = new(Put)
	case kindSplit:
		e = new(Split)
	case kindWean:
		e = new(Wean)
	case kindMove:
		e = new(Move)
	case kindForget:
		e = new(Forget)
	case kindExpect:
		e = new(Expect)
	case kindAlign:
		e = new(Align)
	case kindReady:
		e = new(Ready)
	case kindHalt:
		e = new(Halt)
	case kindSettle:
		e = new(Settle)
	case kindShelve:
		e = new(Shelve)
	case kindVet:
		e = new(Vet)
	case kindOffload:
		e = new(Offload)
	case kindReplace:
		e = new(Replace)
	case kindWatch:
		e = new(Watch)
	case kindHandOver:
		e = new(HandOver)
	case kindAwait:
		e = new(Await)
	case kindEvaluate:
		e = new(Evaluate)
	case kindCondemn:
		e = new(Condemn)
	case kindRenew:
		e = new(Renew)
	case kindCopy:
		e = new(Copy)
	default:
		return nil, nil, fmt.Errorf("kind %d is from a newer version", data[0])
	}
	rest, err = e.UnmarshalMsg(data[1:])
	return e, rest, err
}
