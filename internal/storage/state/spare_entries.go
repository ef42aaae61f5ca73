package state

import "github.com/shardline/shardline/internal/model/retention"

//go:generate go tool msgp -file spare_entries.go -o spare_entries_gen.go -io=false -tests=false
//msgp:vartuple Spare Found Bestow

const (
	kindSpare  byte = 75
	kindBestow byte = 76
)

// Spare has the last expired points that the leader found at index Checked, and so lets their slices be purged.
// It needs cluster.Version7, like Bestow.
type Spare struct {
	Checked uint64
	Found   []Found
	// Spans says that they have their Lost, which needs a KeepLosses.
	Spans bool
}

// Found is a series' last point before a time.
type Found struct {
	Series uint32
	Before int64
	Value  retention.Value
	Lost   retention.Lost // the points since the purge time
}

// Bestow brings spared values from elsewhere: another group, a backup or another name. A series keeps its own as well, as far as
// retention.Values have room for both.
type Bestow struct {
	By      Writer
	Checked uint64 // as in Replace
	Awaited uint64 // as in Write; a Mirror also leaves the points that have expired since then
	Values  []retention.Spared
	// Mirror has each series take what the entry says, even if that is earlier or none. It then spares no point that has
	// expired, or will have by the time Clock if that is not zero.
	Mirror bool
	Clock  int64
	// Lost adds to the series' records of lost spans, or with Mirror replaces them. It needs a KeepLosses.
	Lost []retention.Lost
	// Recorded is as in Delete, for the points that a Mirror gives up.
	Recorded uint64
	// Within, if not nil, has a Mirror of no value give up only the points of that span. Before the KeepLosses it has no effect.
	Within *retention.Span
	// Reclaims has the Sent times of Lost taken out of the records, as a rule stores its own statistics there.
	// So are its Spans, where they are single statistics that a rule left out and that have since come from elsewhere.
	Reclaims bool
}

func (*Spare) kind() byte  { return kindSpare }
func (*Bestow) kind() byte { return kindBestow }
