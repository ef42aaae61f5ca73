// Package history is the record of a check: every request, its answer, and the faults around them.
//
// Series come in boards. No Op touches two boards, so each board can be judged by itself: an order
// that respects real time exists for the whole history if one exists for each board.
package history

import (
	"math"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sim/sheet"
)

const (
	// Devices is the number of devices on a board.
	Devices = 6
	// Fields is the number of series on a device.
	Fields = 2
	// ManyFields is the same on the boards whose points a node keeps as rows.
	ManyFields = 10
	// Horizon is the time before which a retention rule may delete the points of an aging board.
	Horizon int64 = 946_684_800e9
)

// Series numbers the series of a board in the order in which answers list them.
type Series int

// SeriesOf returns the series of one field of a device.
func SeriesOf(device, field int) Series { return Series(field*Devices + device) }

// Device returns the number of the series' device.
func (s Series) Device() int { return int(s) % Devices }

// Field returns the number of the series' name.
func (s Series) Field() int { return int(s) / Devices }

// Aging reports whether the retention rule, once set, applies to a board.
func Aging(board int) bool { return board%4 == 3 }

// Point is one value in a request's body.
type Point struct {
	Line int     `json:"l"`
	S    Series  `json:"s"`
	T    int64   `json:"t"`
	V    float64 `json:"v"`
}

// Batch is the body of a write request, which may be sent many times. It repeats the series, time and
// bits of another batch's point only if that batch has been acknowledged, so a stored value names its writer.
type Batch struct {
	ID     int
	Board  int
	Old    bool `json:",omitempty"` // every point lies before Horizon, on an aging board
	Points []Point
}

// Kind is a type of request.
type Kind string

// The kinds of request.
const (
	Write    Kind = "write"
	Bulk     Kind = "bulk"
	Chart    Kind = "chart"
	Export   Kind = "export"
	Lookup   Kind = "look-up" // its Lines have no points
	InfluxQL Kind = "influxql"
	Remote   Kind = "remote" // only of a batch: its requests are of kind Write
	Seal     Kind = "seal"

	Aggregate Kind = "aggregate"
	Derived   Kind = "derived" // a question of package derived, about a board or a sheet. Method is its kind
	Access    Kind = "access"  // it makes, tries or revokes a named token. Method says which

	// These are about a sheet, not a board.
	SheetWrite Kind = "sheet-write"
	SheetRead  Kind = "sheet-read"
	Delete     Kind = "delete"
	BadDelete  Kind = "bad-delete" // it must be refused

	// These are about the devices that rules read. Method says what a change does.
	RuledChange Kind = "ruled-change"
	RuledRead   Kind = "ruled-read"

	// These are about the long device. Method says what they do.
	LongChange Kind = "long-change"
	LongRead   Kind = "long-read"
)

// Revoked is the Method of a request of kind Access whose token has been revoked.
const Revoked = "uses of revoked tokens"

// Ruled reports whether requests of this kind are about the devices that rules read.
func (k Kind) Ruled() bool { return k == RuledChange || k == RuledRead }

// Long reports whether requests of this kind are about the long device.
func (k Kind) Long() bool { return k == LongChange || k == LongRead }

// Question is what a chart or an export asks, but for the snapshot.
type Question struct {
	Kind       Kind
	Board      int
	Objects    uint64        `json:",omitempty"` // a bit for each series named as an object; zero selects the board
	Start, End int64         `json:",omitempty"`
	Method     string        `json:",omitempty"`
	Points     int           `json:",omitempty"`
	Arrow      bool          `json:",omitempty"`
	Gaps       time.Duration `json:",omitempty"`
	Refresh    bool          `json:",omitempty"` // Lines is what an answer makes of the one before

	// A chart on the grid asks for the range in Asked. Start, End and Step are what its answer must have.
	Asked [2]int64 `json:",omitzero"`
	Step  uint64   `json:",omitempty"`

	Neighbours bool            `json:",omitempty"`
	Functions  chart.Functions `json:",omitempty"`
	Every      int64           `json:",omitempty"`
}

// OnGrid returns the question for the same chart on the grid, unless its method has none.
func (q Question) OnGrid() Question {
	req := chart.Request{Scope: chart.Scope{Start: q.Start, End: q.End}, Method: chart.Method(q.Method), Points: q.Points, Grid: true}
	if g := req.Drawn(); g.Step != 0 {
		q.Asked, q.Start, q.End, q.Step = [2]int64{q.Start, q.End}, g.Start, g.End, g.Step
	}
	return q
}

// Drawn returns the range and the step that an answer must have.
func (q Question) Drawn() chart.Grid { return chart.Grid{Start: q.Start, End: q.End, Step: q.Step} }

// Way names a chart's method, and says if it is on the grid.
func (q Question) Way() string {
	if q.Step != 0 {
		return q.Method + " on the grid"
	}
	return q.Method
}

// Asks reports whether the question includes a series.
func (q Question) Asks(s Series) bool { return q.Objects == 0 || q.Objects>>s&1 == 1 }

// Line is one series of an answer. S is negative for a series that is not on the board.
type Line struct {
	S    Series
	Raw  int64
	T    []int64
	V    []float64
	Gaps []Gap `json:",omitempty"`

	Before, After *chart.Point `json:",omitempty"`
	Windows       *chart.Table `json:",omitempty"` // of an aggregate, in place of all the above
}

// Gap is two neighbouring points that lie far apart.
type Gap struct {
	T [2]int64
	V [2]float64
}

// Refusal is a point that a write's answer refuses.
type Refusal struct {
	Line   int
	Reason string
	S      Series
	T      int64
}

// Range is a part of the data that an answer calls unreachable. S is negative for the board's selector.
type Range struct {
	S          Series
	Start, End int64
}

// Op is one request and its answer. Times are Unix nanoseconds on one monotonic clock.
type Op struct {
	ID           int
	Node         int
	Call, Return int64
	Question
	Batch int    `json:",omitempty"`
	At    string `json:",omitempty"` // the snapshot asked for
	Final bool   `json:",omitempty"` // a read after all faults and writes have ended
	// Probes is a read that failed, and did not list what this one asks for as unreachable.
	Probes int `json:",omitempty"`

	Sheet     *sheet.Sheet   `json:",omitempty"`
	Edit      *sheet.Op      `json:",omitempty"` // a read has the times of the chart that took its snapshot
	Disagrees string         `json:",omitempty"` // how answers about a sheet, the long device, derived series, named tokens or rules are wrong
	Compared  map[string]int `json:",omitempty"` // how many results of rules a read has judged, by kind

	Status       int       // zero if no whole answer came
	Error        string    `json:",omitempty"`
	Code         string    `json:",omitempty"`
	Malformed    string    `json:",omitempty"` // how the answer breaks the API's form
	Replays      int       `json:",omitempty"` // negative if the answer does not say
	RefusedCount int       `json:",omitempty"`
	Refused      []Refusal `json:",omitempty"`
	Unreachable  []Range   `json:",omitempty"`
	Snapshot     string    `json:",omitempty"`
	Digest       string    `json:",omitempty"` // of the body
	Patched      int       `json:",omitempty"` // how many lines came as differences
	Lines        []Line    `json:",omitempty"`
}

// Acknowledged reports whether the answer to a write says that all its points are durable or refused.
func (o *Op) Acknowledged() bool {
	return o.Status == 204 || o.Status == 400 && o.Code == "refused_points"
}

// Whole reports whether the answer holds every point of the board.
func (o *Op) Whole() bool {
	if o.Status != 200 || o.Kind == Lookup || o.Kind == Aggregate || o.Objects != 0 || o.Start != math.MinInt64 || o.End != math.MaxInt64 {
		return false
	}
	for _, line := range o.Lines {
		if line.Raw != int64(len(line.T)) {
			return false
		}
	}
	return true
}

// Retention is the kind of the Fault that marks when the retention rule was set.
const Retention = "retention"

// Fault is a span of time in which some nodes were harmed or not yet ready again.
type Fault struct {
	Kind     string
	Nodes    []int
	From, To int64
	// Nothing about the fault changed between these two times. Both may be zero.
	SteadyFrom, SteadyTo int64     `json:",omitempty"`
	Overload             *Overload `json:",omitempty"`
}

// History is a whole record.
type History struct {
	Batches []*Batch
	Ops     []*Op
	Faults  []*Fault
}
