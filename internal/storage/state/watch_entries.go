package state

import "github.com/shardline/shardline/internal/model/rule"

//go:generate go tool msgp -file watch_entries.go -o watch_entries_gen.go -io=false -tests=false -unexported
//msgp:vartuple Watch Evaluate HandOver Recheck trace lag erasedSpans

// They need cluster.Version7.
const (
	kindWatch    byte = 80
	kindEvaluate byte = 81
	kindHandOver byte = 82
	kindRecheck  byte = 83
)

// Watch sets the rules whose progress the group keeps. One whose ID has changed begins anew, but keeps its alerts.
type Watch struct {
	Version uint64 // of the registry's table; an earlier one does nothing
	Specs   []rule.Spec
}

// Evaluate ends and begins rounds of those rules.
type Evaluate struct {
	Now    int64     // by the group's clocks
	Outage rule.Span // in which it may have refused writes
	Steps  []rule.Step
}

// HandOver brings what other groups had left to do for a rule, on devices that were this one's at index Checked.
type HandOver struct {
	Checked uint64
	Name    string
	Devices []rule.Given
}

// Recheck brings the erasures that a backup's rules may not have followed. A standby's Epoch ends those of its earlier ones.
type Recheck struct {
	Epoch   uint64
	Devices []rule.Given
}

// trace says that a series may have lost points to expiry, up to and with the time T.
type trace struct {
	Series uint32
	T      int64
	Until  uint64 // the index that dropped it, or zero
}

// lag says that before the index Until, some statistics were still to be stored from the time From on.
type lag struct {
	Until uint64
	From  int64
}

// erasedSpans is where a device has lost points to deletes and replacements.
type erasedSpans struct {
	Of    rule.Given
	Until uint64 // an index by which all rules had followed them, or zero
}

type storedWatches struct {
	Version uint64
	Watches []rule.Watch
	Beat    int64
	Outages []rule.Span
	Untold  int64

	Traces   []trace       `msg:",omitempty"`
	Lags     []lag         `msg:",omitempty"`
	Erased   []erasedSpans `msg:",omitempty"`
	ErasedIn uint64        `msg:",omitempty"`
}

func (*Watch) kind() byte    { return kindWatch }
func (*Evaluate) kind() byte { return kindEvaluate }
func (*HandOver) kind() byte { return kindHandOver }
func (*Recheck) kind() byte  { return kindRecheck }
