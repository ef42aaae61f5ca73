package rule

import "github.com/shardline/shardline/internal/model/selector"

//go:generate go tool msgp -file watch.go -o watch_gen.go -io=false -tests=false
//msgp:vartuple Span Mark Spec Holding Ended Given Step Report Advance

// Span is the times in [From, To).
type Span struct{ From, To int64 }

// Mark is a span of a device whose results may be out of date.
type Mark struct {
	Device string
	Span   Span
}

// Spec is what a home group must know of a rule.
type Spec struct {
	Name string
	// ID changes with anything that changes the rule's results.
	ID uint64
	// Reads picks the rule's series: those that meet all conditions of any list.
	Reads [][]selector.Condition
	// Every is the length of the windows of statistics, and zero for an alert.
	Every int64
	// Silence says that the alert is about a lack of points. Its history is not evaluated, as nobody knows the outages of that time.
	Silence bool
}

// Holding says that an alert's condition holds on a device, and has held since some time.
type Holding struct {
	Device string
	Since  int64
	Open   bool // that is long enough
	// Partial says that it may have begun earlier. Stale says that points have changed which Since rests on.
	Partial, Stale bool
}

// Ended is an alert that has closed, of which Alertmanager has yet to hear.
type Ended struct {
	Device string
	Span   Span
}

// Given is what a group had left to do on a device when that moved to another.
type Given struct {
	Device  string
	Names   []string // of the series that the rule reads
	Spans   []Span
	Holding Holding
}

// Step is a rule's part of a log entry. Its fields apply in order.
type Step struct {
	Name    string
	ID      uint64
	Sent    []Ended
	Report  *Report
	Advance *Advance
}

// Report is the outcome of a round.
type Report struct {
	Round uint64 // the index of the Advance that began it
	// Live says that all devices have been evaluated from LiveFrom up to the horizon.
	Live     bool
	LiveFrom int64
	// Done and Cleared leave the taken marks and the backlog. Added then joins the backlog.
	Done, Cleared, Added []Mark

	Holdings []Holding // that are new or have changed
	Released []string  // the devices that have none any more, or whose alerts have been handed over
	Ended    []Ended

	HandedOver int // how many of the first Given
}

// Advance begins a round, which is about the times before Horizon. Any before LiveFrom that are still due become marks.
type Advance struct{ LiveFrom, Horizon int64 }

// Watch is a rule's progress in one home group, as it is stored. Its lists are by device.
type Watch struct {
	Spec Spec
	// Round is the index of the last Advance, or zero. From Due up to Horizon, every device has yet to be evaluated.
	Round        uint64
	Due, Horizon int64
	// Results may be stored up to Reached, if that is later: the clocks have gone back, or devices have come from a group that was ahead.
	Reached int64
	// Fresh marks have come since the last Advance, which has Taken the earlier ones. The Backlog is history, and can wait.
	Fresh, Taken, Backlog []Mark
	Holdings              []Holding
	Ended                 []Ended
	Given                 []Given // oldest first
}
