package state

import "github.com/shardline/shardline/internal/model/rule"

//go:generate go tool msgp -file watch_entries.go -o watch_entries_gen.go -io=false -tests=false -unexported
//msgp:vartuple Watch Evaluate HandOver Await

// They need cluster.Version7, and the last cluster.Version8.
const (
	kindWatch    byte = 80
	kindEvaluate byte = 81
	kindHandOver byte = 82
	kindAwait    byte = 83
)

// Watch sets the rules whose progress the group keeps. One whose ID has changed begins anew, but keeps its alerts.
type Watch struct {
	Version uint64 // of the registry's table; an earlier one does nothing
	Specs   []rule.Spec
	// Claims say where rules have stored statistics, or are about to. They need cluster.Version8.
	Claims []rule.Spec
	// OnlyClaims leaves the watches as they are.
	OnlyClaims bool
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
	ID      uint64 // of the rule, if not zero
}

// Await replaces the waits of all rules.
type Await struct {
	Version uint64 // as in a Watch
	Waits   []rule.Wait
}

type storedWatches struct {
	Version uint64
	Watches []rule.Watch
	Beat    int64
	Outages []rule.Span
	Untold  int64
	Claims  []rule.Spec
}

func (*Watch) kind() byte    { return kindWatch }
func (*Evaluate) kind() byte { return kindEvaluate }
func (*HandOver) kind() byte { return kindHandOver }
func (*Await) kind() byte    { return kindAwait }
