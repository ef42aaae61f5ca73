package rule

import "github.com/shardline/shardline/internal/model/selector"

//go:generate go tool msgp -file watch.go -o watch_gen.go -io=false -tests=false
//msgp:vartuple Span Mark Spec Output Holding Ended Given Step Report Advance Wait Failure FailedSeries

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
	// Writes needs cluster.Version8. So does SkipsResults, which takes the statistics of all rules out of Reads.
	Writes       *Output
	SkipsResults bool
}

// Output names a rule's results. An alert has only Into.
type Output struct {
	Measurement, Into string
	Functions         []string
}

// Wait keeps the points that a rule reads from expiring, from some time on, because others are still to join them.
type Wait struct {
	Name    string
	From    int64
	Devices []Mark // that wait from an earlier time
	// Fed says that another rule writes those points. A new series then takes them however old they are.
	Fed bool
	// Feeders are the rules that do. What each may write waits from its From, and for its own Feeders.
	Feeders []Wait
}

// Failure is spans in which statistics could not be stored for some series of a device. It needs cluster.Version8.
type Failure struct {
	Device string
	Spans  []Span
	Series []FailedSeries
}

// FailedSeries is one of those.
type FailedSeries struct {
	Name  string
	Since int64 // when it first failed, which the group fills in
}

// Holding says that an alert's condition holds on a device, and has held since some time.
type Holding struct {
	Device string
	Since  int64
	Open   bool // that is long enough
	// Partial says that it may have begun earlier. Stale says that points have changed which Since rests on.
	Partial, Stale bool
	// Until, if not zero, is when its episode ended for lack of a value, which leaves the alert open. It needs cluster.Version8.
	Until int64
	// IsOld says that it opened before that version, so Alertmanager knows it by the labels that release 0.7.0 gave it.
	IsOld bool
}

// Ended is an alert that has closed, of which Alertmanager is still being told.
type Ended struct {
	Device string
	Span   Span
	IsOld  bool // as in its Holding
}

// Given is work for a device's group: what another had left to do when the device moved, or results that it should compare.
type Given struct {
	Device  string
	Names   []string // of the series that the rule reads
	Spans   []Span
	Holding Holding
	// Stored says that the spans are those of stored results, and so can wait. It needs cluster.Version8.
	Stored bool
	// Ended is the device's last alert, if that has closed. It needs cluster.Version8.
	Ended *Ended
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

	// LeftOut are final windows that have points and no results. Those that are Regained have results after all.
	LeftOut, Regained []Mark

	// Mended leaves the failures, which Failed then joins. Series that have failed since before LapsedBefore may expire.
	Mended       []Mark
	Failed       []Failure
	LapsedBefore int64

	Compared []Mark // which leave the watch's Silences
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

	// These need cluster.Version8. The next Advance adds Unchecked to the backlog, and turns Restored, which is by the device of
	// the results, into Given.
	Unchecked, Restored, LeftOut []Mark    `msg:",omitempty"`
	Wait                         *Wait     `msg:",omitempty"`
	WaitVersion                  uint64    `msg:",omitempty"` // of the rules that it followed from
	Failed                       []Failure `msg:",omitempty"`
	LapsedBefore                 int64     `msg:",omitempty"`
	// For an alert about silence, Unchecked becomes Silences, where stored episodes are corrected and none is added.
	Silences []Mark `msg:",omitempty"`
	// Recalled says that the holdings have the alerts which were open before the group watched, as in the cluster of a backup.
	Recalled bool `msg:",omitempty"`
}
